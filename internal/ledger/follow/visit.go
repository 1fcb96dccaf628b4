package follow

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/roster"
)

const (
	// visitTime is how long the prober waits for an answer. On an overloaded network all are late, and a late one is still good.
	visitTime = replica.LeaseTime
	// bulkEntries is how many entries are worth a wait, so that they come down the tree and cross each uplink once.
	bulkEntries = 256
	// stallTime is how long that wait lasts with no entry to show for it. The box below a break looks for a way once a second.
	stallTime = 1500 * time.Millisecond
)

// visit compares notes with one box, and takes what it has if nobody else is about to bring it.
// It calls asked once the box has answered, or has failed to.
func (p *prober) visit(ctx context.Context, box roster.Box, asked func()) {
	r, err := p.ask(ctx, box, poll{Bare: true}, visitTime)
	asked()
	if err != nil {
		if time.Since(r.asked) >= visitTime && p.net.Link(box).Heard.After(r.asked) {
			p.noteNews(true) // for all that this box knows: the other has sent other traffic, so its answer may be lying unread
		}
		return
	}
	p.readmit(r)
	if !p.comesByTheTree(ctx, r) {
		p.pull(ctx, r)
	}
	p.adoptFreshness(r)
	if p.needsProof(r) && !p.replica.Lease.Within(overdueAge) {
		p.prove(ctx, box)
	}
}

// prove challenges a box that has a beat which this one needs. Each has one challenge at a time,
// and none waits for another's answer, which a liar would take its time over.
func (p *prober) prove(ctx context.Context, box roster.Box) {
	_, isUnderWay := p.challenged.LoadOrStore(box, true)
	if isUnderWay {
		return
	}
	defer p.challenged.Delete(box)
	own := newRound()
	own.close()
	p.challenge(ctx, box, own)
}

// comesByTheTree gives the parent a chance to bring what another box has reported.
func (p *prober) comesByTheTree(ctx context.Context, r report) bool {
	for !p.isMate(r.box) && r.position > p.replica.Position()+bulkEntries {
		if !p.reaches(ctx, p.replica.Position()+1, stallTime) {
			return false
		}
	}
	if !p.replica.Lease.Within(replica.LeaseTime) {
		return p.replica.Position() >= r.position // there may be no parent to bring them, and reads are waiting
	}
	return p.reaches(ctx, r.position, graceTime+p.batchDelay())
}

// pull takes the entries that a box has reported.
func (p *prober) pull(ctx context.Context, r report) {
	puller := &p.farPuller
	if p.isMate(r.box) {
		puller = &p.matePuller
	}
	underWay := p.snapshots.Target() != 0 || p.pulling.Load() > 0 && !p.isMate(r.box)
	if underWay || !puller.TryLock() {
		return
	}
	defer puller.Unlock()
	_, _ = p.catchUp(ctx, r) // after a failure, the next round tries another box
}

func (f *Follower) isMate(box roster.Box) bool {
	m, ok := f.replica.Catalog.Roster().Lookup(box)
	return ok && m.Site == f.net.Self().Site
}

// readmit lets a box that has answered be followed again, unless it lacks beats.
func (f *Follower) readmit(r report) {
	if f.lacksBeat(r) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	_, excluded := f.excluded[r.box]
	delete(f.excluded, r.box)
	overdue := !f.replica.Lease.Within(overdueAge)
	standsIn := overdue && f.mayStandInLocked(r)
	if standsIn {
		f.standIn = r.box
	}
	if !excluded && !standsIn {
		return
	}
	f.rechoose.Raise()
	if overdue && f.precedesParentLocked(r.box) {
		f.interrupt() // the parent has no news, or this box would not be overdue
	}
}

// mayStandInLocked reports whether a box that has answered should be followed, for want of any upstream.
func (f *Follower) mayStandInLocked(r report) bool {
	if f.parent != f.standIn || r.box == f.standIn {
		return false
	}
	// Only a box that is fresher stands in, so it can't be one that depends on this one.
	return r.asOf.After(f.replica.Lease.AsOf()) && f.pulling.Load() == 0
}

// precedesParentLocked reports whether a box would be chosen before the present parent.
func (f *Follower) precedesParentLocked(box roster.Box) bool {
	place := slices.Index(f.upstream, box)
	parentsPlace := slices.Index(f.upstream, f.parent)
	if parentsPlace < 0 {
		return place >= 0 || box == f.standIn
	}
	return 0 <= place && place < parentsPlace
}
