package floating

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// promised is how soon an address is taken over, or is left on one box after a heal.
const promised = 5 * time.Second

// A lan is a simulated site: real Holders, and a model of their kernels, their switch and a rider's cache of who has which address.
type lan struct {
	t       *testing.T
	world   *peertest.World
	members *roster.Roster
	floats  []netip.Addr
	running sync.WaitGroup

	mu    sync.Mutex
	hosts []*host
	rider map[netip.Addr]*host
	// connected has the process to which the rider, who only waits, has a connection at each address.
	connected map[netip.Addr]*life
	// stranger is an address that some other machine has.
	stranger netip.Addr
}

// A host outlives its box's process, which is one life.
type host struct {
	name   roster.Box
	leases map[netip.Addr]time.Time
	// side is zero for the rider's part of the network.
	side      int
	isUnready bool
	life      *life
}

// A life is the Link of one process. Once that has been killed, it changes nothing.
type life struct {
	*lan
	host   *host
	holder *Holder
	stop   context.CancelFunc
	isDead bool
	// resumes is when a pause ends.
	resumes time.Time
}

func newLAN(t *testing.T, seed uint64, boxes, floats int) *lan {
	l := &lan{t: t, world: peertest.New(seed), rider: map[netip.Addr]*host{}, connected: map[netip.Addr]*life{}}
	var members []roster.Member
	for i := range boxes {
		l.hosts = append(l.hosts, &host{name: roster.Box(fmt.Sprintf("arena-%03d", i)), leases: map[netip.Addr]time.Time{}})
		members = append(members, roster.Member{Box: l.hosts[i].name, Site: "arena"})
	}
	for i := range floats {
		l.floats = append(l.floats, netip.AddrFrom4([4]byte{192, 168, 1, byte(20 + i)}))
	}
	l.members = roster.New(members).WithVenues(map[roster.Site]roster.Venue{"arena": {Floats: l.floats}})
	for _, h := range l.hosts {
		l.start(h)
	}
	t.Cleanup(func() {
		l.world.Close()
		l.running.Wait()
	})
	return l
}

func (l *lan) locked(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
}

func (l *lan) start(h *host) {
	p := &life{lan: l, host: h}
	ready := func() (is bool) {
		p.do(func() { is = !h.isUnready })
		return is
	}
	net := l.world.Add(roster.Member{Box: h.name, Site: "arena"})
	p.holder = New(Config{Net: net, Roster: func() *roster.Roster { return l.members }, Ready: ready, Connections: p.connections, Link: p, Log: slog.New(slog.DiscardHandler)})
	ctx, stop := context.WithCancel(l.t.Context())
	p.stop = stop
	l.locked(func() { h.life = p })
	l.running.Go(func() { p.holder.Run(ctx) })
}

func (l *lan) kill(h *host) {
	l.locked(func() { h.life.isDead = true })
	l.world.Kill(h.name)
	h.life.stop()
}

// do is a system call, which waits out a pause.
func (p *life) do(call func()) {
	var resumes time.Time
	p.locked(func() { resumes = p.resumes })
	time.Sleep(time.Until(resumes))
	p.locked(func() {
		if !p.isDead {
			call()
		}
	})
}

func (h *host) has(address netip.Addr) bool { return time.Now().Before(h.leases[address]) }

func (p *life) Check([]netip.Addr) map[netip.Addr]error { return nil }

func (p *life) IsAnswered(address netip.Addr) (is bool, _ error) {
	for range 3 {
		p.do(func() {
			is = address == p.stranger || slices.ContainsFunc(p.hosts, func(h *host) bool { return h != p.host && h.side == p.host.side && h.has(address) })
		})
		if is {
			break
		}
		time.Sleep(70 * time.Millisecond)
	}
	return is, nil
}

func (p *life) Hold(address netip.Addr, lease time.Duration) error {
	p.do(func() { p.host.leases[address] = time.Now().Add(lease) })
	return nil
}

func (p *life) Announce(address netip.Addr) error {
	p.do(func() {
		if p.host.side == 0 {
			p.rider[address] = p.host
		}
	})
	return nil
}

// connections has the rider connected to whichever box it sends an address to.
func (p *life) connections(address netip.Addr) (all []Connections) {
	p.do(func() {
		if p.connected[address] == nil && p.rider[address] == p.host && p.host.has(address) {
			p.connected[address] = p
		}
		if p.connected[address] == p {
			all = []Connections{{At: netip.AddrPortFrom(address, 443), Riders: []netip.AddrPort{netip.MustParseAddrPort("192.168.1.99:50000")}}}
		}
	})
	return all
}

func (p *life) Prompt(c Connections) error {
	p.do(func() {
		address := c.At.Addr()
		answering := p.rider[address]
		if p.host.side == 0 && answering.side == 0 && answering.has(address) && p.connected[address] != answering.life {
			delete(p.connected, address)
		}
	})
	return nil
}

func (p *life) Release(address netip.Addr) error {
	p.do(func() { delete(p.host.leases, address) })
	return nil
}

// check wants each address on just one of the machines that the rider reaches, which is ready, and is where the rider sends it.
func (l *lan) check() (err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, address := range l.floats {
		holders := slices.DeleteFunc(slices.Clone(l.hosts), func(h *host) bool { return h.side != 0 || !h.has(address) })
		switch {
		case len(holders) != 1:
			err = errors.Join(err, fmt.Errorf("%v is on %d machines", address, len(holders)))
		case holders[0] != l.rider[address]:
			err = errors.Join(err, fmt.Errorf("the rider doesn't know that %v is on %s", address, holders[0].name))
		case holders[0].isUnready || holders[0].life.isDead || time.Now().Before(holders[0].life.resumes):
			err = errors.Join(err, fmt.Errorf("%v is on %s, which serves nobody", address, holders[0].name))
		}
	}
	return err
}

