package harness

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"io"
	"log"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"harborline.example/tidewater/internal/devnet"
	"harborline.example/tidewater/internal/devnet/dev"
	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/lab/bench/packets"
)

// packetLinks is set once, from the flags, before any test runs.
var packetLinks struct {
	tcp      packets.TCP
	lossPct  float64
	jitter   time.Duration
	natShare float64
	mbit     float64
}

// MainOnPackets is Main for tests that mean nothing on the stream relay. The flags are defaults, such as -nat=0.5.
func MainOnPackets(m *testing.M, flags ...string) {
	os.Args = slices.Concat(os.Args[:1], []string{"-packets=" + string(packets.Stock)}, flags, os.Args[1:])
	Main(m)
}

// chooseLinks reads the flags. If they ask for packet links, it runs the tests in namespaces of their own, and does not return.
func chooseLinks() {
	// Puts real TCP, with loss and jitter, under every scenario; that once showed an order being refused. Off, since it needs network
	// namespaces. Turn it on after a change to the transport: journal/fault-check.md.
	flag.Func("packets", "run each network on packet links, with `stock` or tuned TCP", func(s string) (err error) {
		packetLinks.tcp, err = packets.ParseTCP(s)
		return err
	})
	flag.Float64Var(&packetLinks.lossPct, "loss-pct", 0, "with -packets: the packets that each site's uplink loses, each way")
	flag.Float64Var(&packetLinks.mbit, "uplink-mbit", 0, "with -packets: the speed of each site's uplink, each way (default: no cap)")
	flag.DurationVar(&packetLinks.jitter, "jitter", 0, "with -packets: the most that each site's uplink adds to a round trip")
	flag.Float64Var(&packetLinks.natShare, "nat", 0, "with -packets: the `share` of each network's sites to put behind NAT, which makes their boxes ordinary")
	flag.Parse()
	if err := packets.CheckNAT(packetLinks.natShare, packetLinks.tcp); err != nil {
		log.Fatal(err)
	}
	if packetLinks.tcp == "" || packets.Isolated() || testing.Short() {
		return
	}
	status, err := packets.Isolate(context.Background(), os.Args[1:]...)
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(status)
}

// startOnPackets does in this process what `tidewater dev` would do with these flags. The boxes are processes as ever.
func (n *Network) startOnPackets(flags []string) {
	n.t.Helper()
	var hosts packets.Network
	o := n.devOptions(flags)
	behindNAT := makeRoomForNAT(&o.Shape, packetLinks.natShare)
	if packetLinks.natShare > 0 {
		n.t.Logf("%d of the %d sites are behind NAT: %v", len(behindNAT), o.Shape.Sites, behindNAT)
	}
	started := make(chan struct{})
	o.StartHosts = func(t links.Topology) (_ devnet.Hosts, err error) {
		defer close(started)
		for i := range t.Sites {
			t.Sites[i].Loss = packetLinks.lossPct / 100
			t.Sites[i].UplinkMbit = packetLinks.mbit
			t.Sites[i].Jitter = packetLinks.jitter
		}
		hosts, err = packets.Start(t, packetLinks.tcp, behindNAT...)
		return hosts, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var failure error
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		failure = dev.Run(ctx, o)
	}()
	n.stopOnPackets = func() {
		cancel()
		<-ended
	}

	Within(n.t, patience, "dev is ready", func() error {
		select {
		case <-ended:
			n.t.Fatalf("dev stopped: %v", failure)
		default:
		}
		text, err := os.ReadFile(filepath.Join(n.Dir, "cluster.json"))
		if err == nil {
			Must(n.t, json.Unmarshal(text, n))
		}
		return err
	})
	<-started
	n.links = hosts
	n.t.Cleanup(func() {
		// A starved machine lengthens every round trip long before a test notices a stall of its own.
		late := hosts.Lateness()
		n.t.Logf("the lab itself delayed packets by %v at the median, %v at p99 and %v at most",
			late.P50.Round(time.Microsecond), late.P99.Round(time.Microsecond), late.Max.Round(time.Microsecond))
	})
	for _, b := range n.Boxes {
		b.t = n.t
		b.Token = n.Token
		if len(behindNAT) > 0 && !hosts.BehindNAT(b.Name) {
			n.Routed = append(n.Routed, b.Name)
		}
		b.host = func() error { return hosts.Enter(b.Name) }
		b.within = func(do func() error) error { return hosts.Within(b.Name, do) }
	}
}

