// Package devnet runs a whole network on one machine: every box a process of its own, with
// its own sockets and disk, joined to the others by shaped links. The boxes are the real
// program, started with the flags that an operator would use.
//
// A network's directory holds, for each box, boxes/NAME/{credentials,data,log}.
package devnet

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/internal/devnet/process"
)

// stopGrace is how long a box may take to stop in good order. It loses nothing if it doesn't.
const stopGrace = 3 * time.Second

// Config describes a network.
type Config struct {
	// Dir holds the boxes. If it held this network before, they start with what they had.
	Dir string
	// Binary is the tidewater program.
	Binary   string
	Topology links.Topology
	// DiskMB gives the disk budget of each box in a site. Nil leaves the boxes' default.
	DiskMB func(site string) int64
	// IdleAfter, unless zero, is the boxes' --idle-after.
	IdleAfter time.Duration
	// Trusted, unless nil, says which boxes are. The rest join as ordinary ones. The first box must be.
	Trusted func(box string) bool
	// HTTPS, unless nil, is served on every port in place of plain HTTP.
	HTTPS *HTTPS
	// Progress, unless nil, is told how many boxes are ready as that grows.
	Progress func(ready, total int)
	// Share, unless nil, leaves some of the boxes to other machines. The links then start with their caps off.
	Share *Share
	// StartHosts, unless nil, makes the places where the boxes run. There is then no relay.
	StartHosts func(links.Topology) (Hosts, error)
}

// HTTPS is a certificate for every box, and the configuration of a client that trusts it.
type HTTPS struct {
	CertFile, KeyFile string
	Client            *tls.Config
}

// A Box is one box as a client or an operator finds it. It is a row of cluster.json.
type Box struct {
	Name string `json:"name"`
	Site string `json:"site"`
	// Ordinary is set if the box is not trusted, and so takes no publishes.
	Ordinary bool `json:"ordinary,omitempty"`
	// PID is zero while the box is dead.
	PID     int    `json:"pid"`
	DataDir string `json:"data_dir"`
	// Argv starts the box again, on the same addresses.
	Argv     []string `json:"argv"`
	URL      string   `json:"url"`
	S3URL    string   `json:"s3_url"`
	AdminURL string   `json:"admin_url"`
	// Log is the file that takes its output.
	Log string `json:"log"`
	// Remote is set for another machine's box, of which only the addresses are known.
	Remote bool `json:"remote,omitempty"`
}

// A Net is a running network. Its methods may be called concurrently.
type Net struct {
	fabric *links.Fabric
	lease  *ports.Lease
	share  *Share
	hosts  Hosts
	keys   access.Keys
	client *http.Client
	env    []string
	boxes  []*member
	byName map[string]*member
}

type member struct {
	Box
	returning bool // it has joined, and run, before this start

	mu      sync.Mutex
	process *process.Process // the latest; nil before the first
	retired bool             // by Close
}

// Start starts a network, and returns once every box is ready and the ledger has its
// voters. ctx bounds only the start. If that fails, no process is left behind.
func Start(ctx context.Context, c Config) (*Net, error) {
	n := &Net{share: c.Share, client: http.DefaultClient, byName: map[string]*member{}}
	if c.HTTPS != nil {
		n.client = &http.Client{Transport: &http.Transport{TLSClientConfig: c.HTTPS.Client}}
	}
	if err := n.start(ctx, c); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Net) start(ctx context.Context, c Config) (err error) {
	c.Binary, err = exec.LookPath(c.Binary)
	if err != nil {
		return err
	}
	c.Binary, err = filepath.Abs(c.Binary)
	if err != nil {
		return err
	}
	c.Dir, err = filepath.Abs(c.Dir)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return err
	}
	c.Topology.Elsewhere = c.Share.elsewhere
	if c.StartHosts != nil {
		n.hosts, err = c.StartHosts(c.Topology)
	} else {
		n.fabric, err = links.Start(context.WithoutCancel(ctx), c.Topology)
	}
	if err == nil && n.share != nil {
		err = n.Links().SetCapped(false) // other machines may be ready first, and begin to fill the network
	}
	if err != nil {
		return err
	}
	if err := n.lay(c); err != nil {
		return err
	}
	n.env = boxEnvironment(len(n.local()))
	return n.launch(ctx, c.Progress)
}

// crowdedBoxes is the fewest that count as a crowd, however small the machine.
const crowdedBoxes = 24

// boxEnvironment gives each box its share of the cores, and if it can the two that a real
// one has. Left alone, every box would start threads and collectors for the whole machine.
func boxEnvironment(boxes int) []string {
	if os.Getenv("GOMAXPROCS") != "" {
		return nil
	}
	// With more boxes than cores, a second thread finds no core free, and waking it costs as much as the work.
	if boxes > max(runtime.NumCPU(), crowdedBoxes) {
		return []string{"GOMAXPROCS=1"}
	}
	return []string{"GOMAXPROCS=" + strconv.Itoa(min(8, max(2, runtime.NumCPU()/boxes)))}
}

// local lists the boxes that run on this machine.
func (n *Net) local() []*member {
	return slices.DeleteFunc(slices.Clone(n.boxes), func(m *member) bool { return m.Remote })
}

// Keys are credentials that may publish and administer, by HTTP and by S3.
func (n *Net) Keys() access.Keys { return n.keys }

// Token is the bearer token among Keys.
func (n *Net) Token() string { return n.keys.Token }

// Boxes lists the boxes, in the topology's order.
func (n *Net) Boxes() []Box {
	boxes := make([]Box, len(n.boxes))
	for i, m := range n.boxes {
		boxes[i] = m.Box
		if p := m.current(); p != nil && p.Alive() {
			boxes[i].PID = p.PID()
		}
	}
	return boxes
}

// Start starts a dead box on the disk that it has, and does not wait for it to be ready.
// Starting a live box does nothing.
func (n *Net) Start(box string) error {
	return n.with(box, func(m *member) error {
		if m.process != nil && m.process.Alive() {
			return nil
		}
		p, err := n.hostOf(box).Start(m.Argv, n.env, m.Log)
		if err == nil {
			m.process = p
		}
		return err
	})
}

// Kill sends a box SIGKILL, and returns when it is gone. Killing a dead box does nothing.
func (n *Net) Kill(box string) error {
	return n.with(box, func(m *member) error { return m.process.Kill() })
}

// Pause sends a box SIGSTOP.
func (n *Net) Pause(box string) error {
	return n.with(box, func(m *member) error { return m.process.Pause() })
}

// Resume sends a box SIGCONT.
func (n *Net) Resume(box string) error {
	return n.with(box, func(m *member) error { return m.process.Resume() })
}

func (n *Net) with(box string, act func(*member) error) error {
	m := n.byName[box]
	if m == nil || m.Remote {
		return fmt.Errorf("no box is named %q", box)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.retired {
		return errors.New("the network has been closed")
	}
	if err := act(m); err != nil {
		return fmt.Errorf("%s: %w", box, err)
	}
	return nil
}

func (m *member) current() *process.Process {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.process
}

// Close stops every box, paused ones too, and then the links. It leaves the directory.
func (n *Net) Close() error {
	errs := make([]error, len(n.boxes))
	var stopping sync.WaitGroup
	for i, m := range n.boxes {
		stopping.Go(func() {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.retired = true
			if m.process != nil {
				errs[i] = m.process.Stop(stopGrace)
			}
		})
	}
	stopping.Wait()
	if n.fabric != nil || n.hosts != nil {
		n.Links().Close()
	}
	if n.lease != nil {
		n.lease.Close()
	}
	return errors.Join(errs...)
}
