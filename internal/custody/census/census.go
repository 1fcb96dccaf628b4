// Package census asks boxes which floor copies they have now.
//
// A record shows that its bytes were saved once. Whoever is about to acknowledge something new
// by pointing to them, as a deploy does for an unchanged file, must know that they still are.
package census

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// roundTimeout ends the wait for a box that answers pings, but whose disk or ledger has stalled.
	roundTimeout = 5 * time.Second
	// versionsPerQuestion keeps a question to some milliseconds of a holder's time, if it only looks at each file.
	versionsPerQuestion = 2000
	// fewVersions are looked at in a millisecond or two, so such a question waits for no other.
	fewVersions = 64
	// maxCalls bounds what one census has in flight.
	maxCalls = 256

	// hashTime is how long a holder spends reading copies again for one question, oldest first. hashRoundTimeout leaves it time to finish the last.
	hashTime         = 5 * time.Second
	hashRoundTimeout = 12 * time.Second
	// fileBytes could be read in the time that it takes to find a file.
	fileBytes = 64 << 10
	// A thorough census has rounds until all is read. Each leaves time to finish the largest copy at about 1 MB/s, and all together to read terabytes.
	thoroughRoundTimeout = hashTime + 5*time.Minute
	thoroughTimeout      = 12 * time.Hour
	// Of the copies that it then has no time for, it vouches only for those that it hashed on receiving them, at most recentlyHashed ago.
	// It is asked again about the rest.
	recentlyHashed = 24 * time.Hour
	// hashThem is no version. At the head of a question it asks for that reading.
	// A second one asks the holder to vouch for nothing that it has not read.
	hashThem object.Version = 0
)

// Ledger is what a Census needs of *ledger.Ledger.
type Ledger interface {
	Roster() *roster.Roster
	Lookup(object.Version) (object.Record, bool)
	Await(context.Context, object.Version) error
	Age(object.Record) time.Duration
}

// Config is what a Census is made of.
type Config struct {
	Net    peer.Network
	Ledger Ledger
	Floor  *store.Floor
}

// A Census counts copies for its own box, and answers for that box's floor. It implements api.Census.
type Census struct {
	cfg Config
	// lookTurn has an element while a question that needs no reading is answered. A large deploy asks dozens at once, which would take every core from readers.
	lookTurn chan struct{}
}

// New makes a Census. Call it before the network runs.
func New(cfg Config) *Census {
	c := &Census{cfg: cfg, lookTurn: make(chan struct{}, 1)}
	wire.Handle(cfg.Net, peer.KindCensus, c.answer)
	wire.Handle(cfg.Net, peer.KindCensusByRecord, c.answerByRecord)
	return c
}

// BelowFloor returns those of the versions for which three boxes in two sites did not vouch, having read their copies again.
func (c *Census) BelowFloor(ctx context.Context, versions []object.Version) map[object.Version]bool {
	var bytes int64
	for _, v := range versions {
		rec, _ := c.cfg.Ledger.Lookup(v)
		bytes += rec.Size + fileBytes
	}
	return c.short(ctx, versions, &count{enough: custody.Whole, head: []object.Version{hashThem}, timeout: hashRoundTimeout + custody.ReadTime(bytes)})
}

// BelowFloorOfMany is BelowFloor for a part of a release that holders could not read again in hashTime. So they
// begin as they would go on: with only a look at each copy that they have lately hashed on receiving it.
func (c *Census) BelowFloorOfMany(ctx context.Context, versions []object.Version) map[object.Version]bool {
	var recent, unvouched []object.Version
	for _, v := range versions {
		if rec, _ := c.cfg.Ledger.Lookup(v); c.cfg.Ledger.Age(rec) < recentlyHashed {
			recent = append(recent, v)
		} else {
			unvouched = append(unvouched, v)
		}
	}
	short := c.short(ctx, recent, &count{enough: custody.Whole, timeout: roundTimeout})
	return c.BelowFloor(ctx, slices.AppendSeq(unvouched, maps.Keys(short)))
}

// Unreachable returns those of the versions for which no box vouched. Holders only look at their files, since it is asked often.
func (c *Census) Unreachable(ctx context.Context, versions []object.Version) map[object.Version]bool {
	return c.short(ctx, versions, &count{enough: anyHolder, timeout: roundTimeout})
}

