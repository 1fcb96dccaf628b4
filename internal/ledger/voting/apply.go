package voting

import (
	"context"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger/catalog"
)

// promptSync is the longest that a voter's last sync of the replica may have taken, for it to be thought better off than a leader whose own is stalled.
const promptSync = stalledAfter / 3

// A commitQueue is what Raft's goroutine knows of committed entries on their way into the replicas.
type commitQueue struct {
	// waiting is for the applier to finish its batch. Raft bounds it.
	waiting []raftpb.Message
	// last is the last entry that Raft has given out to be applied.
	last uint64
	// snapshot is the index of the last snapshot that Raft has taken from a leader.
	snapshot uint64
	// wasSlow says that the last batch took over promptSync.
	wasSlow bool
	// others has each seat's latest promptPosition.
	others map[uint64]uint64
}

func (q *commitQueue) add(m raftpb.Message) {
	q.waiting = append(q.waiting, m)
	q.last = m.Entries[len(m.Entries)-1].Index
}

func (q *commitQueue) hear(m raftpb.Message) {
	if m.Type != raftpb.MsgHeartbeatResp {
		return
	}
	if q.others == nil {
		q.others = map[uint64]uint64{}
	}
	q.others[m.From] = m.Commit
}

// promptPosition is the replica's, or zero if its disk is slow. It travels in a field of a heartbeat's answer that Raft doesn't use.
func (n *node) promptPosition() uint64 {
	if n.committing.wasSlow || n.applying.hasTaken(promptSync) {
		return 0
	}
	return uint64(n.voter.Replica.Position())
}

// isOutpaced reports whether this node leads, and a majority of the voters have promptly synced entries that it has not.
func (n *node) isOutpaced() bool {
	summary := n.voter.Replica.Catalog.Summary()
	ahead := 0
	for _, seat := range summary.VoterSet.Seats {
		if !seat.Learner && n.committing.others[seat.ID] > uint64(summary.Mark.Position) {
			ahead++
		}
	}
	return n.leaderState != nil && ahead > len(summary.VoterSet.Voters())/2
}

// apply is the applier's goroutine. It puts what has been committed in the replica, under one signature and one sync,
// and then tells Raft. So a slow disk costs no heartbeat and no vote.
func (n *node) apply(ctx context.Context) error {
	for {
		var batch []raftpb.Message
		select {
		case batch = <-n.applies:
		case <-ctx.Done():
			return nil
		}
		var committed []raftpb.Entry
		for _, m := range batch {
			committed = append(committed, m.Entries...)
		}
		entries, err := chained(committed)
		if err != nil {
			return err
		}
		began := time.Now()
		n.applying.begin()
		err = n.voter.Replica.Commit(entries)
		n.applying.end()
		if err != nil {
			return err
		}
		took := time.Since(began)
		summary := n.voter.Replica.Catalog.Summary()
		n.do(ctx, func() {
			n.committing.wasSlow = took > promptSync
			n.noteApplied(batch, summary)
		})
	}
}

// noteApplied tells Raft of a batch that the replica has, and then had this summary.
func (n *node) noteApplied(batch []raftpb.Message, summary catalog.Summary) {
	for _, m := range batch {
		for _, e := range m.Entries {
			n.applyConfChange(e)
		}
		for _, response := range m.Responses {
			n.step(inboundMessage{message: response})
		}
	}
	base := baseOf(summary)
	status := n.raft.BasicStatus()
	if base.Index <= status.Applied {
		n.applied.Store(&base)
	}
}

func (n *node) applyConfChange(e raftpb.Entry) {
	var change raftpb.ConfChange
	// A snapshot that Raft took while the entry waited for the disk has the change already, and perhaps later ones.
	isSuperseded := e.Index <= n.committing.snapshot
	if e.Type != raftpb.EntryConfChange || isSuperseded || change.Unmarshal(e.Data) != nil {
		return
	}
	n.raft.ApplyConfChange(change)
	if change.Type == raftpb.ConfChangeRemoveNode {
		delete(n.boxes, change.NodeID)
		delete(n.heard, change.NodeID)
		delete(n.committing.others, change.NodeID)
	}
}
