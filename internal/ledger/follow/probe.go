package follow

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// probeGap is the least time between the prober's rounds, however often it is hurried.
	probeGap = 250 * time.Millisecond
	// worryAge is how old a confirmation gets before the prober looks elsewhere. A lease renewal is then overdue even five far hops from the leader.
	worryAge = replica.RenewEvery * 7 / 4
	// visitTime is how long the prober waits for an answer. On an overloaded network all are late, and a late one is still good.
	visitTime = replica.LeaseTime
	// auditRounds is how often, in rounds, an ordinary parent's word is checked against a random peer's.
	auditRounds = 3
	// An ordinary parent that keeps entries back for withholdTime is excluded for banTime.
	withholdTime = time.Second
	banTime      = time.Minute
	// A site's head that has lost its way tries several random peers a round at first, to find its side of a cut in seconds.
	randomPeersWhenLost = 6
	searchRounds        = 20
)

// probePeers asks other boxes how far they have got, whenever there is reason to doubt the parent.
// While the parent is trusted, fresh and the first choice, it does no more than renew its subscriptions to the backup parents.
func (f *Follower) probePeers(ctx context.Context) {
	var visits sync.WaitGroup // each ends within its timeouts, and rounds are spaced, so they are few
	defer visits.Wait()
	// One visit pulls at a time, or the same entries would come several times over. But a site-mate's
	// are nearly free, and must not wait for a pull that is stuck on a link that has just healed.
	var farPuller, matePuller sync.Mutex
	woke := f.replica.Lease.Woke.Next()
	reenlist := map[backupParent]time.Time{}
	for round, hurried := 0, false; ctx.Err() == nil; round++ {
		targets := f.targets(hurried, round%auditRounds == 0)
		for _, l := range f.backupParentsDue(reenlist) {
			visits.Go(func() { f.subscribe(ctx, l) })
		}
		slices.Sort(targets)
		for _, box := range slices.Compact(targets) {
			puller := &farPuller
			if f.isMate(box) {
				puller = &matePuller
			}
			if box != "" && box != f.net.Self().Box {
				visits.Go(func() { f.visit(ctx, box, puller) })
			}
		}
		began, next := time.Now(), replica.RenewEvery
		if untilWorried := worryAge - time.Since(f.replica.Lease.AsOf()); untilWorried > 0 {
			next = min(next, untilWorried)
		} else if f.replica.Lease.Silence() < replica.RenewEvery {
			next = probeGap // just woken: the last round may have gone down connections that were closed meanwhile
		}
		select {
		case <-f.hurry:
			hurried = true
		case <-woke:
			woke, hurried = f.replica.Lease.Woke.Next(), true
		case <-time.After(next):
			hurried = false
		case <-ctx.Done():
		}
		sleep.For(ctx, probeGap-time.Since(began))
	}
}

func (f *Follower) targets(hurried, audit bool) []roster.Box {
	_, leading := f.voting()
	worried := !f.replica.Lease.Within(worryAge)
	members := f.replica.Catalog.Roster()
	f.mu.Lock()
	defer f.mu.Unlock()
	if leading && !worried {
		return nil
	}
	var targets []roster.Box
	var better []roster.Box // those that would be followed if they weren't excluded
	for _, box := range f.upstream {
		if box == f.parent {
			break
		}
		if !time.Now().Before(f.excluded[box]) {
			better = append(better, box)
		}
	}
	if len(better) > 0 {
		targets = append(targets, better[0], anyOf(better))
	}
	if worried || hurried {
		targets = append(targets, f.parent, anyOf(f.upstream[:min(len(f.upstream), 2)]), f.randomPeer(members))
		// Only over a connection that is open anyway, or every slow election would bring the whole network to one box.
		if leader := f.replica.Catalog.Summary().VoterSet.Leader; f.net.Link(leader).Warm {
			targets = append(targets, leader)
		}
	}
	if worried {
		self := f.net.Self()
		mates := slices.DeleteFunc(slices.Clone(members.In(self.Site)), func(m roster.Member) bool { return m.Box == self.Box })
		targets = append(targets, anyOf(mates).Box)
	}
	parent, _ := members.Lookup(f.parent)
	for range f.randomPeersLocked(worried && len(better) > 0 && parent.Site != f.net.Self().Site) {
		targets = append(targets, anyOf(members.Members()).Box)
	}
	if audit && parent.Box != "" && !parent.Trusted {
		targets = append(targets, f.randomPeer(members))
	}
	return targets
}

