package packets

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/lab/bench/packets/shape"
)

// There is a carrier for every hostsPerCarrier, but at most one for every coresPerCarrier. Fewer would gather
// larger batches, but the kernel keeps a thread waiting once it has used its share of a busy core.
const (
	hostsPerCarrier = 8
	coresPerCarrier = 2
)

type network struct {
	*plan
	subnet     subnet
	namespaces []netns.NsHandle // by host
	cables     []int            // by host: the device at the lab's end
	sockets    []int
	carriers   []*carrier
	carrying   sync.WaitGroup
	began      time.Time

	capped, closed atomic.Bool
	badCables      atomic.Pointer[map[int]links.Cable] // by host
	radio          atomic.Pointer[Radio]
	apart          atomic.Pointer[[]bool] // by site: its side of the cut

	mu         sync.Mutex
	stopRivals func() // nil unless they are running
	dropped    int64  // by the lab itself, since the caps went on
}

// Start starts the hosts and links of a topology, capped and uncut, with the boxes of some sites behind NAT.
// The process must be Isolated.
func Start(t links.Topology, tcp TCP, behindNAT ...string) (Network, error) {
	if !Isolated() {
		return nil, errors.New("packet links: this process is in the machine's own network")
	}
	p, err := newPlan(t, behindNAT)
	if err != nil {
		return nil, fmt.Errorf("packet links: %w", err)
	}
	n := &network{plan: p, began: time.Now()}
	if err := n.start(tcp); err != nil {
		n.Close()
		return nil, fmt.Errorf("packet links: %w", err)
	}
	return n, nil
}

func (n *network) start(tcp TCP) (err error) {
	if len(n.hosts) > mostHosts {
		return fmt.Errorf("there are addresses for only %d boxes", mostHosts)
	}
	n.subnet, err = claimSubnet()
	if err != nil {
		return fmt.Errorf("this machine gives a namespace no say in its own network: %w", err)
	}
	for range min(1+(n.riders-1)/hostsPerCarrier, max(1, runtime.NumCPU()/coresPerCarrier)) {
		c := &carrier{network: n, shaper: shape.New(rand.Uint64()), inbox: newInbox(), in: make([]int64, len(n.sites)), out: make([]int64, len(n.sites))}
		c.routes = map[routeKey]*shape.Route{}
		c.sender, err = n.openSocket()
		if err != nil {
			return err
		}
		n.carriers = append(n.carriers, c)
	}
	for i, h := range n.hosts {
		carriers := n.carriers
		if !h.isFast { // dealt out in turn, which spreads a busy site over them all
			carriers = carriers[i%len(carriers):][:1]
		}
		if err := n.addHost(i, tcp, carriers); err != nil {
			return fmt.Errorf("%s: %w", h.name, err)
		}
	}
	for _, r := range n.routers {
		if err := n.setUpRouter(r, tcp); err != nil {
			return fmt.Errorf("%s: %w", n.hosts[r.host].name, err)
		}
	}
	n.Heal()
	n.radio.Store(&Radio{})
	for _, c := range n.carriers {
		n.carrying.Go(c.run)
	}
	return n.SetCapped(true)
}

func (n *network) addHost(i int, tcp TCP, carriers []*carrier) error {
	ns, err := newNamespace()
	if err != nil {
		return fmt.Errorf("making a network namespace: %w", err)
	}
	n.namespaces = append(n.namespaces, ns)
	cable, err := n.subnet.plugIn(i, n.riders, ns, tcp)
	if err != nil {
		return err
	}
	n.cables = append(n.cables, cable)
	for part, c := range carriers {
		fd, err := n.openSocket()
		if err != nil {
			return err
		} else if err := tap(fd, cable, part, len(carriers)); err != nil {
			return err
		}
		c.taps = append(c.taps, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
		c.sources = append(c.sources, i)
	}
	return nil
}

func (n *network) openSocket() (int, error) {
	fd, err := openSocket()
	if fd >= 0 {
		n.sockets = append(n.sockets, fd)
	}
	return fd, err
}

// Close leaves it to the kernel to remove each namespace, with its cable, when its last process has gone.
func (n *network) Close() error {
	n.SetCapped(false)
	if n.closed.Swap(true) {
		return nil
	}
	n.carrying.Wait()
	var closing sync.WaitGroup
	for _, fd := range n.sockets {
		closing.Go(func() { unix.Close(fd) }) // each takes milliseconds
	}
	closing.Wait()
	for _, ns := range n.namespaces {
		ns.Close()
	}
	return nil
}

func (n *network) now() time.Duration { return time.Since(n.began) }

func (n *network) IP(host string) netip.Addr { return n.subnet.host(n.byName[host]) }

func (n *network) BehindNAT(host string) bool { return n.hosts[n.byName[host]].router != nil }

func (n *network) Enter(host string) error {
	if err := netns.Set(n.namespaces[n.byName[host]]); err != nil {
		return err
	}
	return unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0)
}

func (n *network) Within(host string, do func() error) error {
	return within(n.namespaces[n.byName[host]], do)
}

func (n *network) Cut(sites []string) error {
	apart := make([]bool, len(n.sites))
	for _, site := range sites {
		i := slices.Index(n.sites, site)
		if i < 0 {
			return fmt.Errorf("no site is named %q; the sites are %v", site, n.sites)
		}
		apart[i] = true
	}
	n.apart.Store(&apart)
	return nil
}

func (n *network) Heal() error { return n.Cut(nil) }

func (n *network) areApart(a, b int) bool {
	apart := *n.apart.Load()
	return !n.isByRadio(a, b) && apart[n.hosts[a].site] != apart[n.hosts[b].site]
}

// SetCapped also turns loss, jitter and the rivals on or off.
func (n *network) SetCapped(capped bool) (err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stopRivals != nil {
		n.stopRivals()
		n.stopRivals = nil
	}
	n.capped.Store(capped)
	if capped {
		n.takeDrops() // without caps, senders rightly go as fast as the lab can carry
		n.dropped = 0
		n.stopRivals, err = startRivals(n, n.rivals)
	}
	return err
}

func (n *network) Counts() links.Counts {
	counts := links.Counts{In: map[string]int64{}, Out: map[string]int64{}}
	for _, c := range n.carriers {
		c.mu.Lock()
		for i, site := range n.sites {
			counts.In[site] += c.in[i]
			counts.Out[site] += c.out[i]
			counts.Intersite += c.in[i]
		}
		c.mu.Unlock()
	}
	return counts
}

func (n *network) Lateness() links.Lateness {
	var all links.Histogram
	for _, c := range n.carriers {
		c.mu.Lock()
		for i, count := range c.late {
			all[i] += count
		}
		c.mu.Unlock()
	}
	return all.Summary()
}

func (n *network) Err() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.dropped += n.takeDrops()
	if n.dropped > 0 {
		return fmt.Errorf("the packet links dropped %d frames that they had no room for (a larger net.core.rmem_max gives them more)", n.dropped)
	}
	return nil
}

func (n *network) takeDrops() (dropped int64) {
	for _, fd := range n.sockets {
		dropped += overflowed(fd)
	}
	for _, c := range n.carriers {
		c.mu.Lock()
		dropped += c.dropped
		c.dropped = 0
		c.mu.Unlock()
	}
	return dropped
}

// PIDs is empty, since the carriers run in this process.
func (n *network) PIDs() []int { return nil }
