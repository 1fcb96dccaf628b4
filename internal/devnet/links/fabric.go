package links

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
)

const (
	// maxHostsPerShard keeps a shard under 20,000 open files when each of its boxes dials
	// 160 others twice, at two files a connection.
	maxHostsPerShard = 20
	// A small network can move as many bytes as a large one, so it gets a shard for every
	// few hosts, up to smallNetworkShards.
	fewHosts           = 8
	smallNetworkShards = 4
)

// A Fabric is a running network of links. Its methods may be called concurrently.
type Fabric struct {
	plan    plan
	hosts   map[string]int
	proxies []string // by host
	turns   []int    // by host: its place among those on this machine
	shards  []*child
	close   func()
}

// Start starts the links of a topology, capped and uncut. They last until Close, the end of
// ctx, or the death of this process.
func Start(ctx context.Context, t Topology) (*Fabric, error) {
	p, err := t.plan()
	if err != nil {
		return nil, fmt.Errorf("links: %w", err)
	}
	f := &Fabric{plan: p, hosts: map[string]int{}}
	f.close = sync.OnceFunc(func() {
		for _, c := range f.shards {
			c.stop()
		}
	})
	if err := f.start(); err != nil {
		f.close()
		return nil, fmt.Errorf("links: %w", err)
	}
	context.AfterFunc(ctx, f.close)
	return f, nil
}

func (f *Fabric) start() error {
	memory, err := sharedMemory()
	if err != nil {
		return err
	}
	defer memory.Close()
	if err := memory.Truncate(int64(clockBytes(f.plan))); err != nil {
		return err
	}
	var here []int
	f.proxies = make([]string, len(f.plan.Hosts))
	f.turns = make([]int, len(f.plan.Hosts))
	for i, h := range f.plan.Hosts {
		f.hosts[h.Name] = i
		if !h.Elsewhere {
			f.turns[i] = len(here)
			here = append(here, i)
		}
	}
	n := len(here)
	fewest := min((n+fewHosts-1)/fewHosts, smallNetworkShards)
	if n < len(f.plan.Hosts) {
		n *= 2 // other machines' connections come in by gates, and each passes this relay as well as their own
	}
	for range max(1, fewest, (n+maxHostsPerShard-1)/maxHostsPerShard) {
		c, err := startChild(memory, f.plan)
		if err != nil {
			return err
		}
		f.shards = append(f.shards, c)
	}
	for _, i := range here {
		r, err := f.shardOf(i).ask(shardMessage{Listen: &ingress{From: i, SOCKS: true}})
		if err != nil {
			return err
		}
		f.proxies[i] = r.Addr
	}
	return nil
}

// Close ends every connection, and waits for the relay's processes to exit.
func (f *Fabric) Close() error {
	f.close()
	return nil
}

// Proxy gives the address of the SOCKS5 proxy through which a box dials others, or "" for
// an unknown box. The proxy refuses any address that has not been registered.
func (f *Fabric) Proxy(from string) string {
	i, ok := f.hosts[from]
	if !ok {
		return ""
	}
	return f.proxies[i]
}

// Register says that addr belongs to a box.
func (f *Fabric) Register(box, addr string) error {
	to, err := f.destination(box, addr)
	if err != nil {
		return err
	}
	return f.tellAll(shardMessage{Register: &registration{addr, to}})
}

// Forward opens a plain port, for programs that speak no SOCKS. A connection to it is
// carried over the links from one box to another, and ends at target. The kernel accepts it
// at once, but no byte moves until a handshake's round trip has passed, and a refusal comes
// as a reset.
func (f *Fabric) Forward(from, to, target string) (addr string, err error) {
	source, ok := f.hosts[from]
	if !ok {
		return "", fmt.Errorf("links: no box is named %q", from)
	}
	dest, err := f.destination(to, target)
	if err != nil {
		return "", err
	}
	r, err := f.shardOf(source).ask(shardMessage{Listen: &ingress{From: source, To: dest}})
	return r.Addr, err
}

