package repair

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// leaveTries is how often a box that has handed a copy on tries to let its own go. If
	// it fails, the surplus is settled like any other, and the move may be undone.
	leaveTries  = 3
	leaveJitter = time.Second
	// migrationFillPercent keeps a popular box from being filled with floor copies by moves.
	migrationFillPercent = 90
	// A drain makes maxDraining copies at once, and has up to maxLeaving waiting for their successors' names to spread.
	maxDraining = 32
	maxLeaving  = 1024
	// drainPoll is how long a drain waits before it tries again the copies that would not move.
	drainPoll = 5 * time.Second
)

// HandOn moves this box's floor copy to another box. The ledger names that box, it makes a copy, and when the name has had
// time to spread this one steps back, counts and lets go. It refuses with no leader, or if the floor is or would be short.
func (rp *Repairer) HandOn(ctx context.Context, rec object.Record, to roster.Box) error {
	recipient, enrolled := rp.cfg.Ledger.Roster().Lookup(to)
	if !enrolled || recipient.Draining {
		return object.Refuse(object.NotNow, "%s can't take floor copies", to)
	}
	m, err := rp.beginMove(ctx, rec, migrationFillPercent, rp.only(recipient))
	if err != nil {
		return err
	}
	return m.finish(ctx)
}

// AskToRove asks the ledger to make this box a version's rover, which it does only in place of a silent one.
// Either way, every box is told who that is. It does not wait, and the request may be lost.
func (rp *Repairer) AskToRove(v object.Version) {
	if rp.cfg.Ledger.HasLeader() && rp.keepsName(v) {
		rp.cfg.Ledger.Sponsor(v, rp.self.Box, rp.cfg.Ledger.Consent(v, rp.self.Box))
	}
}

// MakeWay is HandOn to the box that a repair would choose, whose name is then the newest. It refuses if the floor is short.
func (rp *Repairer) MakeWay(ctx context.Context, rec object.Record) error {
	m, err := rp.beginMove(ctx, rec, migrationFillPercent, rp.standIns)
	if err != nil {
		return err
	}
	return m.finish(ctx)
}

// A choice lists the boxes that a copy may move to, best first.
type choice func(s custody.Situation, staying []roster.Member) []roster.Member

// standIns chooses as a repair would, unless the floor is short.
func (rp *Repairer) standIns(s custody.Situation, staying []roster.Member) []roster.Member {
	if len(staying) < custody.FloorBoxes-1 {
		return nil
	}
	return rp.recruits(s, staying)
}

// only chooses one box, if it would make a floor with those that stay.
func (rp *Repairer) only(recipient roster.Member) choice {
	return func(_ custody.Situation, staying []roster.Member) []roster.Member {
		makesFloor := len(staying) >= custody.FloorBoxes-1 && custody.Whole(append(slices.Clone(staying), recipient))
		if !makesFloor || recipient.Box == rp.self.Box {
			return nil
		}
		return []roster.Member{recipient}
	}
}

// A move is a copy on its way out of this box. It has the version's claim until it ends.
type move struct {
	rp      *Repairer
	h       *holding
	rec     object.Record
	release func()
	// shunned are holders that the move does without, since they let the last one down. countedOn are those that are to stay.
	shunned   []roster.Box
	countedOn []roster.Member
}

// beginMove has one of the recipients named and make a copy, unless the others are a floor already. The caller must then finish it.
func (rp *Repairer) beginMove(ctx context.Context, rec object.Record, fillPercent int, recipients choice) (*move, error) {
	if !rp.cfg.Ledger.HasLeader() {
		return nil, object.Refuse(object.NotNow, "version %d can't move while the ledger has no leader to record it", rec.Version)
	}
	release, err := rp.claim(ctx, rec.Version)
	if err != nil {
		return nil, err
	}
	present, found, _ := rp.lookup(rec.Version) // the caller's record may be old
	var h *holding
	if found {
		rp.mu.Lock()
		h = rp.bindLocked(present)
		rp.mu.Unlock()
	}
	if h == nil {
		release()
		return nil, object.Refuse(object.NotFound, "this box has no floor copy of version %d", rec.Version)
	}
	// Leaving tells the other holders, who will soon see four copies, which of them is the surplus.
	rp.setIntent(rec.Version, custody.Leaving)
	m := &move{rp: rp, h: h, rec: present, release: release}
	if rp.draining.Load() > 0 { // any other move can be done without
		m.shunned = rp.takeBalked(h)
	}
	err = m.findSuccessor(ctx, fillPercent, recipients)
	if err != nil {
		m.end()
		return nil, err
	}
	rp.leavingBytes.Add(h.size)
	return m, nil
}