// ReadElsewhere gives, for each of the versions for which one did, a box that has read its copy again and vouched for it.
// One box is not asked. It takes as long as that reading does.
func (c *Census) ReadElsewhere(ctx context.Context, box roster.Box, versions []object.Version) map[object.Version]roster.Box {
	n := &count{enough: anyHolder, head: []object.Version{hashThem, hashThem}, except: box, timeout: thoroughTimeout}
	c.short(ctx, versions, n)
	return n.completedBy
}

func anyHolder(holders []roster.Member) bool { return len(holders) > 0 }

// isThorough reports whether a question, or its head, takes no copy on trust.
func isThorough(question []object.Version) bool { return len(question) > 1 && question[1] == hashThem }

// A count is one census in progress.
type count struct {
	enough  func([]roster.Member) bool
	head    []object.Version // begins each question
	except  roster.Box
	timeout time.Duration

	mu sync.Mutex
	// short has the versions that lack enough holders so far, with those that they have.
	short map[object.Version][]roster.Member
	// completedBy has each of the others, with the last holder that it needed.
	completedBy map[object.Version]roster.Box
}

// unvouched lists those of the versions that are still short, and for which a holder has not vouched.
func (n *count) unvouched(holder roster.Member, versions []object.Version) []object.Version {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(versions), func(v object.Version) bool {
		holders, wanted := n.short[v]
		return !wanted || slices.ContainsFunc(holders, func(m roster.Member) bool { return m.Box == holder.Box })
	})
}

// note takes a box's word for some versions, and reports whether the census is complete.
func (n *count) note(holder roster.Member, versions []object.Version) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, v := range versions {
		holders, wanted := n.short[v]
		if !wanted {
			continue
		}
		n.short[v] = append(holders, holder)
		if n.enough(n.short[v]) {
			delete(n.short, v)
			n.completedBy[v] = holder.Box
		}
	}
	return len(n.short) == 0
}

// short asks the boxes that the ledger names. A copy that is only announced has nothing but its own box's word.
func (c *Census) short(ctx context.Context, versions []object.Version, n *count) map[object.Version]bool {
	n.short = map[object.Version][]roster.Member{}
	n.completedBy = map[object.Version]roster.Box{}
	for _, v := range versions {
		n.short[v] = nil
	}
	c.ask(ctx, n, c.questions(slices.Sorted(maps.Keys(n.short))))
	short := map[object.Version]bool{}
	for v := range n.short {
		short[v] = true
	}
	return short
}

// questions lists, for each box, those of the versions that it is named for.
func (c *Census) questions(versions []object.Version) map[roster.Box][]object.Version {
	questions := map[roster.Box][]object.Version{}
	for _, v := range versions {
		rec, _ := c.cfg.Ledger.Lookup(v)
		for _, box := range rec.Holders {
			questions[box] = append(questions[box], v)
		}
	}
	return questions
}

// ask puts the questions. It stops waiting for a slow box once the others' answers are enough.
func (c *Census) ask(ctx context.Context, n *count, questions map[roster.Box][]object.Version) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Now()
	var calls errgroup.Group
	calls.SetLimit(maxCalls)
	members := c.cfg.Ledger.Roster()
	for box, versions := range questions {
		holder, enrolled := members.Lookup(box)
		if !enrolled || box == n.except {
			continue
		}
		for page := range slices.Chunk(versions, versionsPerQuestion-len(n.head)) {
			calls.Go(func() error {
				ctx, stop := context.WithDeadline(ctx, began.Add(peer.Allow(c.cfg.Net, holder, n.timeout)))
				defer stop()
				if c.askHolder(ctx, n, holder, page) {
					cancel()
				}
				return nil
			})
		}
	}
	_ = calls.Wait() // none fails
}

// askHolder reports whether a holder's answers have completed the census. It asks again about what there was no time
// to read, as long as each answer vouches for something. To take that for missing would have sound files uploaded again.
func (c *Census) askHolder(ctx context.Context, n *count, holder roster.Member, versions []object.Version) (complete bool) {
	for len(versions) > 0 {
		asked := time.Now()
		held := c.heldBy(ctx, holder.Box, slices.Concat(n.head, versions))
		held = slices.DeleteFunc(held, func(v object.Version) bool { return v == hashThem }) // or a liar could be asked for ever
		complete = n.note(holder, held)
		hadTimeForAll := len(n.head) == 0 || time.Since(asked) < hashTime*9/10 // its clock may run a little faster
		if hadTimeForAll || len(held) == 0 {
			break
		}
		versions = n.unvouched(holder, versions)
	}
	return complete
}

