package voting

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// Found durably opens an epoch with self as its only voter: epoch zero for a new
// network, or a later one in a forced recovery. No Voter may have dir open.
func Found(dir string, r *replica.Replica, self roster.Member, epoch uint64) error {
	if epoch > object.MaxEpoch || object.Opening(epoch) <= r.Position() {
		return fmt.Errorf("the epoch must be from %d to %d", object.Epoch(r.Position())+1, object.MaxEpoch)
	}
	summary := r.Catalog.Summary()
	entries, doubtful, err := salvage(dir, summary)
	if err != nil {
		return err
	}
	seat := catalog.Seat{ID: newSeatID(), Box: self.Box}
	found := catalog.Command{Op: catalog.OpFound, Seat: seat}
	until := summary.Tick + uint64(len(entries)+len(doubtful)) // any of the salvaged entries may be a tick
	enrol := catalog.Command{Op: catalog.OpEnrol, ID: catalog.NewRequestID(), Until: until, Member: self}
	if len(doubtful) > 0 {
		doubtful = append(doubtful, wire.Encode(catalog.NoteSalvaged(epoch, len(doubtful), until)))
	}
	if epoch == 0 {
		doubtful = append(doubtful, wire.Encode(catalog.BeginFormat(catalog.NewestFormat, until)))
	}
	term := chain.FirstTerm(summary.Mark)
	for i, command := range slices.Concat([][]byte{wire.Encode(found)}, doubtful, [][]byte{wire.Encode(enrol)}) {
		entries = append(entries, chain.Entry{Position: object.Opening(epoch) + object.Version(i), Term: term, Command: command})
	}
	// The seat goes first: if the entries came first and a crash followed, the only voter would have no seat.
	summary.Mark.Position = entries[len(entries)-1].Position
	summary.Mark.Term = term
	summary.VoterSet.Seats = []catalog.Seat{seat}
	disk, err := createSeat(dir, seat.ID, summary)
	if err != nil {
		return err
	}
	disk.close()
	if err := r.Commit(entries); err != nil {
		return err
	}
	return r.Save(r.Position())
}

// salvage returns what an old seat's log has beyond the replica: the entries that are certainly committed, and the commands of the rest.
// A publisher may have been told that those were committed too. Or a later leader may have given their positions to others, so they need new ones.
// They have the same effects there, since the seat had heard of the commit of any version that they refer to.
func salvage(dir string, summary catalog.Summary) (committed []chain.Entry, doubtful [][]byte, err error) {
	mark := summary.Mark
	disk, err := openSeat(dir)
	if disk == nil {
		return nil, nil, err
	}
	defer disk.close()
	if !disk.holds(uint64(mark.Position), mark.Term) {
		return nil, nil, nil
	}
	tail, err := disk.entriesAfter(uint64(mark.Position))
	if err != nil {
		return nil, nil, err
	}
	certain := disk.state().Commit
	if isOnAMajority(tail, disk.id, disk.state(), summary.VoterSet) {
		certain = disk.end().Index
	}
	entries, err := chained(tail)
	for _, e := range entries {
		if uint64(e.Position) <= certain {
			committed = append(committed, e)
		} else if !catalog.ChangesVoters(e.Command) {
			doubtful = append(doubtful, e.Command)
		}
	}
	return committed, doubtful, err
}

// isOnAMajority reports whether a seat can tell that the end of its log was committed, though it never heard so. Among three voters or
// fewer, a follower and its leader are a majority. So no later leader can lack an entry that the one took from the other in its own term.
func isOnAMajority(tail []raftpb.Entry, id uint64, state raftpb.HardState, voterSet catalog.VoterSet) bool {
	const pairIsMajorityOf = 3
	seat, seated := voterSet.Seat(id)
	changesSeats := slices.ContainsFunc(tail, func(e raftpb.Entry) bool { return e.Type == raftpb.EntryConfChange })
	if len(tail) == 0 || !seated || seat.Learner || changesSeats || len(voterSet.Voters()) > pairIsMajorityOf {
		return false
	}
	mayHaveLed := state.Vote == id
	return !mayHaveLed && tail[len(tail)-1].Term == state.Term
}

// chained turns Raft's entries into the ledger's. A change of seats carries its command as its context.
func chained(entries []raftpb.Entry) ([]chain.Entry, error) {
	out := make([]chain.Entry, len(entries))
	for i, e := range entries {
		out[i] = chain.Entry{Position: object.Version(e.Index), Term: e.Term, Command: e.Data}
		if e.Type == raftpb.EntryConfChange {
			var change raftpb.ConfChange
			if err := change.Unmarshal(e.Data); err != nil {
				return nil, fmt.Errorf("decode the change of seats at %d: %w", e.Index, err)
			}
			out[i].Command = change.Context
		}
	}
	return out, nil
}
