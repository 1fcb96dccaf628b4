package repair

import (
	"context"
	"math/rand/v2"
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
	// watchTick is how often a box looks for comparisons that are due.
	watchTick = time.Second
	// compareInterval is the time between two co-holders' comparisons. One of them asks, and both learn.
	compareInterval = 10 * time.Second
	// retryInterval is the time until the next, after a disagreement.
	retryInterval = 2 * time.Second
	// A silent co-holder is asked again after this fraction of its silence.
	silenceBackoff = 32
	// comparesPerTick bounds the cost of watching however many co-holders moves have made. With more, each is asked less often.
	comparesPerTick = 8
	// maxSilenceStep is the most silence that one failed comparison proves. The rest may be this box's own pause.
	maxSilenceStep = 6 * time.Second
	// coHolderMemory is how long a box's flapping is held against it, and how long one that shares nothing any more is remembered.
	coHolderMemory = time.Hour
)

// A coHolder is a box that is believed to hold some of the same versions. Repairer.mu guards it.
type coHolder struct {
	box    roster.Box
	shared int
	digest custody.Digest // of the shared versions

	next      time.Time // when to compare
	comparing bool
	disagreed int // comparisons in a row
	// answered is whether it has been heard since the two came to share anything.
	answered bool

	// The transport says whether the box can be reached. These time its grace: how long it has failed to account for its copies.
	lastMiss time.Time // zero unless it is silent
	silence  time.Duration
	flagged  bool // its silence has queued every shared version to be reconciled
	flaps    int
	flapped  time.Time
	// dawdled is when it was last slow over anything, and timedOut when it last ran out of time for a copy.
	dawdled, timedOut time.Time
	// unsure has the shared versions that it answers for but can't account for, and since when.
	unsure map[object.Version]time.Time
}

// flapsBefore counts the flaps that are held against it in an outage that has lasted so long.
func (co *coHolder) flapsBefore(outage time.Duration) int {
	steady := time.Since(co.flapped) - outage
	if steady > coHolderMemory {
		return 0
	}
	return co.flaps
}

// noteFlap counts the end of an outage that was long enough for it to be replaced.
func (co *coHolder) noteFlap(outage time.Duration) {
	co.flaps = co.flapsBefore(outage) + 1
	co.flapped = time.Now()
}

func (co *coHolder) silent() bool { return !co.lastMiss.IsZero() }

func (rp *Repairer) coHolderLocked(box roster.Box) *coHolder {
	co := rp.coHolders[box]
	if co == nil {
		co = &coHolder{box: box, next: time.Now().Add(rand.N(compareInterval))}
		rp.coHolders[box] = co
	}
	return co
}

// watch compares digests with each co-holder in turn. Its cost doesn't depend on the number of versions.
func (rp *Repairer) watch(ctx context.Context) {
	var compares sync.WaitGroup
	defer compares.Wait()
	for sleep.Tick(ctx, watchTick) {
		for _, co := range rp.coHoldersDue() {
			compares.Go(func() { rp.compareWith(ctx, co) })
		}
		rp.probeThirdParties()
	}
}

func (rp *Repairer) coHoldersDue() []*coHolder {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	now := time.Now()
	var due []*coHolder
	for box, co := range rp.coHolders {
		switch {
		case co.comparing:
		case co.shared > 0 && rp.isGone(box): // its copies are lost for certain, so they need not wait for its turn
			due = append(due, co)
		case now.Before(co.next):
		case co.shared > 0:
			due = append(due, co)
		case now.Sub(co.next) > coHolderMemory:
			delete(rp.coHolders, box)
		}
	}
	slices.SortFunc(due, func(a, b *coHolder) int { return a.next.Compare(b.next) })
	due = due[:min(len(due), comparesPerTick)]
	for _, co := range due {
		co.comparing = true
	}
	return due
}

// compareWith makes one comparison, and sets the time of the next.
func (rp *Repairer) compareWith(ctx context.Context, co *coHolder) {
	wait := retryInterval
	if rp.isGone(co.box) {
		rp.forgetCoHolder(co)
	} else {
		wait = rp.compareDigests(ctx, co)
	}
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if co.silent() {
		// Look without a break at first, so that two short outages can't be taken for one long one.
		wait = min(co.silence/silenceBackoff, compareInterval)
	}
	co.comparing = false
	co.next = time.Now().Add(wait)
}

// compareDigests returns how long to wait until the next comparison.
func (rp *Repairer) compareDigests(ctx context.Context, co *coHolder) time.Duration {
	rp.mu.Lock()
	mine := rp.digestLocked(co)
	rp.mu.Unlock()
	same, err := call[bool](ctx, rp, co.box, peer.KindCompare, mine, maxSilenceStep-retryInterval)
	if err != nil {
		rp.missed(co.box) // a box that can't say what it holds is no better than a silent one
		return retryInterval
	}
	rp.heard(co.box)
	if same {
		co.disagreed = 0
		rp.mu.Lock()
		defer rp.mu.Unlock()
		rp.noteAgreementLocked(co)
		return compareInterval
	}
	co.disagreed++
	if co.disagreed == 1 { // that may be a publish that only one of the two has heard of
		return retryInterval
	}
	rp.listShared(ctx, co.box)
	return min(retryInterval*time.Duration(co.disagreed-1), compareInterval)
}

// isGone reports whether a box has left the network, or was revoked.
func (rp *Repairer) isGone(box roster.Box) bool {
	_, enrolled := rp.cfg.Ledger.Roster().Lookup(box)
	return !enrolled
}

func (rp *Repairer) forgetCoHolder(co *coHolder) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	for _, h := range rp.copies {
		if rp.unlinkLocked(h, co.box) {
			rp.enqueueLocked(h, 0)
		}
	}
}

