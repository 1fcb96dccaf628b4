// Package witness lets any box prove to the trusted ones that they have gone back in time.
//
// Voters that are all put back from a backup agree with each other, and would give the same version numbers again. But every
// box holds a signed head of what was committed since. A trusted box keeps each such head that its own ledger does not
// account for, until it does or the box that showed it has another. Voters that have yet to have a leader wait for those entries.
// For any others it is too late: such a head proves a fork, and the leader commits an alarm (see catalog.Fork).
package witness

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// askTime is allowed for an answer, over a connection that may be cold, beside the round trips.
	askTime = time.Second
	// reviewEvery spaces the rounds of questions. Entries that are merely on their way have come by then.
	reviewEvery = time.Second
	// maxWitnesses bounds the heads that are kept, and the boxes that wait to be asked. One honest witness is enough.
	maxWitnesses = 8
)

// A testimony is both question and answer.
type testimony struct {
	Origin uint64     `cbor:"1,keyasint,omitempty"`
	Head   chain.Mark `cbor:"2,keyasint,omitzero"`
	Seal   chain.Seal `cbor:"3,keyasint,omitempty"`
	// Witnesses have proved to the sender that the voters are wrong. Each voter asks them for itself.
	Witnesses []roster.Box `cbor:"4,keyasint,omitempty"`
	// Fresh says that the sender's history has a leader.
	Fresh bool `cbor:"68,keyasint,omitempty"`
}

// An exhibit is a head that this box's ledger does not account for.
type exhibit struct {
	head  chain.Mark
	shown time.Time
	// contradicts means that it is of another history. Otherwise it is beyond this box.
	contradicts bool
	// belied means that a leader has since confirmed that this box has everything, which it had not.
	belied bool
	// hasLeader means that a trusted box showed it, and that its history has a leader.
	hasLeader bool
}

func (e exhibit) provesFork() bool { return e.contradicts || e.belied }

// Evidence is what other boxes have shown. The zero value is none.
type Evidence struct {
	// Beyond is the furthest head that this box has yet to reach, and Holder showed it. There is none once the box
	// has been fresh in this run: a leader had gone on by then, so waiting would undo no fork, and let a thief stop elections.
	Beyond chain.Mark
	Holder roster.Box
	// Rival is a trusted box whose history contradicts this one, and has a leader while this has none, or whose recovery has halted this box.
	// Raft must not mix the two.
	Rival roster.Box
}

// A ForkDetector shows this box's head to others and, on a trusted box, weighs theirs.
type ForkDetector struct {
	// OnProof is told of a head that proves a fork, again and again until the ledger knows of that. Set it before Run.
	OnProof func(ctx context.Context, witness roster.Box, head chain.Mark)

	net     peer.Network
	replica *replica.Replica
	summons chan roster.Box
	// wasFresh is set once the box has been seen to have a lease.
	wasFresh atomic.Bool

	dir     string
	halting sync.Mutex // held while halt and its file change
	halt    atomic.Pointer[Halt]

	mu       sync.Mutex
	exhibits map[roster.Box]exhibit
}

// New makes a Court, and registers its handler.
func New(net peer.Network, r *replica.Replica) *ForkDetector {
	c := &ForkDetector{net: net, replica: r, summons: make(chan roster.Box, maxWitnesses), exhibits: map[roster.Box]exhibit{}}
	wire.Handle(net, peer.KindLedgerHead, func(_ context.Context, from roster.Member, t testimony) (testimony, error) {
		c.hear(from.Box, t)
		if from.Trusted {
			for _, box := range t.Witnesses[:min(len(t.Witnesses), maxWitnesses)] {
				c.Summon(box)
			}
		}
		return c.testify(), nil
	})
	return c
}

func (c *ForkDetector) testify() testimony {
	run := c.replica.SealedHead()
	return testimony{Origin: c.replica.Origin(), Head: run.Head, Seal: run.Seal, Fresh: c.isFresh()}
}

func (c *ForkDetector) isFresh() bool {
	fresh := c.replica.Lease.Within(replica.LeaseTime)
	if fresh {
		c.wasFresh.Store(true)
	}
	return fresh
}

// Summon has heads exchanged with a box soon, if either of the two is trusted. It does not block.
func (c *ForkDetector) Summon(box roster.Box) {
	member, _ := c.replica.Catalog.Roster().Lookup(box)
	if !member.Trusted && !c.net.Self().Trusted {
		return
	}
	select {
	case c.summons <- box:
	default:
	}
}

// Ask exchanges heads with some boxes now, and returns those that showed one.
func (c *ForkDetector) Ask(ctx context.Context, boxes []roster.Box) []roster.Box {
	return c.exchange(ctx, boxes, c.testify())
}

func (c *ForkDetector) exchange(ctx context.Context, boxes []roster.Box, own testimony) (showed []roster.Box) {
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, box := range slices.Compact(slices.Sorted(slices.Values(boxes))) {
		wg.Go(func() {
			member, _ := c.replica.Catalog.Roster().Lookup(box)
			ctx, cancel := context.WithTimeout(ctx, peer.Allow(c.net, member, askTime))
			defer cancel()
			t, err := wire.Ask[testimony](ctx, c.net, box, peer.KindLedgerHead, peer.Urgent, own)
			if err == nil && c.hear(box, t) {
				mu.Lock()
				defer mu.Unlock()
				showed = append(showed, box)
			}
		})
	}
	wg.Wait()
	return showed
}

