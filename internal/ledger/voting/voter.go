// Package voting puts the ledger's entries in order, with Raft. Every trusted box runs a
// Voter, which lies idle until the leader gives it one of the five seats: a seat is a box's membership of the Raft
// group, under an ID that is never used again.
//
// Raft assumes that a disk never goes back in time, and a box can't always tell if its own has. So every start is suspect. While there
// is a leader, the box takes its seat back once the others have committed an entry without it (see retake). With no leader it
// needs a note from this boot (see seatNote), or the best log of enough voters (see compare), or an operator's word (see Vouch).
package voting

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/ledger/witness"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// compareEvery is how often a voter that is not yet cleared asks again.
const compareEvery = 300 * time.Millisecond

// barrierGrace is a few far round trips, over connections that are cold.
const barrierGrace = 700 * time.Millisecond

const awaitingAnswers = "the other voters to answer"

// Config is what a Voter needs.
type Config struct {
	Dir          string
	Net          peer.Network
	Replica      *replica.Replica
	Seeds        []roster.Member
	ForkDetector *witness.ForkDetector
	// Recovered says that this is the very start that follows a forced recovery, which vouches for the disk.
	Recovered bool
	// NoteDir is a folder in memory, which outlasts the process and not the boot. With none, every restart is taken for a reboot.
	NoteDir string
	// Barrier has a new entry committed, one that did not exist before the call, and returns once the replica has it.
	// The argument at retake needs an entry that was committed in its own term, as every Receipt's is.
	Barrier func(context.Context) error
	// OnRaftMessage is told of a box that sends Raft's messages while this one is out of its seat. It must not block.
	OnRaftMessage func(roster.Box)
	// Wall reads the box's wall clock.
	Wall func() time.Time
	// Lateness, if set, is how long messages have lately waited for this box's processor or its links.
	Lateness func() time.Duration
	Log      *slog.Logger
}

// A Voter is one box's part in ordering the ledger.
type Voter struct {
	Config
	opened  time.Time
	node    atomic.Pointer[node] // nil unless it is taking part in Raft
	barrier barrier              // only Run touches it
	// isNoted says that the seat has all that it ever answered by: its file matched its note at the start, or it
	// stopped for an error of the disk, and is still in memory. Only Run touches it.
	isNoted bool
	vouched atomic.Bool // until it next sits
	// vouchedAmid is how many tokens were known to be revoked when an operator last vouched, if one has.
	vouchedAmid atomic.Pointer[int]
	leavers     leavers
	isStopping  atomic.Bool
	leads       atomic.Uint64
	uploads     atomic.Int64
	sighted     atomic.Pointer[sighting]
	sync        func(*seatDisk) error // a test's may hang

	mu         sync.Mutex // guards changes. Only Run makes them
	disk       *seatDisk  // nil if it has no seat
	nextID     uint64
	waitingFor string
	diskIsOld  bool // it started with less than it once had, and has not sat since
}

// Open makes a Voter, and registers its handlers.
func Open(c Config) (*Voter, error) {
	if c.Lateness == nil {
		c.Lateness = func() time.Duration { return 0 }
	}
	v := &Voter{Config: c, opened: time.Now(), nextID: newSeatID(), sync: (*seatDisk).sync}
	if err := v.openDisk(); err != nil {
		return nil, err
	}
	v.isNoted = v.disk != nil && !v.diskIsOld && v.disk.matchesNote(c.NoteDir)
	if v.isNoted {
		v.disk.noteDir = c.NoteDir
	}
	v.vouched.Store(c.Recovered)
	wire.Handle(c.Net, peer.KindLedgerLend, v.lend)
	wire.Handle(c.Net, peer.KindLedgerRehearse, v.rehearse)
	// A goroutine for each message would wait its turn behind every poll and handshake that is ready to run.
	c.Net.HandleInline(peer.KindRaft, func(from roster.Member, m peer.Message) {
		if n := v.node.Load(); n != nil && from.Trusted {
			n.receive(from.Box, m.Body)
		} else if from.Trusted {
			c.OnRaftMessage(from.Box)
		}
	})
	wire.Handle(c.Net, peer.KindLedgerStanding, func(_ context.Context, from roster.Member, _ struct{}) (voterStatus, error) {
		if !from.Trusted || !c.Net.Self().Trusted {
			return voterStatus{}, object.Refuse(object.Forbidden, "only trusted boxes vote")
		}
		return v.voterStatus(), nil
	})
	return v, nil
}

// newSeatID avoids zero and the few highest numbers, which Raft keeps for itself.
func newSeatID() uint64 { return 1 + rand.Uint64N(1<<62) }