// Cut silently stops all traffic between these sites and the rest. It replaces the last cut.
func (f *Fabric) Cut(sites []string) error {
	apart := make([]bool, len(f.plan.Sites))
	for _, site := range sites {
		i := slices.Index(f.plan.Sites, site)
		if i < 0 {
			return fmt.Errorf("no site is named %q; the sites are %v", site, f.plan.Sites)
		}
		apart[i] = true
	}
	return f.tellAll(shardMessage{Cut: apart})
}

// Heal ends the cut. Stalled connections go on from where they were.
func (f *Fabric) Heal() error { return f.Cut(nil) }

// SetCapped turns the caps on or off. Delays and cuts apply either way.
func (f *Fabric) SetCapped(capped bool) error { return f.tellAll(shardMessage{Capped: &capped}) }

// Counts gives the bytes carried between sites since the start.
func (f *Fabric) Counts() Counts {
	t, _ := f.tally() // Err reports a shard that can't answer
	c := Counts{In: map[string]int64{}, Out: map[string]int64{}}
	c.Dials = map[string]int64{}
	for host, dials := range t.Dials {
		c.Dials[f.plan.Hosts[host].Name] = dials
	}
	for i, site := range f.plan.Sites {
		c.In[site] = t.In[i]
		c.Out[site] = t.Out[i]
		c.Intersite += t.In[i]
	}
	return c
}

// Lateness gives the relay's own lateness since the start.
func (f *Fabric) Lateness() Lateness {
	t, _ := f.tally()
	return t.Late.Summary()
}

// Connections gives the number of connections being relayed now.
func (f *Fabric) Connections() int {
	t, _ := f.tally()
	return t.Connections
}

// Err says whether the relay itself has failed, or has dropped a connection for want of
// files or ports. If so, what was measured over it can't be trusted. Ask before Close.
func (f *Fabric) Err() error {
	_, err := f.tally()
	return err
}

// PIDs lists the relay's processes, so that its cost can be told from the boxes'.
func (f *Fabric) PIDs() []int {
	var pids []int
	for _, c := range f.shards {
		pids = append(pids, c.cmd.Process.Pid)
	}
	return pids
}

func (f *Fabric) tally() (tally, error) {
	sum := tally{In: make([]int64, len(f.plan.Sites)), Out: make([]int64, len(f.plan.Sites)), Dials: map[int]int64{}}
	var errs []error
	for _, c := range f.shards {
		r, err := c.ask(shardMessage{Tally: true})
		if err != nil {
			errs = append(errs, err)
			continue
		}
		if r.Tally.Trouble != "" {
			errs = append(errs, errors.New("the relay dropped a connection: "+r.Tally.Trouble))
		}
		for i := range sum.In {
			sum.In[i] += r.Tally.In[i]
			sum.Out[i] += r.Tally.Out[i]
		}
		for i, n := range r.Tally.Late {
			sum.Late[i] += n
		}
		for host, dials := range r.Tally.Dials {
			sum.Dials[host] += dials
		}
		sum.Connections += r.Tally.Connections
	}
	return sum, errors.Join(errs...)
}

// shardOf deals hosts out in turn, which spreads a busy site over all the shards.
func (f *Fabric) shardOf(host int) *child { return f.shards[f.turns[host]%len(f.shards)] }

func (f *Fabric) tellAll(o shardMessage) error {
	for _, c := range f.shards {
		if _, err := c.ask(o); err != nil {
			return err
		}
	}
	return nil
}

func (f *Fabric) destination(box, addr string) (destination, error) {
	i, ok := f.hosts[box]
	if !ok {
		return destination{}, fmt.Errorf("links: no box is named %q", box)
	}
	tcp, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return destination{}, fmt.Errorf("links: address of %s: %w", box, err)
	}
	at := tcp.AddrPort()
	return destination{Host: i, Addr: netip.AddrPortFrom(at.Addr().Unmap(), at.Port())}, nil
}
