package links

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/devnet/ports"
)

func TestDiallersOnTwoMachinesShareTheUplinkOfAThird(t *testing.T) {
	t.Parallel()
	const (
		size                 = 500_000
		uplinkBytesPerSecond = 2_000_000
	)
	machines := map[string]*Fabric{}
	for _, own := range []string{"a0", "b0", "c0"} {
		f, err := Start(context.Background(), Topology{
			Sites:     []Site{{Name: "a", Boxes: []string{"a0"}}, {Name: "b", Boxes: []string{"b0"}}, {Name: "c", Boxes: []string{"c0"}, UplinkMbit: uplinkBytesPerSecond * 8 / 1e6}},
			RTT:       func(a, b string) time.Duration { return testRTT },
			Elsewhere: func(host string) bool { return host != own },
		})
		must(t, err)
		t.Cleanup(func() { f.Close() })
		machines[own] = f
	}
	lease, err := ports.Reserve(t.TempDir(), []string{"gate"})
	must(t, err)
	defer lease.Close()
	box := serve(t, machines["c0"], "c0", echo)
	gate := lease.Addr("gate")
	must(t, machines["c0"].OpenGate("c0", box, int(netip.MustParseAddrPort(gate).Port())))
	// A cut that has all three sites on one side must not close the gate.
	must(t, machines["c0"].Cut([]string{"a", "b", "c"}))

	var conns []*net.TCPConn
	for _, from := range []string{"a0", "b0"} {
		must(t, machines[from].RegisterGate("c0", box, gate))
		conns = append(conns, dial(t, machines[from], from, box))
	}
	began := time.Now()
	var both sync.WaitGroup
	for _, c := range conns {
		both.Go(func() { echoes(t, c, size) })
	}
	both.Wait()
	atLeast(t, "two transfers through one uplink", began, 2*size*time.Second/uplinkBytesPerSecond)
	if got := machines["a0"].Counts().Intersite + machines["b0"].Counts().Intersite + machines["c0"].Counts().Intersite; got != 4*size {
		t.Errorf("the machines counted %d bytes between them, want %d", got, 4*size)
	}
}