// Role reports whether the box hears from a Raft leader, and whether it is the leader.
func (v *Voter) Role() (led, leading bool) {
	n := v.node.Load()
	if n == nil || n.isStalled() {
		return false, false
	}
	leader := n.leader.Load()
	return leader != 0, leader == n.disk.id
}

// NoteUpload says that this box is taking an upload, so that others are given seats before it.
func (v *Voter) NoteUpload() { v.uploads.Add(1) }

// Leads counts the times that this box has been elected since it started.
func (v *Voter) Leads() uint64 { return v.leads.Load() }

// WaitingFor says, for an operator, why a box that has a seat is not voting. It is empty otherwise.
func (v *Voter) WaitingFor() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	if n := v.node.Load(); n != nil && n.isStalled() {
		return "its disk to answer"
	} else if n != nil && n.leader.Load() == 0 {
		return awaitedHead(v.ForkDetector.Evidence(), n.disk.end())
	}
	// The catalogue may list the box before Run has noticed, and the box must not pass for seated meanwhile.
	if _, listed := v.Replica.Catalog.Summary().VoterSet.SeatOf(v.Net.Self().Box); listed && v.node.Load() == nil {
		return cmp.Or(v.waitingFor, awaitingAnswers)
	}
	return v.waitingFor
}

func (v *Voter) voterStatus() voterStatus {
	v.mu.Lock()
	defer v.mu.Unlock()
	mark := v.Replica.Catalog.Summary().Mark
	s := voterStatus{NextID: v.nextID, Position: mark.Position, End: endOf(mark)}
	s.Led, _ = v.Role()
	s.Old = v.diskIsOld
	s.Short = v.diskIsOld && mark.Position < v.Replica.Reached()
	s.Sighted = v.sighted.Load()
	s.Uploads = v.uploads.Load()
	s.Fresh = v.Replica.Lease.Within(replica.LeaseTime)
	if n := v.node.Load(); n != nil {
		s.Syncs = n.saving.takes() + n.applying.takes()
	}
	s.Clocks = reading{UptimeMs: time.Since(v.opened).Milliseconds(), UnixMs: v.Wall().UnixMilli()}
	if v.disk != nil {
		s.Seat = v.disk.id
		s.Term = v.disk.state().Term
		if end := v.disk.end(); s.End.behind(end) {
			s.End = end
		}
	}
	return s
}

// Run takes and gives up seats until ctx ends.
func (v *Voter) Run(ctx context.Context) {
	defer v.barrier.drop()
	for ctx.Err() == nil && v.Net.Self().Trusted {
		reorganised := v.Replica.Reorganised.Next()
		var again <-chan time.Time
		if err := v.attend(ctx); err != nil && ctx.Err() == nil {
			if !errors.Is(err, errUnseated) {
				v.Log.Error("stopped voting", "err", err)
			}
			v.barrier.drop() // or one that has been passed would bring it straight back to the same error
			again = time.After(askTime)
		} else if v.disk != nil || v.WaitingFor() != "" {
			again = time.After(compareEvery)
		}
		select {
		case <-reorganised:
		case <-again:
		case <-v.barrier.passing():
		case <-ctx.Done():
		}
	}
}

// Close closes the seat's file.
func (v *Voter) Close() {
	if v.disk != nil {
		v.disk.close()
	}
}

// attend does what the voter set calls for. If that is to vote, it returns when the seat is lost.
func (v *Voter) attend(ctx context.Context) error {
	summary := v.Replica.Catalog.Summary()
	if _, offered := summary.VoterSet.Seat(v.nextID); offered {
		// Everything in an old seat's log that mattered was committed before this one was offered.
		return v.sitAfresh(ctx, v.nextID, summary)
	}
	if v.disk != nil && v.unseated(v.disk) {
		if err := v.retire(); err != nil {
			return err
		}
	}
	seat, listed := summary.VoterSet.SeatOf(v.Net.Self().Box)
	if v.disk == nil && !listed {
		v.barrier.drop()
		v.wait("")
		return nil
	}
	if rival := v.ForkDetector.Evidence().Rival; rival != "" {
		v.barrier.drop()
		v.wait(awaitingRival(rival))
		return nil
	}
	v.wait(cmp.Or(v.WaitingFor(), awaitingAnswers))
	passed := v.barrier.raise(ctx, v.Barrier)
	if v.isNoted && uint64(summary.Mark.Position) >= v.disk.base().Index {
		return v.carryOn(ctx, passed)
	}
	asking, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(passed, stop)() // a voter that is down would hold up the comparison for a second
	c, waitingFor := v.seekRejoinTerms(asking)
	if passed.Err() != nil {
		return v.retake(ctx)
	}
	if waitingFor == "" && v.disk == nil && !c.mayStartBlank {
		waitingFor = awaitingSeat
	}
	if waitingFor != "" {
		v.wait(waitingFor)
		return nil
	}
	disk := v.disk
	if disk == nil {
		disk = blankSeat(v.Dir, seat.ID)
	}
	if err := v.resume(disk, c); err != nil {
		return err
	}
	return v.sit(ctx, disk)
}

