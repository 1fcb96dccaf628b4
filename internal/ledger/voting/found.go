package voting

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// Found durably opens an epoch with self as its only voter: epoch zero for a new
// network, or a later one in a forced recovery. Any commands given are its first. No Voter may have dir open.
// Whatever an old seat's log has beyond the replica is dropped: it is under no signed head, so it was never acknowledged.
func Found(dir string, r *replica.Replica, self roster.Member, epoch uint64, first ...catalog.Command) error {
	if epoch > object.MaxEpoch || object.Opening(epoch) <= r.Position() {
		return fmt.Errorf("the epoch must be from %d to %d", object.Epoch(r.Position())+1, object.MaxEpoch)
	}
	summary := r.Catalog.Summary()
	seat := catalog.Seat{ID: newSeatID(), Box: self.Box}
	commands := []catalog.Command{{Op: catalog.OpFound, Seat: seat}}
	// That includes a new ledger. In a recovered one nobody would stand in for a holder, and the upgrade would wait for the boxes that were lost.
	if summary.Format < catalog.Format6 {
		commands[0].Format = catalog.NewestFormat
		commands = append(commands, catalog.BeginFormat(catalog.NewestFormat, summary.Tick))
	}
	commands = append(commands, first...)
	enrolment := catalog.Command{Op: catalog.OpEnrol, ID: catalog.NewRequestID(), Until: summary.Tick, Member: self}
	listed, _ := r.Catalog.Roster().Lookup(self.Box)
	if epoch > 0 && !listed.Draining && !r.Catalog.Removed(self.Box) {
		enrolment.Op = catalog.OpAnnounce // which keeps the join token that a revocation must end
	}
	commands = append(commands, enrolment)
	term := chain.FirstTerm(summary.Mark)
	var entries []chain.Entry
	for i, command := range commands {
		entries = append(entries, chain.Entry{Position: object.Opening(epoch) + object.Version(i), Term: term, Command: wire.Encode(command)})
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
	return r.Commit(entries)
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
