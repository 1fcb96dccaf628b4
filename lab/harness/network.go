package harness

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/internal/devnet/process"
)

// A Network is a running `tidewater dev`, as its cluster.json describes it.
type Network struct {
	Token   string `json:"token"`
	Console string `json:"console"`
	S3      struct {
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
		Region    string `json:"region"`
	} `json:"s3"`
	Boxes []*Box `json:"boxes"`

	Dir string `json:"-"`
	// Routed, if some sites are behind NAT, names the boxes of the others.
	Routed []string `json:"-"`
	// Dev is the process of `tidewater dev` itself.
	Dev *process.Process `json:"-"`

	t    testing.TB
	argv []string
	// stopOnPackets stands in for stopping Dev, of which there is none on packet links.
	stopOnPackets func()
	// links is set on packet links.
	links links.Controls
}

// Start runs an empty network until the end of the test.
func Start(t testing.TB, sites, boxes int, flags ...string) *Network {
	t.Helper()
	return StartOf(t, Binary(t), sites, boxes, flags...)
}

// StartOf is Start for another build of the program.
func StartOf(t testing.TB, binary string, sites, boxes int, flags ...string) *Network {
	t.Helper()
	return StartDevOf(t, binary, append([]string{"--empty", "--sites", strconv.Itoa(sites), "--boxes", strconv.Itoa(boxes)}, flags...)...)
}

// StartDev runs `tidewater dev` with these flags, in a new directory, until the end of the test.
func StartDev(t testing.TB, flags ...string) *Network {
	t.Helper()
	return StartDevOf(t, Binary(t), flags...)
}

// StartDevOf is StartDev for another build of the program.
func StartDevOf(t testing.TB, binary string, flags ...string) *Network {
	t.Helper()
	n := &Network{t: t, Dir: t.TempDir()}
	n.argv = append([]string{binary, "dev", "--dir", n.Dir}, flags...)
	t.Cleanup(func() {
		n.Stop()
		ReviewLogs(t, n.Boxes)
	})
	if packetLinks.tcp != "" {
		n.startOnPackets(flags)
	} else {
		n.StartAgain()
	}
	return n
}

// Stop ends `dev` with SIGTERM, and kills the boxes that the test has started itself.
func (n *Network) Stop() {
	for _, b := range n.Boxes {
		if b.own != nil {
			b.own.Kill()
		}
	}
	if n.Dev != nil {
		n.Dev.Stop(patience)
	} else if n.stopOnPackets != nil {
		n.stopOnPackets()
	}
}

// StartAgainOf is StartAgain with another build of the program.
func (n *Network) StartAgainOf(binary string) {
	n.t.Helper()
	n.argv[0] = binary
	n.StartAgain()
}

// StartAgain runs the same `dev` command after a Stop. Boxes is then a new list.
func (n *Network) StartAgain() {
	n.t.Helper()
	file := filepath.Join(n.Dir, "cluster.json")
	old, _ := os.ReadFile(file)
	var err error
	n.Dev, err = process.Start(n.argv, nil, filepath.Join(n.Dir, "dev.log"))
	Must(n.t, err)
	Within(n.t, patience, "dev is ready", func() error {
		if !n.Dev.Alive() {
			n.t.Fatalf("dev stopped: %v\n%s", n.Dev.Err(), n.Dev.LastWords())
		}
		text, err := os.ReadFile(file)
		if err != nil || bytes.Equal(text, old) {
			return fmt.Errorf("no new cluster.json; its output ends:\n%s", n.Dev.LastWords())
		}
		n.Boxes = nil
		Must(n.t, json.Unmarshal(text, n))
		return nil
	})
	for _, b := range n.Boxes {
		b.t = n.t
		b.Token = n.Token
	}
}

// Box finds a box by its name.
func (n *Network) Box(name string) *Box {
	n.t.Helper()
	i := slices.IndexFunc(n.Boxes, func(b *Box) bool { return b.Name == name })
	if i < 0 {
		n.t.Fatalf("no box is named %q", name)
	}
	return n.Boxes[i]
}

// Where lists the boxes that pass a test.
func (n *Network) Where(keep func(*Box) bool) []*Box {
	return slices.DeleteFunc(slices.Clone(n.Boxes), func(b *Box) bool { return !keep(b) })
}

// Site lists a site's boxes.
func (n *Network) Site(site string) []*Box {
	return n.Where(func(b *Box) bool { return b.Site == site })
}

// Live lists the boxes that have not been killed.
func (n *Network) Live() []*Box { return n.Where(func(b *Box) bool { return !b.dead }) }

// Cut silently parts some sites from the rest.
func (n *Network) Cut(sites ...string) {
	n.t.Helper()
	MustRun(n.t, "dev", "cut", "--dir", n.Dir, strings.Join(sites, "+"))
}

// Heal ends the cut.
func (n *Network) Heal() {
	n.t.Helper()
	MustRun(n.t, "dev", "heal", "--dir", n.Dir)
}

// AwaitVisible insists that every one of boxes serves an object, at the latest when asked
// VisibleIn after since. Until then it may refuse or serve an older version.
func AwaitVisible(t testing.TB, boxes []*Box, o Object, since time.Time) {
	t.Helper()
	errs := make(chan error, len(boxes))
	for _, b := range boxes {
		go func() {
			for ; ; time.Sleep(pollInterval) {
				last := time.Since(since) >= VisibleIn
				a := b.Get(o.Name)
				wrongBytes := a.Err == nil && a.Status == 200 && a.Version() == o.Version
				if err := a.Is(o); err == nil || last || wrongBytes {
					errs <- err
					return
				}
			}
		}()
	}
	for range boxes {
		Must(t, <-errs)
	}
}

// ReviewLogs fails the test if a box panicked or raced, and shows the end of each log if
// the test has failed.
func ReviewLogs(t testing.TB, boxes []*Box) {
	const shownLines = 25
	logs := map[*Box][]string{}
	for _, b := range boxes {
		text, _ := os.ReadFile(b.Log)
		logs[b] = strings.Split(strings.TrimSpace(string(text)), "\n")
		for i, line := range logs[b] {
			if showsCrashOrRace(line) {
				t.Errorf("%s crashed:\n%s", b.Name, strings.Join(logs[b][i:min(len(logs[b]), i+2*shownLines)], "\n"))
				break
			}
		}
	}
	for _, b := range boxes {
		lines := logs[b]
		if t.Failed() {
			t.Logf("the log of %s ends:\n%s", b.Name, strings.Join(lines[max(0, len(lines)-shownLines):], "\n"))
		}
	}
}

func showsCrashOrRace(logLine string) bool {
	return strings.HasPrefix(logLine, "panic:") || strings.HasPrefix(logLine, "fatal error:") ||
		strings.Contains(logLine, "panic serving") || strings.Contains(logLine, "DATA RACE")
}