// settles wants all to be well by the promised time, and to stay so.
func (l *lan) settles(after string) {
	l.t.Helper()
	time.Sleep(promised)
	for range 30 {
		if err := l.check(); err != nil {
			l.t.Fatalf("after %s: %v", after, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// strike has a fault befall some hosts, and gives the way to mend it.
func (l *lan) strike(fault string, victims []*host) (mend func()) {
	var names []roster.Box
	for _, h := range victims {
		names = append(names, h.name)
	}
	each := func(do func(*host)) {
		for _, h := range victims {
			do(h)
		}
	}
	switch fault {
	case "a kill":
		each(l.kill)
		return func() { each(l.start) }
	case "a stop":
		each(func(h *host) { h.life.stop() })
		return func() { each(l.start) }
	case "a pause":
		resumes := time.Now().Add(2 * promised)
		l.locked(func() { each(func(h *host) { h.life.resumes = resumes }) })
		each(func(h *host) { l.world.Pause(h.name) })
		return func() {
			time.Sleep(time.Until(resumes))
			each(func(h *host) { l.world.Resume(h.name) })
		}
	case "unreadiness":
		l.locked(func() { each(func(h *host) { h.isUnready = true }) })
		return func() { l.locked(func() { each(func(h *host) { h.isUnready = false }) }) }
	case "a cut between the boxes alone":
		l.world.Isolate(names...)
		return l.world.Heal
	}
	l.world.Isolate(names...)
	l.locked(func() { each(func(h *host) { h.side = 1 }) })
	return func() {
		l.locked(func() { each(func(h *host) { h.side = 0 }) })
		l.settles("the switch's heal, before the boxes'")
		l.world.Heal()
	}
}

func TestEachAddressIsOnOneReadyBoxSoonAfterAnyFaultOrHeal(t *testing.T) {
	faults := []string{"a kill", "a stop", "a pause", "unreadiness", "a cut between the boxes alone", "a split switch"}
	for seed := range uint64(24) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			l := newLAN(t, seed, 2+random.IntN(7), 1+random.IntN(8))
			l.settles("the start")
			for range 8 {
				victims := slices.Clone(l.hosts)
				random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
				fault := faults[random.IntN(len(faults))]
				mend := l.strike(fault, victims[:1+random.IntN(len(victims)-1)])
				l.settles(fmt.Sprint(fault, ", with seed ", seed))
				mend()
				l.settles(fmt.Sprint("the end of ", fault, ", with seed ", seed))
			}
		})
	}
}

func TestAWaitingRiderIsPromptedWhenItsAddressMovesAndWhenItMovesBack(t *testing.T) {
	for _, fault := range []string{"a kill", "a stop", "a pause", "unreadiness", "a split switch"} {
		synctest.Test(t, func(t *testing.T) {
			l := newLAN(t, 1, 4, 4)
			isWithHolders := func(after string) {
				l.settles(after)
				l.locked(func() {
					for _, address := range l.floats {
						if l.connected[address] != l.rider[address].life {
							t.Errorf("after %s, the rider still waits for a box that has lost %v", after, address)
						}
					}
				})
			}
			isWithHolders("the start")
			mend := l.strike(fault, l.hosts[1:2])
			isWithHolders(fault)
			mend()
			isWithHolders("the end of " + fault)
		})
	}
}

func TestAStadiumsBoxesEachHoldOneAddressAndAskOneSiteMateAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLAN(t, 1, 60, 60)
		l.settles("the start")
		asked := map[[2]roster.Box]bool{}
		l.world.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
			l.locked(func() { asked[[2]roster.Box{min(from, to), max(from, to)}] = true })
			return true
		})
		l.settles("nothing")
		l.world.SetFilter(nil)
		for _, h := range l.hosts {
			if held := h.life.holder.Held(); len(held) != 1 {
				t.Errorf("%s holds %v", h.name, held)
			}
		}
		l.locked(func() {
			if len(asked) > len(l.hosts) {
				t.Errorf("%d pairs of boxes spoke", len(asked))
			}
		})
		l.strike("a kill", l.hosts[10:40])
		l.settles("a rack's death")
	})
}

func TestAnAddressThatAnotherMachineHasIsReportedAndNotTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLAN(t, 1, 2, 1)
		l.locked(func() { l.stranger = l.floats[0] })
		time.Sleep(2 * promised)
		home := l.hosts[0].life.holder
		if len(home.Held()) > 0 || !strings.Contains(home.Fault(), "192.168.1.20: another machine") {
			t.Errorf("its home holds %v, and says %q", home.Held(), home.Fault())
		}
		l.locked(func() { l.stranger = netip.Addr{} })
		l.settles("the stranger's leaving")
		if home.Fault() != "" {
			t.Error(home.Fault())
		}
	})
}

func TestAnAddressStaysWithItsAnswersWhileItsBoxStopsAndStartsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLAN(t, 1, 4, 4)
		l.settles("the start")
		stays := func(span time.Duration) {
			for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				l.locked(func() {
					if !l.hosts[1].has(l.floats[1]) || l.rider[l.floats[1]] != l.hosts[1] {
						t.Fatal("the address has left its box")
					}
				})
			}
		}
		start := l.strike("a stop", l.hosts[1:2])
		stays(2 * time.Second)
		start()
		stays(promised)
	})
}