// carryOn puts a seat that matches its note back to work, as if it had only been paused. Others who can commit without it
// are given a moment to do so, since that rests on nothing of this machine's, and the box may have run on another meanwhile.
func (v *Voter) carryOn(ctx, passed context.Context) error {
	if len(v.Replica.Catalog.Summary().VoterSet.Voters()) >= MinVoters && !sleep.For(passed, barrierGrace) {
		return v.retake(ctx)
	}
	if err := v.rebase(v.disk, v.disk.state()); err != nil {
		return err
	}
	return v.sit(ctx, v.disk)
}

// sitAfresh takes a seat with nothing in its log but a catalogue.
func (v *Voter) sitAfresh(ctx context.Context, id uint64, summary catalog.Summary) error {
	disk, err := createSeat(v.Dir, id, summary)
	if err != nil {
		return err
	}
	return v.sit(ctx, disk)
}

func (v *Voter) wait(what string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if what != "" && what != v.waitingFor {
		v.Log.Info("not voting yet", "waiting_for", what)
	}
	v.waitingFor = what
}

// unseated reports whether the ledger says that a seat is no more.
func (v *Voter) unseated(d *seatDisk) bool {
	summary := v.Replica.Catalog.Summary()
	_, seated := summary.VoterSet.Seat(d.id)
	return !seated && uint64(summary.Mark.Position) >= d.base().Index
}

func (v *Voter) retire() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	disk := v.disk
	v.disk = nil
	v.isNoted = false
	return errors.Join(disk.forgetNote(v.NoteDir), disk.remove())
}

// sit takes part in Raft until the seat is lost, or gives way to the first three, or ctx ends.
func (v *Voter) sit(ctx context.Context, disk *seatDisk) error {
	sitting, rise := context.WithCancel(ctx)
	var founders []catalog.Seat
	var beside sync.WaitGroup
	beside.Go(func() { v.standFirst(sitting) })
	beside.Go(func() {
		founders = v.awaitFounders(sitting)
		rise()
	})
	err := v.runRaft(sitting, disk)
	rise()
	beside.Wait()
	if founders != nil {
		return v.form(founders)
	}
	if _, isOfTheDisk := errors.AsType[syscall.Errno](err); isOfTheDisk {
		v.isNoted = true
	}
	return err
}

func (v *Voter) runRaft(ctx context.Context, disk *seatDisk) error {
	v.Log.Info("taking a seat among the voters", "seat", disk.id)
	v.barrier.drop() // it says nothing of what this box does from now on
	overdue := v.isNoted
	if err := v.adopt(disk); err != nil {
		return err
	}
	defer v.node.Store(nil)
	for ; ; overdue = true {
		n, err := newNode(v, disk)
		v.mu.Lock()
		v.waitingFor = ""
		v.node.Store(n)
		v.mu.Unlock()
		if err != nil {
			return err
		}
		if overdue {
			// It has waited for a leader already, and its first try may only teach it the others' terms.
			_ = n.raft.Campaign()
		}
		if err := n.run(ctx); !errors.Is(err, errOutdated) {
			return err
		}
		// The process has not stopped, so the disk is not suspect, and Raft simply starts again from it.
		if err := v.rebase(disk, disk.state()); err != nil {
			return err
		}
	}
}

// adopt makes a seat that may vote this box's own. Whatever cleared it is spent.
func (v *Voter) adopt(disk *seatDisk) error {
	v.isNoted = false
	v.vouched.Store(false)
	v.forgetOldDisk()
	v.Replica.ReserveRoom()
	v.mu.Lock()
	defer v.mu.Unlock()
	var err error
	if v.disk != disk {
		if v.disk != nil {
			err = v.disk.forgetNote(v.NoteDir)
		}
		v.Close()
		v.disk = disk
		v.nextID = newSeatID()
	}
	disk.noteDir = v.NoteDir
	disk.spare = v.Replica.Spare()
	return errors.Join(err, disk.note())
}

func trusted(members []roster.Member) []roster.Member {
	var found []roster.Member
	for _, m := range members {
		if m.Trusted {
			found = append(found, m)
		}
	}
	return found
}