// hear takes a box's head in place of any that it showed before, and reports whether it is a signed head of this ledger.
func (c *ForkDetector) hear(box roster.Box, t testimony) bool {
	if !c.net.Self().Trusted {
		return false
	}
	genuine := c.replica.Meet(box, t.Origin) == nil && !c.replica.IsProvisional() && c.isGenuine(t.Head, t.Seal)
	member, _ := c.replica.Catalog.Roster().Lookup(box)
	e := exhibit{head: t.Head, shown: time.Now(), hasLeader: t.Fresh && member.Trusted}
	stands := genuine && c.weigh(box, &e)
	c.mu.Lock()
	defer c.mu.Unlock()
	before, known := c.exhibits[box]
	stillUnreached := known && before.head.Position > c.replica.Position() && before.head.Position <= t.Head.Position
	switch {
	case !stands:
		delete(c.exhibits, box)
	case stillUnreached: // it keeps its age
	case known || len(c.exhibits) < maxWitnesses:
		c.exhibits[box] = e
	}
	return genuine
}

// isGenuine reports whether a head is a signed one of this ledger. An origin is only a box's word, but the term is signed.
func (c *ForkDetector) isGenuine(head chain.Mark, seal chain.Seal) bool {
	return !c.replica.Catalog.Summary().Mark.Disowns(head.Term) && c.replica.Signer.Verify(chain.Committed(head), seal)
}

// weigh compares an exhibit with this box's ledger, and reports whether it is still unaccounted for.
func (c *ForkDetector) weigh(box roster.Box, e *exhibit) bool {
	confirmed := c.replica.Lease.Proven()
	summary := c.replica.Catalog.Summary() // after the lease, which it must cover, and before the comparison
	position := summary.Mark.Position
	if object.Epoch(e.head.Position) < object.Epoch(position) || summary.KnowsFork(box, e.head) {
		return false
	}
	e.contradicts = e.contradicts || c.replica.Contradicts(e.head)
	beyond := e.head.Position > position
	e.belied = beyond && (e.belied || confirmed.After(e.shown))
	return e.contradicts || beyond
}

// Evidence is what stands against this box's ledger now. It touches no disk.
func (c *ForkDetector) Evidence() Evidence {
	position := c.replica.Position()
	fresh := c.isFresh()
	found := Evidence{Rival: c.HaltedBy()}
	c.mu.Lock()
	defer c.mu.Unlock()
	for box, e := range c.exhibits {
		// A later epoch is an operator's choice, and supersedes this one whatever its leader has done.
		isAwaited := !c.wasFresh.Load() || object.Epoch(e.head.Position) > object.Epoch(position)
		if e.contradicts && e.hasLeader && !fresh {
			found.Rival = max(found.Rival, box)
		} else if isAwaited && e.head.Position > max(position, found.Beyond.Position) {
			found.Beyond = e.head
			found.Holder = box
		}
	}
	return found
}

// Run asks those who were summoned, and reviews what stands, until ctx ends.
func (c *ForkDetector) Run(ctx context.Context) {
	for {
		c.forgetSpentHalt()
		var boxes []roster.Box
		var due <-chan time.Time
		if c.net.Self().Trusted {
			due = time.After(reviewEvery)
		}
		select {
		case box := <-c.summons:
			boxes = append(boxes, box)
		case <-due:
		case <-ctx.Done():
			return
		}
		for range len(c.summons) {
			boxes = append(boxes, <-c.summons)
		}
		standing, _ := c.review(ctx)
		if len(boxes)+len(standing) == 0 {
			continue
		}
		own := c.testify()
		c.exchange(ctx, append(boxes, standing...), own)
		_, own.Witnesses = c.review(ctx)
		if len(own.Witnesses) > 0 {
			c.exchange(ctx, c.otherVoters(), own)
		}
		sleep.For(ctx, reviewEvery/4)
	}
}

func (c *ForkDetector) otherVoters() []roster.Box {
	voters := c.replica.Catalog.Summary().VoterSet.Voters()
	return slices.DeleteFunc(voters, func(box roster.Box) bool { return box == c.net.Self().Box })
}

// review drops the exhibits that are accounted for, and reports those that prove a fork. It returns the boxes whose exhibits
// stand, and those whose proof has yet to have its alarm. While there are any of those, this box is not fresh.
func (c *ForkDetector) review(ctx context.Context) (standing, damning []roster.Box) {
	c.isFresh() // for wasFresh, which a box with no seat must keep too
	c.mu.Lock()
	exhibits := maps.Clone(c.exhibits)
	c.mu.Unlock()
	for box, was := range exhibits {
		e := was
		stands := c.weigh(box, &e) && !c.replica.Catalog.Revoked(box)
		isSameEpoch := object.Epoch(e.head.Position) == object.Epoch(c.replica.Position())
		if stands && e.provesFork() && isSameEpoch {
			c.OnProof(ctx, box, e.head)
			stands = c.weigh(box, &e)
		}
		c.replace(box, was, e, stands)
		if !stands {
			continue
		}
		standing = append(standing, box)
		if e.provesFork() {
			c.replica.NoteRival(box)
			damning = append(damning, box)
		}
	}
	c.replica.Lease.Withhold(len(damning) > 0)
	return standing, damning
}

// replace records what became of an exhibit, unless its box has shown another meanwhile.
func (c *ForkDetector) replace(box roster.Box, was, now exhibit, stands bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.exhibits[box] != was:
	case stands:
		c.exhibits[box] = now
	default:
		delete(c.exhibits, box)
	}
}