// compare answers whether the two boxes agree on what they share.
func (rp *Repairer) compare(_ context.Context, from roster.Box, theirs custody.Digest) (bool, error) {
	if !rp.bound.Load() {
		return false, object.Refuse(object.NotNow, "the box is starting")
	}
	rp.mu.Lock()
	defer rp.mu.Unlock()
	co := rp.coHolders[from]
	if co == nil {
		return theirs == 0, nil
	}
	co.answered = true
	same := rp.digestLocked(co) == theirs
	if same {
		rp.noteAgreementLocked(co)
		// Later than the asker's own next turn, so that one of the two does all the asking.
		co.next = time.Now().Add(compareInterval + 2*watchTick)
	} else if soon := time.Now().Add(retryInterval); soon.Before(co.next) {
		co.next = soon
	}
	return same, nil
}

// listShared lists every version that this box believes it shares with a co-holder. The
// co-holder learns of any that it didn't know this box held, and names those that it lacks or is unsure of.
func (rp *Repairer) listShared(ctx context.Context, to roster.Box) {
	var shared []object.Version
	rp.mu.Lock()
	for v, h := range rp.copies {
		if slices.Contains(h.others, to) && rp.copyStateLocked(h).Has() {
			shared = append(shared, v)
		}
	}
	rp.mu.Unlock()
	slices.Sort(shared)
	for page := range slices.Chunk(shared, maxListed) {
		reply, err := call[inventoryReply](ctx, rp, to, peer.KindSharedList, page, askTimeout)
		if err != nil {
			rp.takeInventory(to, shared, inventoryReply{Unsure: shared}) // a box with no ledger has no roster either, and refuses
			return
		}
		rp.takeInventory(to, page, reply)
		if len(reply.Lacks) > 0 {
			rp.cfg.Log.Info("a co-holder lacks copies that it was thought to hold", "peer", to, "copies", len(reply.Lacks))
		}
	}
}

// takeInventory believes what a co-holder has said of the versions that were listed to it.
func (rp *Repairer) takeInventory(from roster.Box, listed []object.Version, reply inventoryReply) {
	slices.Sort(reply.Lacks)
	slices.Sort(reply.Unsure)
	rp.mu.Lock()
	defer rp.mu.Unlock()
	for _, v := range listed {
		h := rp.copies[v]
		_, lacks := slices.BinarySearch(reply.Lacks, v)
		_, unsure := slices.BinarySearch(reply.Unsure, v)
		switch {
		case h == nil || !h.isSharedWith(from):
		case lacks:
			rp.unlinkLocked(h, from)
			rp.noteEmptiedLocked(h, from, 0)
		case unsure:
			rp.noteUnsureLocked(h, from)
		default:
			rp.noteSureLocked(h, rp.coHolders[from])
		}
	}
}

func (rp *Repairer) answerSharedList(_ context.Context, from roster.Box, versions []object.Version) (inventoryReply, error) {
	var reply inventoryReply
	if rp.isGone(from) {
		return reply, object.Refuse(object.NotNow, "%s is not in this box's roster", from)
	}
	for _, v := range versions[:min(len(versions), maxListed)] {
		rp.mu.Lock()
		h := rp.copies[v]
		rp.mu.Unlock()
		var rec object.Record
		if h != nil {
			rec = h.record()
		} else {
			var found bool
			rec, found, _ = rp.lookup(v)
			if !found { // one of the two is behind the ledger, or follows a rival that will never release it
				reply.Unsure = append(reply.Unsure, v)
				continue
			}
		}
		rp.mu.Lock()
		h = rp.bindLocked(rec)
		if h != nil && rp.linkLocked(h, from) {
			rp.enqueueLocked(h, settleDelay)
		}
		if state := rp.copyStateLocked(h); state == custody.Unsure {
			reply.Unsure = append(reply.Unsure, v)
		} else if !state.Has() {
			reply.Lacks = append(reply.Lacks, v)
		}
		rp.mu.Unlock()
	}
	return reply, nil
}

// heard ends a co-holder's silence.
func (rp *Repairer) heard(box roster.Box) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	co := rp.coHolders[box]
	if co == nil {
		return
	}
	co.answered = true
	if !co.silent() {
		return
	}
	now := time.Now()
	if co.flagged {
		rp.cfg.Log.Info("a silent co-holder is back", "peer", box, "silence", co.silence.Round(time.Second))
		co.noteFlap(co.silence)
		rp.retryAllLocked()
		rp.tidyFrom = now.Add(healTime)
	}
	// However short its silence, a version may have settled without it, and now have a surplus.
	for _, h := range rp.copies {
		mayHaveSurplus := len(h.others) >= custody.FloorBoxes || len(h.sponsored) > 0
		if mayHaveSurplus && slices.Contains(h.others, box) {
			rp.enqueueLocked(h, settleDelay)
		}
	}
	co.lastMiss = time.Time{}
	co.silence = 0
	co.flagged = false
}

// missed starts or lengthens a co-holder's silence.
func (rp *Repairer) missed(box roster.Box) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	co := rp.coHolderLocked(box)
	now := time.Now()
	if co.silent() {
		co.silence += min(now.Sub(co.lastMiss), maxSilenceStep)
	} else if soon := now.Add(retryInterval); soon.Before(co.next) {
		co.next = soon
	}
	co.lastMiss = now
	if co.flagged || co.silence < custody.ShortestGrace {
		return
	}
	co.flagged = true
	rp.cfg.Log.Warn("a co-holder has gone silent", "peer", box, "shared", co.shared)
	for _, h := range rp.copies {
		if slices.Contains(h.others, co.box) {
			rp.enqueueLocked(h, 0)
		}
	}
}
