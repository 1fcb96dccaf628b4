package mesh

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/address"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/peer"
)

// venues is a world whose boxes track their addresses. Its sites lie along a line, and every second one is behind NAT.
type venues struct {
	*world
	all      []*host
	trackers map[roster.Box]*address.Tracker
	entries  atomic.Int64 // in the ledger
	listing  sync.Mutex
}

// stepRTT is the round trip between neighbours on the line.
const stepRTT = 6 * time.Millisecond

func siteNumber(site roster.Site) (n int) {
	fmt.Sscanf(string(site), "s%d", &n)
	return n
}

func newVenues(t *testing.T, sites, boxesPerSite, warmBoxes int, isNatted func(site int) bool) *venues {
	v := &venues{world: newWorld(t), trackers: map[roster.Box]*address.Tracker{}}
	v.warmBoxes = warmBoxes
	v.oneWay = func(a, b roster.Site) time.Duration {
		return max((time.Duration(siteNumber(a)-siteNumber(b)) * stepRTT / 2).Abs(), 100*time.Microsecond)
	}
	var enrolled []*identity.Credentials
	for s := range sites {
		site := roster.Site(fmt.Sprint("s", s))
		if isNatted(s) {
			v.natted.Store(site, fmt.Sprint("203.0.113.", s))
		}
		for b := range boxesPerSite {
			enrolled = append(enrolled, v.enrol(roster.Box(fmt.Sprint(site, "-", b)), site))
		}
	}
	var settling sync.WaitGroup
	for _, credentials := range enrolled {
		h := v.startTracked(credentials)
		tracker := v.trackers[h.member.Box]
		settling.Go(func() {
			h.Settle(t.Context())
			tracker.Settle(t.Context())
		})
	}
	settling.Wait()
	return v
}

func everySecond(site int) bool { return site%2 == 1 }

func (v *venues) startTracked(credentials *identity.Credentials) *host {
	h := v.start(credentials, nil)
	place := address.Place{Addr: string(h.member.Box)}
	tracker := address.NewTracker(address.Config{
		Net: h.Mesh, Register: register{venues: v, host: h}, Place: place, Log: slog.New(slog.DiscardHandler),
		Find: func([]string) address.Place { return place },
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { tracker.Run(ctx) })
	stopMesh := h.stop
	h.stop = func() {
		cancel()
		running.Wait()
		stopMesh()
	}
	v.t.Cleanup(h.stop)
	v.trackers[h.member.Box] = tracker
	v.all = append(v.all, h)
	return h
}

// A register stands for one box's ledger.
type register struct {
	*venues
	host *host
}

func (r register) Roster() *roster.Roster { return r.members.Load() }

func (r register) Listable() (current, reach bool) { return !r.host.siteCut.Load(), true }

func (r register) Relist(_ context.Context, _ string, reach roster.PackedReach) error {
	r.entries.Add(1)
	r.list(r.host.member.Box, reach)
	return nil
}

func (v *venues) list(box roster.Box, reach roster.PackedReach) {
	v.listing.Lock()
	defer v.listing.Unlock()
	member, _ := v.members.Load().Lookup(box)
	member.Reach = reach
	v.members.Store(v.members.Load().Replace([]roster.Box{box}, []roster.Member{member}))
}

func (v *venues) reachOf(box roster.Box) roster.Reach {
	member, _ := v.members.Load().Lookup(box)
	return member.Reach.Unpack()
}

func (v *venues) box(name roster.Box) *host { return v.hosts[string(name)] }

// mustAllTalk has each box that is running, and not cut off, call each other.
func (v *venues) mustAllTalk() {
	v.t.Helper()
	isThere := func(h *host) bool { return h.life.Err() == nil && !h.siteCut.Load() }
	for _, from := range v.all {
		for _, to := range v.all {
			if !isThere(from) || !isThere(to) {
				continue
			}
			if err := from.echoWithin(to.member.Box, 3*time.Second); err != nil {
				v.t.Fatalf("%s can't call %s: %v", from.member.Box, to.member.Box, err)
			}
		}
	}
}

func (h *host) echoWithin(to roster.Box, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	_, err := h.Call(ctx, to, peer.Message{Kind: kindEcho})
	return err
}

// timeToReach calls a box until it answers, for a minute at most.
func (h *host) timeToReach(to roster.Box) time.Duration {
	began := time.Now()
	for h.echoWithin(to, 500*time.Millisecond) != nil && time.Since(began) < time.Minute {
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(began)
}