// heldBy returns those of the versions for which a box vouches. Silence vouches for none, and nor does an answer that wasn't asked for.
func (c *Census) heldBy(ctx context.Context, box roster.Box, versions []object.Version) (held []object.Version) {
	ctx, cancel := context.WithTimeout(ctx, thoroughRoundTimeout)
	defer cancel()
	ctx, stop := peer.WhileAlive(ctx, c.cfg.Net, box)
	defer stop()
	asked := time.Now()
	has, err := wire.Ask[[]bool](ctx, c.cfg.Net, box, peer.KindCensus, peer.Urgent, versions)
	isForFloor := versions[0] == hashThem && !isThorough(versions)
	hasWaitedForEntries := err != nil && ctx.Err() == nil && time.Since(asked) >= roundTimeout
	if isForFloor && hasWaitedForEntries {
		has, err = c.askByRecord(ctx, box, versions)
	}
	if err != nil || len(has) != len(versions) {
		return nil
	}
	for i, v := range versions {
		if has[i] {
			held = append(held, v)
		}
	}
	return held
}

// askByRecord is for a holder that may be too far behind to know the numbers. It took the uploads all the same.
func (c *Census) askByRecord(ctx context.Context, box roster.Box, versions []object.Version) ([]bool, error) {
	records := make([]object.Record, len(versions))
	for i, v := range versions {
		records[i], _ = c.cfg.Ledger.Lookup(v) // one that has been erased is zero, as hashThem is
	}
	return wire.Ask[[]bool](ctx, c.cfg.Net, box, peer.KindCensusByRecord, peer.Urgent, records)
}

func checkQuestion(from roster.Member, versions int) error {
	if !from.Trusted {
		return object.Refuse(object.Forbidden, "census from %s: only trusted boxes take one", from.Box)
	}
	if versions == 0 || versions > versionsPerQuestion {
		return object.Refuse(object.Malformed, "census from %s: a question lists 1 to %d versions", from.Box, versionsPerQuestion)
	}
	return nil
}

// answer says for each version whether this box has a floor copy.
func (c *Census) answer(ctx context.Context, from roster.Member, versions []object.Version) ([]bool, error) {
	if err := checkQuestion(from, len(versions)); err != nil {
		return nil, err
	}
	hashUntil := time.Now().Add(hashTime)
	waiting, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	newest := slices.Max(versions)
	err := c.cfg.Ledger.Await(waiting, newest)
	if err != nil {
		return nil, fmt.Errorf("census from %s: wait for version %d: %w", from.Box, newest, err)
	}
	if versions[0] != hashThem && len(versions) > fewVersions {
		select {
		case c.lookTurn <- struct{}{}:
			defer func() { <-c.lookTurn }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	has := make([]bool, len(versions))
	for i, v := range versions {
		rec, kept := c.cfg.Ledger.Lookup(v)
		switch {
		case !kept:
		case versions[0] != hashThem:
			has[i] = c.holds(rec)
		default:
			has[i] = c.reads(ctx, rec, hashUntil, isThorough(versions))
		}
	}
	return has, nil
}

// answerByRecord is answer for BelowFloor, by a trusted box's records in place of this box's own.
func (c *Census) answerByRecord(ctx context.Context, from roster.Member, records []object.Record) ([]bool, error) {
	if err := checkQuestion(from, len(records)); err != nil {
		return nil, err
	}
	hashUntil := time.Now().Add(hashTime)
	has := make([]bool, len(records))
	for i, rec := range records {
		has[i] = rec.Version != 0 && c.reads(ctx, rec, hashUntil, false)
	}
	return has, nil
}

// reads reports whether a copy is intact. Once the time is up it takes a recent one on trust, unless it is to be thorough.
func (c *Census) reads(ctx context.Context, rec object.Record, until time.Time, isThorough bool) bool {
	if time.Now().Before(until) && ctx.Err() == nil {
		return c.cfg.Floor.Verify(rec) == nil
	}
	return !isThorough && c.cfg.Ledger.Age(rec) < recentlyHashed && c.holds(rec)
}

// holds looks at the file itself, since the store may have yet to notice that it was changed or removed.
func (c *Census) holds(rec object.Record) bool {
	if c.cfg.Floor.Touched(rec) {
		return c.cfg.Floor.Verify(rec) == nil
	}
	return c.cfg.Floor.Has(rec)
}
