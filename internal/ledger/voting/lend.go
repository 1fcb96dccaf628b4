package voting

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A voter whose disk may be old copies the best log that it was shown before it sits. Raft then sees to it that it supports no worse
// one, and it can be elected itself. So nobody waits for that log's owner, whose disk may be full, or whose links may be too few.
//
// Whatever its own log had that is or can be committed, the better one has too. And it sits in a term that no leader has
// had, so none can go on counting on the entries that it has dropped.

// lendTime is allowed for messageBytes of entries, over a slow link.
const lendTime = 5 * time.Second

// A logRequest asks for the entries after one, if the log still has both that and its End.
type logRequest struct {
	After logEnd `cbor:"1,keyasint"`
	End   logEnd `cbor:"2,keyasint"`
}

// lend answers from memory, so it needs no disk that works.
func (v *Voter) lend(_ context.Context, from roster.Member, q logRequest) ([]storedEntry, error) {
	if !from.Trusted {
		return nil, object.Refuse(object.Forbidden, "only trusted boxes vote")
	}
	v.mu.Lock()
	disk := v.disk
	v.mu.Unlock()
	changed := object.Refuse(object.NotNow, "the log of %s does not lead from %d to %d", v.Net.Self().Box, q.After.Index, q.End.Index)
	if disk == nil || q.After.Index >= q.End.Index {
		return nil, changed
	}
	entries, err := disk.entriesBetween(q.After, q.End, messageBytes)
	if err != nil {
		return nil, changed
	}
	return storeEntries(entries)
}

// borrow returns another voter's log, from after a committed entry to its end.
func (v *Voter) borrow(ctx context.Context, lender roster.Box, after, end logEnd) ([]raftpb.Entry, error) {
	var entries []raftpb.Entry
	for after != end {
		call, cancel := context.WithTimeout(ctx, lendTime)
		lent, err := wire.Ask[[]storedEntry](call, v.Net, lender, peer.KindLedgerLend, peer.Urgent, logRequest{After: after, End: end})
		cancel()
		if err != nil {
			return nil, fmt.Errorf("copy the log of %s: %w", lender, err)
		}
		if len(lent) == 0 {
			return nil, fmt.Errorf("copy the log of %s: it sent no entries after %d", lender, after.Index)
		}
		entries = append(entries, loadEntries(lent)...)
		last := lent[len(lent)-1]
		after = logEnd{Term: last.Term, Index: last.Index}
	}
	return entries, nil
}

// provenCommitted is the index of the last change of seats but one, or zero. A leader proposes a change only once the one before is committed, and
// Raft's own messages say so with it. A copy of a log must too: majorities of seats that are two changes apart need not overlap.
func provenCommitted(entries []raftpb.Entry) (index uint64) {
	var last uint64
	for _, e := range entries {
		if e.Type == raftpb.EntryConfChange {
			index = last
			last = e.Index
		}
	}
	return index
}
