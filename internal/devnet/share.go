package devnet

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
)

// A Share makes a Net one machine's part of a larger network. Every machine is given the
// whole topology and the same Places and Authority, and starts only the boxes on its Host.
type Share struct {
	Host   string
	Places map[string]Place
	// Authority is a copy of the folder that Found made.
	Authority string
}

// A Place is where a box runs. It takes PortsPerBox ports from Port up.
type Place struct {
	Host string
	Port int
}

// PortsPerBox is one each for HTTP, S3, the operator, other boxes, and the relay's gate to those.
const PortsPerBox = 5

func (p Place) port(listener string) int {
	return p.Port + slices.Index([]string{"http", "s3", "admin", "peer", "gate"}, listener)
}

func (p Place) addr(listener string) string {
	return net.JoinHostPort(p.Host, strconv.Itoa(p.port(listener)))
}

// Found makes, in dir, the credentials of the first box of a network that will span machines.
func Found(dir, box, site string, at Place) error {
	_, err := identity.Init(dir, roster.Box(box), roster.Site(site), at.addr("peer"))
	return err
}

// elsewhere reports whether a box is another machine's. With no Share, none is.
func (s *Share) elsewhere(box string) bool { return s != nil && s.Places[box].Host != s.Host }

// install puts the first box's credentials where that box would have made them.
func (s *Share) install(dir string) error {
	if _, err := os.Stat(dir); err == nil {
		return nil
	} else if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(s.Authority)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		text, err := os.ReadFile(filepath.Join(s.Authority, entry.Name()))
		if err != nil {
			return err
		} else if err := os.WriteFile(filepath.Join(dir, entry.Name()), text, 0o600); err != nil {
			return err
		}
	}
	return nil
}
