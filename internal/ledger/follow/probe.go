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
	// overdueAge is how old a confirmation gets before the prober looks elsewhere. A lease renewal is then overdue even five far hops from the leader.
	overdueAge = replica.RenewEvery * 7 / 4
	// nearSites is how many sites a box compares notes with. A box keeps a connection open to each.
	nearSites = 16
	// A box that is lost asks each of its last resorts once, searchWidth in a round, to find its side of a cut in seconds.
	// From then on it asks watchWidth in a round, and none that is a suspect.
	searchWidth = 6
	watchWidth  = 2
	// maxWatched is more than the trusted boxes of a network that has as few as it should.
	maxWatched = 16
	// randomDraws is how many boxes a lost box draws in a round, to find one that is no suspect.
	// So many find a side that has a twelfth of the boxes in every other round.
	randomDraws = 8
)

// A prober asks other boxes how far they have got, whenever the parent may be behind, dead or lying.
// While the parent is fresh and the first choice, it does no more than renew the subscriptions to the backup parents.
//
// Only a box whose own link in the tree is broken dials anyone. Whoever can reach its parent can
// reach what its parent can, so the rest use connections that are open anyway, in case the parent lies.
type prober struct {
	*Follower
	visits sync.WaitGroup // each ends within its timeouts, and rounds are spaced, so they are few
	// One visit pulls at a time, or the same entries would come several times over. But a site-mate's
	// are nearly free, and must not wait for a pull that is stuck on a link that has just healed.
	farPuller, matePuller sync.Mutex

	subscriptions map[backupParent]time.Time // when each is next due
	// neighbourAsked is held while a box of a near site has yet to answer. Behind a cut none does, and they are asked that much less.
	neighbourAsked sync.Mutex
	// lastResorts is nil unless the box is lost. asked counts the turns that they have had.
	lastResorts []roster.Box
	asked       int
}

func (f *Follower) probePeers(ctx context.Context) {
	p := &prober{Follower: f, subscriptions: map[backupParent]time.Time{}}
	defer p.visits.Wait()
	woke := f.replica.Lease.Woke.Next()
	for hurried := false; ctx.Err() == nil; {
		began := time.Now()
		p.round(ctx, hurried)
		stopWatching := p.watchForHeal(ctx)
		select {
		case <-f.hurry:
			hurried = true
		case <-woke:
			woke = f.replica.Lease.Woke.Next()
			hurried = true
		case <-time.After(p.untilNextRound()):
			hurried = false
		case <-ctx.Done():
		}
		stopWatching()
		sleep.For(ctx, probeGap-time.Since(began))
	}
}

func (p *prober) untilNextRound() time.Duration {
	if untilOverdue := p.patience() - time.Since(p.replica.Lease.AsOf()); untilOverdue > 0 {
		return untilOverdue
	}
	if p.replica.Lease.Silence() < replica.RenewEvery {
		return probeGap // just woken: the last round may have gone down connections that were closed meanwhile
	}
	return replica.RenewEvery
}

// round visits the boxes that are worth asking now. It does not wait for their answers.
func (p *prober) round(ctx context.Context, hurried bool) {
	overdue := !p.replica.Lease.Within(p.patience())
	if _, leading := p.voting(); leading && !overdue {
		return
	}
	at := p.place()
	targets := slices.DeleteFunc(at.better, p.isSuspect) // which the network probes by itself
	if len(targets) > 2 {
		targets = []roster.Box{targets[0], anyOf(targets[1:])}
	}
	// Once the lease has run out, a parent that still answers is behind the same cut, and will be the first to see it heal.
	if hurried || overdue && !p.leaseHasRunOut() {
		targets = append(targets, at.parent)
		targets = append(targets, p.cheapToAsk()...)
	}
	if overdue && (at.broken || !p.isMate(at.parent)) { // a site-mate may have found a way out first
		targets = append(targets, p.anyOpenIn(p.net.Self().Site))
	}
	if p.lacksDate() {
		targets = append(targets, p.anyTrustedMate())
		p.visits.Go(func() { p.fetchDate(ctx) })
	}
	targets = append(targets, p.nextLastResorts(at)...)
	if p.lastResorts != nil {
		targets = append(targets, p.anyUnsuspectedBox())
	}
	slices.Sort(targets)
	for _, box := range slices.Compact(targets) {
		if box != "" {
			p.visits.Go(func() { p.visit(ctx, box, func() {}) })
		}
	}

	if overdue || hurried {
		p.visitNeighbour(ctx)
	}
	if !overdue {
		for _, backup := range p.backupParentsDue(p.subscriptions) {
			p.visits.Go(func() { p.subscribe(ctx, backup) })
		}
	}
}

// A treePlace is where a box is in the tree.
type treePlace struct {
	parent roster.Box
	// better are the boxes that have failed it, and would be followed if they answered.
	better []roster.Box
	// broken means that it has lost its first choice, and has no site-mate to look for another way.
	broken         bool
	upstreamIsSlow bool
}