// randomPeersLocked is how many boxes from anywhere at all to try in this round.
func (f *Follower) randomPeersLocked(lost bool) int {
	if !lost {
		f.lostRounds = 0
		return 0
	}
	if f.lostRounds++; f.lostRounds > searchRounds {
		return 1
	}
	return randomPeersWhenLost
}

// randomPeer picks a box in another site: a near one, to which a connection is likely to be open, if any is known.
func (f *Follower) randomPeer(members *roster.Roster) roster.Box {
	const nearSites, tries = 8, 4
	near := f.net.Neighbours()
	var box roster.Box
	for range tries {
		box = anyOf(members.In(anyOf(near[:min(len(near), nearSites)]).Site)).Box
		if box != "" && f.net.Link(box).Warm {
			return box
		}
	}
	if box == "" {
		box = anyOf(members.Members()).Box
	}
	return box
}

func anyOf[T any](options []T) (pick T) {
	if len(options) > 0 {
		pick = options[rand.N(len(options))]
	}
	return pick
}

// visit compares notes with one box, and takes what it has if nobody else is about to bring it.
func (f *Follower) visit(ctx context.Context, box roster.Box, puller *sync.Mutex) {
	r, err := f.ask(ctx, box, poll{Bare: true}, visitTime)
	if err != nil {
		if time.Since(r.asked) >= visitTime && f.net.Link(box).Heard.After(r.asked) {
			f.notePeerAhead() // for all that this box knows: the other is talking, so its answer may be lying unread
		}
		return
	}
	f.readmit(r)
	grace := graceTime
	if !f.replica.Lease.Within(replica.LeaseTime) {
		grace = 0 // there is no usual road, and reads are waiting
	}
	if !f.reaches(ctx, r.position, grace) {
		parent, _ := f.replica.Catalog.Roster().Lookup(f.Parent())
		// A parent that vouches for a moment after the random peer had these entries, and lacks them, is lying.
		suspicious := parent.Box != "" && !parent.Trusted && f.replica.Lease.Within(worryAge)
		lying := suspicious && !f.reaches(ctx, r.position, withholdTime) && f.replica.Lease.AsOf().After(r.asked)
		underWay := f.snapshots.Target() != 0 || f.pulling.Load() > 0 && !f.isMate(box)
		if underWay && !lying || !puller.TryLock() {
			return
		}
		defer puller.Unlock()
		_, err := f.catchUp(ctx, r)
		if err == nil && lying {
			f.log.Warn("a box withheld ledger entries", "box", parent.Box)
			f.exclude(parent.Box, banTime)
		}
	}
	f.believe(r)
}

func (f *Follower) isMate(box roster.Box) bool {
	m, ok := f.replica.Catalog.Roster().Lookup(box)
	return ok && m.Site == f.net.Self().Site
}

// readmit lets a box that has answered be followed again.
func (f *Follower) readmit(r report) {
	f.mu.Lock()
	defer f.mu.Unlock()
	until, excluded := f.excluded[r.box]
	if time.Now().Before(until) {
		return
	}
	delete(f.excluded, r.box)
	// Only a box that is fresher stands in, so it can't be one that depends on this one.
	if f.parent == f.standIn && r.asOf.After(f.replica.Lease.AsOf()) && !f.replica.Lease.Within(worryAge) {
		f.standIn = r.box
	}
	if excluded || f.standIn == r.box {
		f.rechoose.Raise()
	}
}
