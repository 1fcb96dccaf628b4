package voting

import (
	"bytes"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

var amnesias = flag.Uint64("amnesias", 100, "how many seeds of lost disks to play against Raft itself")

// The rule of retake, played against Raft itself with no clock. Any message may come after any delay, even one from a
// run that has ended. Deposed leaders never notice, seats change meanwhile, and every restart loses the whole disk.
func TestABarrierMakesForgettingHarmless(t *testing.T) {
	var retaken, committed int
	for seed := range *amnesias {
		a := newArena(seed, true)
		if err := a.play(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		retaken += a.retaken
		committed += len(a.log)
	}
	t.Logf("%d seats retaken, %d entries committed", retaken, committed)
	if retaken < int(*amnesias) {
		t.Error("that is too few to show anything")
	}
}

// Having all that is committed is not enough: a vote or an acknowledgement may yet count.
func TestCatchingUpWithoutABarrierIsNotEnough(t *testing.T) {
	for _, harm := range []string{"two leaders", "two entries"} {
		for seed := uint64(0); !strings.HasPrefix(fmt.Sprint(newArena(seed, false).play()), harm); seed++ {
			if seed == 5000 {
				t.Fatalf("the arena never saw %s", harm)
			}
		}
	}
}

const arenaSteps = 20_000

type arena struct {
	*rand.Rand
	barriers, preVote bool
	players           []*player // a seat's ID is its place, plus one
	post              []raftpb.Message
	leaders           map[uint64]*raft.RawNode // by term
	log               []raftpb.Entry           // as committed, from index 1
	voterSets         []raftpb.ConfState       // after each of those
	commands, retaken int
}

type player struct {
	id      uint64
	raft    *raft.RawNode // nil while it is out of its seat
	disk    *raft.MemoryStorage
	side    int
	barrier []byte
	passed  uint64 // the position of its receipt
	// asked has the term of the office that was given the barrier, by leader. No other office gives a receipt.
	asked map[*raft.RawNode]uint64
}

func newArena(seed uint64, barriers bool) *arena {
	a := &arena{Rand: rand.New(rand.NewPCG(seed, 0)), barriers: barriers, preVote: seed%2 == 0, leaders: map[uint64]*raft.RawNode{}}
	voters := []uint64{1, 2, 3, 4, 5}[:3+seed%3]
	a.log = []raftpb.Entry{{Term: 1, Index: 1}}
	a.voterSets = []raftpb.ConfState{{Voters: voters}}
	for _, id := range voters {
		a.players = append(a.players, &player{id: id})
		a.sit(a.players[id-1], 1)
	}
	return a
}

// sit starts a seat as createSeat does: from a catalogue, in its term, and with no vote.
func (a *arena) sit(p *player, position uint64) {
	base := raftpb.SnapshotMetadata{Index: position, Term: a.log[position-1].Term, ConfState: a.voterSets[position-1]}
	d := blankSeat("", p.id)
	must(d.absorb(seatFrame{Base: &base}))
	must(d.SetHardState(d.state()))
	node, err := raft.NewRawNode(&raft.Config{
		ID: p.id, Storage: d.MemoryStorage, Applied: position, Logger: raftLogger{slog.New(slog.DiscardHandler)}, PreVote: a.preVote,
		HeartbeatTick: 1, ElectionTick: math.MaxInt32, MaxSizePerMsg: 40, MaxInflightMsgs: 8, StepDownOnRemoval: true, DisableProposalForwarding: true,
	})
	must(err)
	*p = player{id: p.id, raft: node, disk: d.MemoryStorage, side: p.side}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// play takes a panic of Raft's own for a failure too.
func (a *arena) play() (err error) {
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("%v", r)
		}
	}()
	for range arenaSteps {
		a.step()
	}
	return nil
}

func (a *arena) step() {
	voterSet := a.voterSets[len(a.voterSets)-1]
	p := a.players[a.IntN(len(a.players))]
	if a.IntN(4) > 0 {
		p = a.players[voterSet.Voters[a.IntN(len(voterSet.Voters))]-1]
	}
	switch n := a.IntN(1000); {
	case n < 700:
		a.deliver()
		return
	case n < 704:
		sides := 1 + a.IntN(2)
		for _, p := range a.players {
			p.side = a.IntN(sides)
		}
	case p.raft == nil:
		a.retake(p)
	case n < 715:
		out := slices.DeleteFunc(slices.Clone(voterSet.Voters), func(id uint64) bool { return a.players[id-1].raft != nil })
		if len(out) < (len(voterSet.Voters)-1)/2 { // any more could never pass a barrier
			*p = player{id: p.id, side: p.side, barrier: a.command(), asked: map[*raft.RawNode]uint64{}}
		}
	case n < 725:
		_ = p.raft.Campaign()
	case n < 735:
		_ = p.raft.ProposeConfChange(a.change(voterSet))
	case n < 800:
		_ = p.raft.Propose(a.command())
	default:
		p.raft.Tick()
	}
	a.drain(p)
}

func (a *arena) command() []byte {
	a.commands++
	return fmt.Append(nil, a.commands)
}

// change adds a seat that never was, or removes one.
func (a *arena) change(voterSet raftpb.ConfState) raftpb.ConfChange {
	if len(voterSet.Voters) == MaxVoters {
		return raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode, NodeID: voterSet.Voters[a.IntN(MaxVoters)]}
	}
	return raftpb.ConfChange{Type: raftpb.ConfChangeAddNode, NodeID: uint64(len(a.players) + 1)}
}

