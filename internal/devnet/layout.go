package devnet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
)

// inviteLifetime need only cover the start: a box that has joined ignores its token.
const inviteLifetime = time.Hour

// lay gives every box its folder, addresses and command line.
func (n *Net) lay(c Config) (err error) {
	var listeners []string
	for _, site := range c.Topology.Sites {
		for _, name := range site.Boxes {
			if err := errors.Join(identity.CheckLabel("site", site.Name), identity.CheckLabel("box", name)); err != nil {
				return err
			}
			m := &member{Box: Box{Name: name, Site: site.Name, Ordinary: c.Trusted != nil && !c.Trusted(name), Remote: n.share.elsewhere(name)}}
			n.boxes = append(n.boxes, m)
			n.byName[name] = m
			listeners = append(listeners, name+"/http", name+"/s3", name+"/admin", name+"/peer")
		}
	}
	if len(n.boxes) == 0 {
		return errors.New("a network needs a box")
	}
	first := n.boxes[0]
	if n.share != nil {
		err = n.share.install(filepath.Join(boxDir(c.Dir, first), "credentials"))
	} else if n.hosts == nil {
		n.lease, err = ports.Reserve(c.Dir, listeners)
	}
	if err != nil {
		return err
	}
	authority, err := n.authority(c.Dir, first)
	if err != nil {
		return err
	}
	n.keys = access.Root(authority.Secret())
	for _, m := range n.boxes {
		if err := n.layBox(c, m); err != nil {
			return err
		}
		if m == first || m.Remote {
			continue
		}
		// Each has a token of its own, which is of no use to anyone who finds it there.
		token, err := authority.Invite(identity.Invitation{
			Trusted: !m.Ordinary,
			Expires: time.Now().Add(inviteLifetime),
			Site:    roster.Site(m.Site),
			Box:     roster.Box(m.Name),
		})
		if err != nil {
			return err
		}
		m.Argv = append(m.Argv, "--name", m.Name, "--site", m.Site, "--join", n.addr(first, "peer"), "--join-token", token)
	}
	return nil
}

func (n *Net) layBox(c Config, m *member) error {
	home := boxDir(c.Dir, m)
	scheme := "http://"
	if c.HTTPS != nil {
		scheme = "https://"
	}
	m.URL = scheme + n.addr(m, "http")
	m.S3URL = scheme + n.addr(m, "s3")
	m.AdminURL = scheme + n.addr(m, "admin")
	if m.Remote {
		return n.fabric.RegisterGate(m.Name, n.addr(m, "peer"), n.addr(m, "gate"))
	} else if n.share != nil {
		if err := n.fabric.OpenGate(m.Name, n.addr(m, "peer"), n.share.Places[m.Name].port("gate")); err != nil {
			return err
		}
	}
	m.DataDir = filepath.Join(home, "data")
	m.Log = filepath.Join(home, "log")
	_, unjoined := identity.Load(filepath.Join(home, "credentials"))
	m.returning = unjoined == nil && m.hasRun() && n.share == nil
	m.Argv = []string{c.Binary, "serve",
		"--credentials", filepath.Join(home, "credentials"),
		"--data", m.DataDir,
		"--listen", n.listenAddr(m, "http"),
		"--s3-listen", n.listenAddr(m, "s3"),
		"--admin-listen", n.listenAddr(m, "admin"),
	}
	if n.hosts != nil && n.hosts.BehindNAT(m.Name) { // it finds its own address
		m.Argv = append(m.Argv, "--peer-listen", Place{Port: firstHostPort}.addr("peer"))
	} else {
		m.Argv = append(m.Argv, "--peer-listen", n.listenAddr(m, "peer"), "--advertise", n.addr(m, "peer"))
	}
	if c.HTTPS != nil {
		m.Argv = append(m.Argv, "--tls-cert", c.HTTPS.CertFile, "--tls-key", c.HTTPS.KeyFile)
	}
	if c.DiskMB != nil {
		m.Argv = append(m.Argv, "--disk-mb", strconv.FormatInt(c.DiskMB(m.Site), 10))
	}
	if c.IdleAfter != 0 {
		m.Argv = append(m.Argv, "--idle-after", c.IdleAfter.String())
	}
	if err := os.MkdirAll(m.DataDir, 0o755); err != nil || n.hosts != nil {
		return err
	}
	m.Argv = append(m.Argv, "--proxy", n.fabric.Proxy(m.Name))
	return n.fabric.Register(m.Name, n.addr(m, "peer"))
}

// authority loads the first box's credentials, or makes them as `tidewater init` would.
func (n *Net) authority(dir string, first *member) (*identity.Credentials, error) {
	dir = filepath.Join(boxDir(dir, first), "credentials")
	credentials, err := identity.Load(dir)
	if errors.Is(err, identity.ErrNotEnrolled) {
		credentials, err = identity.Init(dir, roster.Box(first.Name), roster.Site(first.Site), n.addr(first, "peer"))
	}
	if err != nil {
		return nil, fmt.Errorf("credentials of %s: %w", first.Name, err)
	}
	return credentials, nil
}

func (n *Net) addr(m *member, listener string) string {
	if n.share != nil {
		return n.share.Places[m.Name].addr(listener)
	} else if n.hosts != nil {
		return Place{n.hosts.IP(m.Name).String(), firstHostPort}.addr(listener)
	}
	return n.lease.Addr(m.Name + "/" + listener)
}

// listenAddr is on every interface if the network spans machines: a host's name for itself is often loopback.
func (n *Net) listenAddr(m *member, listener string) string {
	if n.share != nil {
		return Place{Port: n.share.Places[m.Name].Port}.addr(listener)
	}
	return n.addr(m, listener)
}

func boxDir(dir string, m *member) string { return filepath.Join(dir, "boxes", m.Name) }
