package voting

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/transport/peer/wire"
)

// What a seat's file holds is spelt out here, so that no release of Raft's can change it.

// A storedFrame is a seatFrame on disk. Its State is always there, which tells it from a formerFrame.
type storedFrame struct {
	ID      uint64        `cbor:"1,keyasint,omitempty"`
	Edition uint64        `cbor:"2,keyasint,omitempty"`
	Base    *storedBase   `cbor:"3,keyasint,omitempty"`
	State   *storedState  `cbor:"4,keyasint"`
	Entries []storedEntry `cbor:"5,keyasint,omitempty"`
}

type storedBase struct {
	_                struct{} `cbor:",toarray"`
	Index, Term      uint64
	Voters, Learners []uint64
}

type storedState struct {
	_                  struct{} `cbor:",toarray"`
	Term, Vote, Commit uint64
}

// A storedEntry is also how a log is lent.
type storedEntry struct {
	_           struct{} `cbor:",toarray"`
	Index, Term uint64
	Command     []byte
	// Change is what the entry does to Seat.
	Change seatChange
	Seat   uint64
}

type seatChange uint8

const (
	noChange seatChange = iota
	addLearner
	addVoter
	removeSeat
)

func (c seatChange) forRaft() raftpb.ConfChangeType {
	switch c {
	case addLearner:
		return raftpb.ConfChangeAddLearnerNode
	case addVoter:
		return raftpb.ConfChangeAddNode
	}
	return raftpb.ConfChangeRemoveNode
}

func storeEntries(entries []raftpb.Entry) ([]storedEntry, error) {
	var stored []storedEntry
	for _, e := range entries {
		s := storedEntry{Index: e.Index, Term: e.Term, Command: e.Data}
		if e.Type == raftpb.EntryConfChange {
			var change raftpb.ConfChange
			if err := change.Unmarshal(e.Data); err != nil {
				return nil, fmt.Errorf("decode the change of seats at %d: %w", e.Index, err)
			}
			s.Command = change.Context
			s.Seat = change.NodeID
			for kind := addLearner; kind <= removeSeat; kind++ {
				if kind.forRaft() == change.Type {
					s.Change = kind
				}
			}
		}
		stored = append(stored, s)
	}
	return stored, nil
}

func loadEntries(stored []storedEntry) []raftpb.Entry {
	var entries []raftpb.Entry
	for _, s := range stored {
		e := raftpb.Entry{Index: s.Index, Term: s.Term, Data: s.Command}
		if s.Change != noChange {
			change := raftpb.ConfChange{Type: s.Change.forRaft(), NodeID: s.Seat, Context: s.Command}
			e.Type = raftpb.EntryConfChange
			e.Data, _ = change.Marshal() // it has no field that could fail
		}
		entries = append(entries, e)
	}
	return entries
}

func (f seatFrame) encode() ([]byte, error) {
	entries, err := storeEntries(f.Entries)
	state := storedState{Term: f.State.Term, Vote: f.State.Vote, Commit: f.State.Commit}
	stored := storedFrame{ID: f.ID, Edition: f.Edition, State: &state, Entries: entries}
	if base := f.Base; base != nil {
		stored.Base = &storedBase{Index: base.Index, Term: base.Term, Voters: base.ConfState.Voters, Learners: base.ConfState.Learners}
	}
	return wire.Encode(stored), err
}

func decodeFrame(data []byte) (seatFrame, error) {
	stored, err := wire.DecodeRow[storedFrame](data)
	if err == nil && stored.State == nil {
		return decodeFormerFrame(data)
	}
	if err != nil {
		return seatFrame{}, err
	}
	f := seatFrame{ID: stored.ID, Edition: stored.Edition, Entries: loadEntries(stored.Entries)}
	f.State = raftpb.HardState{Term: stored.State.Term, Vote: stored.State.Vote, Commit: stored.State.Commit}
	if base := stored.Base; base != nil {
		f.Base = &raftpb.SnapshotMetadata{Index: base.Index, Term: base.Term, ConfState: raftpb.ConfState{Voters: base.Voters, Learners: base.Learners}}
	}
	return f, nil
}

// A formerFrame is as data formats up to 3 have it: Raft's structs of that time, by the names of their fields.
type formerFrame struct {
	ID   uint64
	Base *struct {
		Seats struct{ Voters, Learners []uint64 } `cbor:"conf_state"`
		Index uint64
		Term  uint64
	}
	State   struct{ Term, Vote, Commit uint64 }
	Entries []struct {
		Term, Index uint64
		Type        int32
		Data        []byte
	}
}

func decodeFormerFrame(data []byte) (seatFrame, error) {
	former, err := wire.DecodeRow[formerFrame](data)
	f := seatFrame{ID: former.ID, State: raftpb.HardState{Term: former.State.Term, Vote: former.State.Vote, Commit: former.State.Commit}}
	if base := former.Base; base != nil {
		f.Base = &raftpb.SnapshotMetadata{Index: base.Index, Term: base.Term, ConfState: raftpb.ConfState{Voters: base.Seats.Voters, Learners: base.Seats.Learners}}
	}
	for _, e := range former.Entries {
		f.Entries = append(f.Entries, raftpb.Entry{Term: e.Term, Index: e.Index, Type: raftpb.EntryType(e.Type), Data: e.Data})
	}
	return f, err
}
