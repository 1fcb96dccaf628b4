package voting

import (
	"context"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// write is the disk's goroutine. It saves what has gathered with one fsync, and only then lets out what depends on it.
func (n *node) write(ctx context.Context) error {
	for {
		var batch []raftpb.Message
		select {
		case m := <-n.writes:
			batch = append(batch, m)
		case <-ctx.Done():
			return nil
		}
		for range len(n.writes) {
			batch = append(batch, <-n.writes)
		}
		n.saving.begin()
		responses, err := n.save(batch)
		n.saving.end()
		if err != nil {
			return err
		}
		n.do(ctx, func() {
			for _, m := range responses {
				if m.To == n.disk.id {
					n.step(inboundMessage{message: m})
				} else {
					n.send(m)
				}
			}
		})
		if n.disk.needsCompaction() {
			n.saving.begin()
			err := n.compact()
			n.saving.end()
			if err != nil {
				return err
			}
		}
	}
}

func (n *node) save(batch []raftpb.Message) (responses []raftpb.Message, err error) {
	mustSync := false
	for _, m := range batch {
		f := seatFrame{State: raftpb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}, Entries: m.Entries}
		if m.Snapshot != nil {
			f.Base = &m.Snapshot.Metadata
		}
		responses = append(responses, m.Responses...)
		if len(f.Entries) == 0 && f.Base == nil && raft.IsEmptyHardState(f.State) {
			continue
		}
		was := n.disk.state()
		if err := n.disk.save(f); err != nil {
			return nil, err
		}
		mustSync = mustSync || f.Base != nil || raft.MustSync(n.disk.state(), was, len(f.Entries))
	}
	if mustSync {
		err = n.voter.sync(n.disk)
	}
	return responses, err
}

// compact shortens the seat's log to what has not been applied.
func (n *node) compact() error {
	base := n.applied.Load()
	if base == nil || !n.disk.holds(base.Index, base.Term) {
		return nil
	}
	return n.disk.compact(*base)
}
