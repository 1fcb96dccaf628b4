package repair

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// maxRegistered is how many holders a registrar remembers for one version: the latest.
	maxRegistered = 8
	// Registrars forget when they restart, so holders remind them, one at a time, in rounds.
	remindInterval = 5 * time.Second
	remindRound    = 30 * time.Second
	// The first round follows this box's own start, and perhaps everyone's, so it is quick.
	firstRemindInterval = 100 * time.Millisecond
	locateTimeout       = time.Second
	// locateLinger is how long Locate waits for the other registrars once one has named a holder.
	locateLinger = 50 * time.Millisecond
)

// A registry is where versions have moved to: those for which this box is a registrar or a local registrar, and those that it gave up.
type registry struct {
	mu      sync.Mutex
	holders map[object.Version][]roster.Box
}

func (r *registry) list(v object.Version) []roster.Box {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.holders[v])
}

func (r *registry) note(v object.Version, box roster.Box, holds bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	boxes := slices.DeleteFunc(r.holders[v], func(b roster.Box) bool { return b == box })
	if holds {
		boxes = append(boxes, box)
	}
	if r.holders[v] = boxes[max(0, len(boxes)-maxRegistered):]; len(boxes) == 0 {
		delete(r.holders, v)
	}
}

func (r *registry) replace(v object.Version, boxes []roster.Box) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holders[v] = boxes
}

func (r *registry) forget(v object.Version) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.holders, v)
}

func (r *registry) forgetIf(released func(object.Version) bool) {
	r.mu.Lock()
	versions := slices.Collect(maps.Keys(r.holders))
	r.mu.Unlock()
	for _, v := range versions {
		if released(v) {
			r.forget(v)
		}
	}
}

// Holders says who holds a version's floor copies, as far as this box knows: itself and its
// co-holders if it is a holder, or else where it last heard that they went. It sends nothing.
func (rp *Repairer) Holders(v object.Version) []roster.Box {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	h := rp.copies[v]
	switch {
	case h == nil:
		return rp.registry.list(v)
	case rp.copyStateLocked(h).Has():
		return append([]roster.Box{rp.self.Box}, h.others...)
	}
	return slices.Clone(h.others)
}

// Reminded reports whether this box has run for a whole round of reminders, and so knows what a local registrar should.
func (rp *Repairer) Reminded() bool { return time.Since(rp.started) > remindRound+3*remindInterval }

// Locate asks a version's registrars for holders that its record doesn't name.
func (rp *Repairer) Locate(ctx context.Context, rec object.Record) []roster.Box {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	replies, asked := make(chan []roster.Box, custody.FloorBoxes), 0
	for _, m := range custody.Registrars(rp.cfg.Ledger.Roster(), rec.Version) {
		if !rp.cfg.Net.Link(m.Box).Suspect {
			asked++
			go func() {
				boxes, _ := call[[]roster.Box](ctx, rp, m.Box, peer.KindLocate, rec.Version, locateTimeout)
				replies <- boxes[:min(len(boxes), maxRegistered)]
			}()
		}
	}
	var found []roster.Box
	for range asked {
		if found = append(found, <-replies...); len(found) > 0 {
			defer time.AfterFunc(locateLinger, cancel).Stop()
		}
	}
	slices.Sort(found)
	return slices.DeleteFunc(slices.Compact(found), rp.isGone)
}

func (rp *Repairer) locate(_ context.Context, _ roster.Box, v object.Version) ([]roster.Box, error) {
	return rp.registry.list(v), nil
}

func (rp *Repairer) register(ctx context.Context, from roster.Box, r registration) (nothing, error) {
	if len(r.Versions) == 0 || len(r.Versions) > maxListed {
		return nothing{}, object.Refuse(object.Malformed, "a registration lists 1 to %d versions", maxListed)
	}
	newest := slices.Max(r.Versions)
	rp.await(ctx, newest)
	behind := rp.cfg.Ledger.Position() < newest
	for _, v := range r.Versions {
		if _, found, _ := rp.lookup(v); found {
			rp.registry.note(v, from, !r.Gone)
		}
	}
	if behind {
		return nothing{}, object.Refuse(object.NotNow, "this box's ledger has not reached version %d", newest)
	}
	return nothing{}, nil
}

// registrarsOf is a rule that says who is to be told of this box's copy of a version.
type registrarsOf func(*roster.Roster, object.Version) []roster.Member

func (rp *Repairer) localRegistrars(members *roster.Roster, _ object.Version) []roster.Member {
	return custody.LocalRegistrars(members, rp.self.Site)
}

// announce tells the registrars and the local registrars that this box has a copy, or is gone. First holders
// are in the record and needn't, so a version that never moves costs no message at all.
func (rp *Repairer) announce(rec object.Record, gone bool) {
	if slices.Contains(rec.Holders, rp.self.Box) {
		return
	}
	m := message(peer.KindRegister, registration{[]object.Version{rec.Version}, gone})
	members := rp.cfg.Ledger.Roster()
	for _, registrar := range append(custody.Registrars(members, rec.Version), rp.localRegistrars(members, rec.Version)...) {
		rp.cfg.Net.Send(registrar.Box, m)
	}
}

// keepRegistered repeats every announcement, for registrars and local registrars that have restarted or are new.
// The local registrars have a round of their own, since that of the registrars is long, and longer during a cut.
func (rp *Repairer) keepRegistered(ctx context.Context) {
	var rounds sync.WaitGroup
	rounds.Go(func() { rp.remind(ctx, custody.Registrars) })
	rounds.Go(func() { rp.remind(ctx, rp.localRegistrars) })
	rounds.Wait()
}

func (rp *Repairer) remind(ctx context.Context, told registrarsOf) {
	interval, pause := firstRemindInterval, time.Duration(0)
	for sleep.For(ctx, pause) {
		reached := true
		for registrar, versions := range rp.registrations(told) {
			for page := range slices.Chunk(versions, maxListed) {
				_, err := call[nothing](ctx, rp, registrar, peer.KindRegister, registration{Versions: page}, askTimeout)
				reached = reached && err == nil
			}
			if !sleep.For(ctx, interval) {
				return
			}
		}
		// Others may be starting too: stay quick until all have heard, or have had their time.
		if pause = time.Second; reached || time.Since(rp.started) > remindRound {
			interval, pause = remindInterval, remindRound
		}
	}
}

func (rp *Repairer) registrations(told registrarsOf) map[roster.Box][]object.Version {
	members := rp.cfg.Ledger.Roster()
	lists := map[roster.Box][]object.Version{}
	for _, h := range rp.holdings() {
		if !slices.Contains(h.hint, rp.self.Box) {
			for _, registrar := range told(members, h.version) {
				lists[registrar.Box] = append(lists[registrar.Box], h.version)
			}
		}
	}
	return lists
}