func (f *Follower) place() treePlace {
	f.mu.Lock()
	defer f.mu.Unlock()
	at := treePlace{parent: f.parent, upstreamIsSlow: f.upstreamIsSlow}
	for _, box := range f.upstream {
		if box == f.parent {
			break
		}
		if _, excluded := f.excluded[box]; excluded {
			at.better = append(at.better, box)
		}
	}
	firstChoice := len(f.upstream) > 0 && f.parent == f.upstream[0]
	earlierMate := f.isMate(f.parent) && f.parent != f.standIn
	// With no roster, its first choice is only a seed.
	at.broken = !firstChoice && !earlierMate || f.replica.Position() == 0
	return at
}

func (p *prober) leaseHasRunOut() bool { return p.replica.Lease.Silence() >= replica.LeaseTime }

func (p *prober) isSuspect(box roster.Box) bool { return p.net.Link(box).Suspect }

// isOpen reports whether asking a box would cost one round trip, and no dial.
func (p *prober) isOpen(box roster.Box) bool {
	link := p.net.Link(box)
	return link.Warm && !link.Suspect && box != p.net.Self().Box
}

// cheapToAsk lists the boxes upstream that can be asked for no more than a message.
func (p *prober) cheapToAsk() []roster.Box {
	boxes := p.backupParents()
	if p.replica.Lease.Awake() > overdueAge { // until then they may have yet to be dialled
		boxes = slices.DeleteFunc(boxes, func(box roster.Box) bool { return !p.isOpen(box) })
	}
	if leader := p.replica.Catalog.Summary().VoterSet.Leader; p.isOpen(leader) {
		boxes = append(boxes, leader)
	}
	return boxes
}

// anyOpenIn picks a box of a site to which a connection is open, if there is one.
func (p *prober) anyOpenIn(site roster.Site) roster.Box {
	members := p.replica.Catalog.Roster().In(site)
	first := rand.N(max(1, len(members)))
	for i := range members {
		if box := members[(first+i)%len(members)].Box; p.isOpen(box) {
			return box
		}
	}
	return ""
}

// visitNeighbour visits a box of a near site, over a connection that is open anyway, unless the last has yet to answer.
func (p *prober) visitNeighbour(ctx context.Context) {
	if !p.neighbourAsked.TryLock() {
		return
	}
	near := p.net.Neighbours()
	for _, i := range rand.Perm(min(len(near), nearSites)) {
		if box := p.anyOpenIn(near[i].Site); box != "" {
			p.visits.Go(func() { p.visit(ctx, box, p.neighbourAsked.Unlock) })
			return
		}
	}
	p.neighbourAsked.Unlock()
}

// nextLastResorts is whom to ask in this round, if the box is lost: its link in the tree is broken, and it has found nothing fresh.
func (p *prober) nextLastResorts(at treePlace) []roster.Box {
	if !at.broken || at.upstreamIsSlow || p.replica.Lease.Silence() < overdueAge {
		p.lastResorts = nil
		return nil
	}
	if p.lastResorts == nil {
		p.lastResorts = p.topology().LastResorts()
		p.asked = 0
	}
	if p.asked < len(p.lastResorts) {
		unasked := p.lastResorts[p.asked:min(len(p.lastResorts), p.asked+searchWidth)]
		p.asked += len(unasked)
		return unasked
	}
	var boxes []roster.Box
	for looked := 0; looked < min(len(p.lastResorts), maxWatched) && len(boxes) < watchWidth; looked++ {
		box := p.lastResorts[p.asked%len(p.lastResorts)]
		p.asked++
		if !p.isSuspect(box) {
			boxes = append(boxes, box)
		}
	}
	return boxes
}

// anyUnsuspectedBox picks a box from anywhere that is no suspect. Behind a cut the network suspects every silent site, so
// this finds the far sites that are on the same side, which may have entries or announcements and no trusted box.
func (p *prober) anyUnsuspectedBox() roster.Box {
	members := p.replica.Catalog.Roster().Members()
	for range randomDraws {
		if box := anyOf(members).Box; box != "" && box != p.net.Self().Box && !p.isSuspect(box) {
			return box
		}
	}
	return ""
}

// watchForHeal hurries a lost box's next round, as soon as a suspect that it needs is heard from.
func (p *prober) watchForHeal(ctx context.Context) (stop func()) {
	if p.lastResorts == nil {
		return func() {}
	}
	needed := slices.Concat(p.place().better, p.lastResorts[:min(len(p.lastResorts), maxWatched)])
	suspects := slices.DeleteFunc(needed, func(box roster.Box) bool { return !p.isSuspect(box) })
	ctx, stop = context.WithCancel(ctx)
	p.visits.Go(func() {
		if len(suspects) > 0 && p.net.Await(ctx, suspects...) == nil {
			p.Hurry()
		}
	})
	return stop
}

func anyOf[T any](options []T) (pick T) {
	if len(options) > 0 {
		pick = options[rand.N(len(options))]
	}
	return pick
}
