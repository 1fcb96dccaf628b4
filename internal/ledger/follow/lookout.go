package follow

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A parent that has stopped looks just like one with nothing to say, until a beat is overdue. So each box also has
// lookouts: the boxes that it would follow next, which tell it in a few bytes whenever there is a new record.

const (
	// lookoutCount is two because a lookout that has stopped is just as quiet, and may go unnoticed until it is needed.
	lookoutCount = 2
	// newsGap is the least time between a lookout's notices, however many records there are.
	newsGap = 150 * time.Millisecond
	// tipGrace is how long the parent gets to bring what another box has spoken of: more than the longest round trip.
	tipGrace = 100 * time.Millisecond
	// A box asks each lookout again after one to two times enlistGap, and is forgotten after wardLife.
	enlistGap = 30 * time.Second
	wardLife  = 3 * enlistGap
	// maxWards is more than the boxes of the largest site.
	maxWards = 256
	maxTips  = 16
)

// A lookout is a box that tells this one of new records.
type lookout struct {
	box    roster.Box
	second bool
}

// A ward is a box that this one is a lookout for.
type ward struct {
	asked  time.Time
	second bool
}

// A tip says that a box has, or may soon have, got as far as a position.
type tip struct {
	box      roster.Box
	position object.Version
	heard    time.Time
}

// Tip has this box take entries from another, unless it gets to a position by the usual road first. It never blocks.
func (f *Follower) Tip(box roster.Box, position object.Version) {
	if position > f.replica.Position() {
		select {
		case f.tips <- tip{box, position, time.Now()}:
		default:
		}
	}
}

// heed follows up the tips.
func (f *Follower) heed(ctx context.Context) {
	for {
		var t tip
		select {
		case t = <-f.tips:
		case <-ctx.Done():
			return
		}
		parent, grace := f.Parent(), tipGrace-time.Since(t.heard)
		if parent != "" && f.net.Link(parent).Suspect {
			grace = 0
		}
		if f.reaches(ctx, t.position, grace) || f.net.Link(t.box).Suspect || f.CatchingUp() {
			continue
		}
		began, before := time.Now(), f.replica.Position()
		if r, err := f.ask(ctx, t.box, poll{Hold: true}, holdTime+answerTime); err == nil && f.catchUp(ctx, r) == nil &&
			r.position > before && parent != "" && f.net.Link(parent).Heard.Before(t.heard) {
			f.net.Doubt(parent) // which costs a parent that is only waiting for its own parent one ping
		}
		sleep.For(ctx, pollGap-time.Since(began))
	}
}

// lookouts are the best boxes upstream that could stand in for the parent.
func (f *Follower) lookouts() (best []roster.Box) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, box := range f.upstream {
		if f.parent == "" || len(best) == lookoutCount {
			break
		}
		// Only the first is worth a connection of its own: in a large network the boxes upstream have few to spare.
		// The scout forgives only boxes that are better than the parent, so the others get another chance here.
		link, shunned := f.net.Link(box), time.Since(f.shunned[box]) < enlistGap
		if box != f.parent && !shunned && !link.Suspect && (len(best) == 0 || link.Warm) {
			best = append(best, box)
		}
	}
	return best
}

// lookoutsDue returns the lookouts that are to be enlisted now, and notes in next when each is due again.
func (f *Follower) lookoutsDue(next map[lookout]time.Time) (due []lookout) {
	var lookouts []lookout
	for i, box := range f.lookouts() {
		lookouts = append(lookouts, lookout{box, i > 0})
	}
	maps.DeleteFunc(next, func(l lookout, _ time.Time) bool { return !slices.Contains(lookouts, l) })
	for _, l := range lookouts {
		if time.Now().After(next[l]) {
			due, next[l] = append(due, l), time.Now().Add(enlistGap+rand.N(enlistGap))
		}
	}
	return due
}

// enlist asks a box to be this one's lookout.
func (f *Follower) enlist(ctx context.Context, l lookout) {
	r, err := f.ask(ctx, l.box, poll{Bare: true, Ward: true, Second: l.second}, answerTime)
	if err != nil {
		f.shun(l.box, 0)
		return
	}
	f.Tip(l.box, r.position)
}

func (f *Follower) takeWard(box roster.Box, second bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.forgetWardsLocked()
	if _, known := f.wards[box]; known || len(f.wards) < maxWards {
		f.wards[box] = ward{time.Now(), second}
	}
}

func (f *Follower) forgetWardsLocked() {
	maps.DeleteFunc(f.wards, func(_ roster.Box, w ward) bool { return time.Since(w.asked) > wardLife })
}

func (f *Follower) noteChange(c catalog.Change) {
	if c.Record.Version != 0 || c.Successor.Version != 0 {
		nudge(f.news)
	}
}

// herald tells the wards of new records. While nothing is published it sends nothing.
func (f *Follower) herald(ctx context.Context) {
	for {
		select {
		case <-f.news:
		case <-ctx.Done():
			return
		}
		f.mu.Lock()
		f.forgetWardsLocked()
		wards := maps.Clone(f.wards)
		f.mu.Unlock()
		notice := peer.Message{Kind: peer.KindLedgerNews, Class: peer.Urgent, Body: wire.Encode(f.replica.Position())}
		for _, box := range slices.Sorted(maps.Keys(wards)) {
			if link := f.net.Link(box); !link.Suspect && (link.Warm || !wards[box].second) {
				f.net.Send(box, notice)
			}
		}
		sleep.For(ctx, newsGap)
	}
}

func (f *Follower) hearNews(_ context.Context, from roster.Member, position object.Version) (struct{}, error) {
	f.Tip(from.Box, position)
	return struct{}{}, nil
}