// makeRoomForNAT picks the last sites of a network, as near to a share of them as it can, and makes their boxes
// ordinary, since trusted ones must be reachable. Three sites stay as they are, so the ledger can lose any one.
func makeRoomForNAT(shape *dev.Shape, share float64) (behindNAT []string) {
	const fewestTrustedSites = 3
	routed := max(fewestTrustedSites, shape.Sites-int(math.Round(share*float64(shape.Sites))))
	for site := routed; site < shape.Sites; site++ {
		behindNAT = append(behindNAT, "s"+strconv.Itoa(site))
	}
	if len(behindNAT) > 0 {
		shape.TrustedSites = min(routed, cmp.Or(shape.TrustedSites, routed))
	}
	return behindNAT
}

// SitesWithRouted is how many sites to start, so that so many are not put behind NAT. At most half of them will be.
func SitesWithRouted(t testing.TB, routed int) int {
	if packetLinks.natShare > 0.5 {
		t.Skipf("it needs trusted boxes in %d sites", routed)
	}
	return int(math.Round(float64(routed) / (1 - packetLinks.natShare)))
}

// UplinkBytes is how many bytes the packet links have carried into and out of a site, headers included.
func (n *Network) UplinkBytes(site string) int64 {
	counts := n.links.Counts()
	return counts.In[site] + counts.Out[site]
}

// OnMachine calls do where the box runs, so that the sockets which it opens have the box's address and uplink.
func (b *Box) OnMachine(do func() error) error {
	if b.within == nil {
		return do()
	}
	return b.within(do)
}

// StartBeside runs a program on the box's machine, until the end of the test.
func (b *Box) StartBeside(argv ...string) {
	b.t.Helper()
	p, err := b.host.Start(argv, nil, filepath.Join(b.t.TempDir(), "log"))
	Must(b.t, err)
	b.t.Cleanup(func() {
		if !p.Alive() {
			b.t.Errorf("%s stopped: %s", argv[0], p.LastWords())
		}
		p.Kill()
	})
}

// LinksAreSlow reports whether the links lose packets under stock TCP, which then can't move tens of megabytes in seconds.
func LinksAreSlow() bool { return packetLinks.tcp == packets.Stock && packetLinks.lossPct > 0 }

// NeedFastLinks skips a test that can't be set up on slow links.
func NeedFastLinks(t testing.TB) {
	t.Helper()
	if LinksAreSlow() {
		t.Skip("its large objects can't cross lossy links with stock TCP in time")
	}
}

func (n *Network) devOptions(flags []string) dev.Options {
	o := dev.Options{Dir: n.Dir, Binary: n.argv[0], Out: io.Discard}
	set := flag.NewFlagSet("dev", flag.ContinueOnError)
	set.BoolVar(&o.Empty, "empty", false, "")
	set.IntVar(&o.Shape.Sites, "sites", 0, "")
	set.IntVar(&o.Shape.Boxes, "boxes", 0, "")
	set.IntVar(&o.Shape.Trusted, "trusted", 0, "")
	set.IntVar(&o.Shape.TrustedSites, "trusted-sites", 0, "")
	set.Int64Var(&o.Shape.DiskMB, "disk-mb", 0, "")
	set.DurationVar(&o.IdleAfter, "idle-after", 0, "")
	Must(n.t, set.Parse(flags))
	return o
}
