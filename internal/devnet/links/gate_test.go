package links

import (
	"context"
	"math"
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

func TestOneBoxOfASplitSiteGetsWhatTheOthersLeaveOfItsUplink(t *testing.T) {
	t.Parallel()
	const uplinkBytesPerSecond = 4_000_000
	f, err := Start(t.Context(), Topology{
		Sites: []Site{
			{Name: "a", Boxes: []string{"a0", "a1", "a2", "a3"}, UplinkMbit: uplinkBytesPerSecond * 8 / 1e6},
			{Name: "b", Boxes: []string{"b0"}},
		},
		RTT:       func(a, b string) time.Duration { return testRTT },
		Elsewhere: func(host string) bool { return host != "a0" && host != "b0" },
	})
	must(t, err)
	defer f.Close()
	for elsewhere, want := range map[float64]float64{0: 4e6, 1e6: 3e6, 4e6: 1e6, 9e6: 1e6} {
		if got := 1e9 / f.plan.Split["a"].nanosPerByte(elsewhere); math.Abs(got-want) > 1 {
			t.Errorf("with %.0f bytes a second used elsewhere it gets %.0f, want %.0f", elsewhere, got, want)
		}
	}
	must(t, f.SetUsedElsewhere("a", uplinkBytesPerSecond, uplinkBytesPerSecond))
	c := dial(t, f, "a0", serve(t, f, "b0", echo))
	began := time.Now()
	echoes(t, c, uplinkBytesPerSecond/8)
	atLeast(t, "a transfer at a quarter of the uplink", began, time.Second/2)
}