// findSuccessor returns once the floor can do without this box's copy.
func (m *move) findSuccessor(ctx context.Context, fillPercent int, recipients choice) error {
	rp := m.rp
	s := rp.pollHolders(ctx, m.h).Without(m.shunned)
	plan := custody.Decide(s)
	isSelf := func(holder roster.Member) bool { return holder.Box == rp.self.Box }
	if plan.Staying != nil && !slices.ContainsFunc(plan.Staying, isSelf) {
		rp.mendNames(ctx, m.h, s, plan)
		m.countedOn = plan.Staying
		return nil
	}
	if !slices.Contains(s.Names, rp.self.Box) {
		rp.mendNames(ctx, m.h, s, plan)
		return object.Refuse(object.NotNow, "the ledger has yet to name this box's copy of version %d", m.h.version)
	}
	staying := slices.DeleteFunc(slices.Clone(plan.Vouching), isSelf)
	err := errNoRecruit(m.h)
	var waits patience
	for _, recipient := range m.inOrder(recipients(s, staying)) {
		err = rp.sponsor(ctx, m.h.version, recipient.Box, fillPercent)
		if err != nil {
			continue
		}
		asked := time.Now()
		err = rp.awaitName(ctx, m.h, recipient.Box)
		if err != nil {
			rp.timeAnswer(recipient.Box, asked, 0) // the fault is probably the ledger's, but its consent may have been false
			return err
		}
		began := time.Now()
		err = rp.askToAdopt(ctx, m.h, recipient.Box, plan.Vouching, fillPercent, waits.wait(m.h.size))
		waits.note(began, m.h.size)
		if err == nil {
			m.countedOn = append(staying, recipient)
			return nil
		}
		rp.suggestResigning(m.h, recipient.Box)
	}
	return err
}

// inOrder puts last the recipients that are slow or shunned.
func (m *move) inOrder(recipients []roster.Member) []roster.Member {
	recipients = m.rp.slowLast(recipients, "")
	return moveLast(recipients, func(r roster.Member) bool { return slices.Contains(m.shunned, r.Box) })
}

// spreadAt is when every box will have heard of the names of this box and of those that it counts on.
func (m *move) spreadAt() time.Time {
	m.rp.mu.Lock()
	defer m.rp.mu.Unlock()
	at := m.h.spreading[m.rp.self.Box]
	for _, holder := range m.countedOn {
		if spread := m.h.spreading[holder.Box]; spread.After(at) {
			at = spread
		}
	}
	return at
}

// finish waits for the successors' names to spread, and lets this box's copy go.
func (m *move) finish(ctx context.Context) error {
	rp := m.rp
	defer m.end()
	defer rp.leavingBytes.Add(-m.h.size)
	for try := 1; ; try++ {
		if !sleep.For(ctx, time.Until(m.spreadAt())) {
			return ctx.Err()
		}
		err := object.Refuse(object.NotNow, "the floor of version %d still needs this box's copy", m.h.version)
		plan := custody.Decide(rp.pollHolders(ctx, m.h).Without(m.shunned))
		if plan.Action == custody.LetGo {
			err = rp.letGo(ctx, m.rec, m.h, plan.Staying)
		} else {
			rp.noteBalked(m.h, m.countedOn, func(box roster.Box) bool { return slices.Contains(custody.Boxes(plan.Vouching), box) })
		}
		if plan.Staying != nil {
			m.countedOn = plan.Staying
		}
		if err == nil || try == leaveTries || !sleep.For(ctx, rand.N(leaveJitter)) {
			return err
		}
	}
}

func (m *move) end() {
	m.rp.setIntent(m.h.version, custody.Holds)
	m.rp.reconsider(m.h) // if the copy is still here, the move may have left a surplus
	m.release()
}

// Drain hands on every floor copy, and returns once none is left or ctx ends. Meanwhile the box adopts nothing.
// Mark the box as draining in the ledger too, or publishes will keep choosing it; that alone also starts a drain.
func (rp *Repairer) Drain(ctx context.Context) error {
	rp.draining.Add(1)
	defer rp.draining.Add(-1)
	for {
		err := rp.drainOnce(ctx)
		left := rp.cfg.Floor.Count()
		if left == 0 {
			return nil
		}
		pause := drainPoll
		if err == nil { // what is left came during the pass
			pause = reconcileTick
		}
		if !sleep.For(ctx, pause) {
			return object.Refuse(object.NotNow, "%d floor copies are still here (%v)", left, cmp.Or(err, ctx.Err()))
		}
	}
}

// drainOnce tries to move each copy, and returns the first failure.
func (rp *Repairer) drainOnce(ctx context.Context) error {
	// Two passes at once would spend their places waiting for each other's claims.
	endPass, err := acquireSlot(ctx, rp.drainPass)
	if err != nil {
		return err
	}
	defer endPass()
	var moves errgroup.Group
	moves.SetLimit(maxLeaving)
	copying := make(chan struct{}, maxDraining)
	for _, h := range rp.holdings() {
		leave, err := acquireSlot(ctx, copying)
		if err != nil {
			break
		}
		moves.Go(func() error {
			m, err := rp.beginMove(ctx, h.record(), custody.WholeDiskPercent, rp.recruits)
			leave()
			if err != nil {
				return err
			}
			return m.finish(ctx)
		})
	}
	return moves.Wait()
}

// drainWhenTold drains for as long as the roster says to, so that a drain outlasts a restart and can be called off.
func (rp *Repairer) drainWhenTold(ctx context.Context) {
	told := func() bool {
		self, _ := rp.cfg.Ledger.Roster().Lookup(rp.self.Box)
		return self.Draining
	}
	for ok := true; ok; ok = sleep.OrWake(ctx, idleWait, rp.drainWake) {
		if !told() {
			continue
		}
		drain, stop := context.WithCancel(ctx)
		var draining sync.WaitGroup
		draining.Go(func() {
			// Go on after the last copy, for a publish that chose this box just before it was marked.
			for rp.Drain(drain) == nil && sleep.For(drain, drainPoll) {
			}
		})
		for told() && sleep.OrWake(ctx, idleWait, rp.drainWake) {
		}
		stop()
		draining.Wait()
	}
}