func (a *arena) retake(p *player) {
	newest := uint64(len(a.log))
	if p.passed != 0 {
		a.sit(p, p.passed+a.Uint64N(newest-p.passed+1))
		a.retaken++
	} else if !a.barriers {
		a.sit(p, newest)
	} else if to := a.players[a.IntN(len(a.players))].raft; to != nil && p.asked[to] != to.BasicStatus().Term && to.Propose(p.barrier) == nil {
		p.asked[to] = to.BasicStatus().Term
	}
}

// deliver prefers new messages. One that can't arrive yet is kept, and may arrive much later.
func (a *arena) deliver() {
	const kept = 400
	if len(a.post) == 0 {
		return
	}
	i := len(a.post) - 1 - a.IntN(min(len(a.post), []int{4, 16, 16, kept}[a.IntN(4)]))
	m := a.post[i]
	to := a.players[m.To-1]
	if to.raft != nil && to.side == a.players[m.From-1].side {
		a.post = slices.Delete(a.post, i, i+1)
		_ = to.raft.Step(m)
		a.drain(to)
	} else if len(a.post) > kept {
		a.post = slices.Delete(a.post, i, i+1)
	}
}

func (a *arena) drain(p *player) {
	for p.raft != nil && p.raft.HasReady() {
		ready := p.raft.Ready()
		status := p.raft.BasicStatus()
		leads := status.RaftState == raft.StateLeader
		if leads {
			if other := a.leaders[status.Term]; other != nil && other != p.raft {
				panic(fmt.Sprint("two leaders in term ", status.Term))
			}
			a.leaders[status.Term] = p.raft
		}
		if !raft.IsEmptySnap(ready.Snapshot) {
			must(p.disk.ApplySnapshot(ready.Snapshot))
		}
		must(p.disk.Append(ready.Entries))
		for _, e := range ready.CommittedEntries {
			a.apply(p, e)
			for _, out := range a.players {
				if leads && out.asked[p.raft] == status.Term && e.Term == status.Term && bytes.Equal(out.barrier, e.Data) {
					out.passed = e.Index
				}
			}
		}
		a.post = append(a.post, ready.Messages...)
		p.raft.Advance(ready)
		for _, m := range ready.Messages {
			if m.Type == raftpb.MsgSnap {
				p.raft.ReportSnapshot(m.To, raft.SnapshotFailure)
			}
		}
	}
}

func (a *arena) apply(p *player, e raftpb.Entry) {
	voterSet := a.voterSets[e.Index-2]
	var change raftpb.ConfChange
	if e.Type == raftpb.EntryConfChange {
		must(change.Unmarshal(e.Data))
		voterSet = *p.raft.ApplyConfChange(change)
	}
	if e.Index > uint64(len(a.log)) {
		a.log = append(a.log, e)
		a.voterSets = append(a.voterSets, voterSet)
	} else if was := a.log[e.Index-1]; was.Term != e.Term || !bytes.Equal(was.Data, e.Data) {
		panic(fmt.Sprint("two entries were committed at ", e.Index))
	}
	if change.NodeID > uint64(len(a.players)) {
		a.players = append(a.players, &player{id: change.NodeID})
		a.sit(a.players[change.NodeID-1], e.Index)
	}
}
