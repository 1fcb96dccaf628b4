package ledger_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A learner is promoted, and takes one more entry than anyone else, but Raft never tells it that
// its promotion was committed. The others restart, and will vote for no log but one as good as its.
func TestAVoterThatMissedItsOwnPromotionStillStands(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		learner := without(n.all, leader)[0]
		old := n.at(leader)
		var promotion atomic.Uint64
		n.SetFilter(func(_, to roster.Box, m peer.Message) bool {
			var r raftpb.Message
			if m.Kind != peer.KindRaft || r.Unmarshal(m.Body) != nil {
				return true
			}
			for _, e := range r.Entries {
				var change raftpb.ConfChange
				if e.Type == raftpb.EntryConfChange && change.Unmarshal(e.Data) == nil && change.Type == raftpb.ConfChangeAddNode && promotion.CompareAndSwap(0, e.Index) {
					go old.publish("maps/never committed", object.Condition{})
				}
			}
			at := promotion.Load()
			if to == learner {
				return at == 0 || r.Commit < at
			}
			return at == 0 || !slices.ContainsFunc(r.Entries, func(e raftpb.Entry) bool { return e.Index > at })
		})
		n.backUp(leader)
		// Its seat goes, and it is recruited again.
		if err := old.Remove(n.Context(), learner); err != nil {
			n.Fatal(err)
		}
		n.within(5*time.Second, "it is unseated", func() bool { return !slices.Contains(old.Status().Voters, learner) })
		if err := old.Enrol(n.Context(), n.members[learner]); err != nil {
			n.Fatal(err)
		}
		n.within(10*time.Second, "following tells it of its promotion", func() bool {
			return promotion.Load() != 0 && uint64(n.at(learner).Position()) >= promotion.Load()
		})
		others := without(n.all, learner)
		n.kill(others...)
		n.SetFilter(nil)
		position := n.at(learner).Position()
		n.restore(leader)
		n.start(others...)
		const limit = 7 * time.Second
		began := time.Now()
		n.within(limit, "there is a leader", func() bool { return n.status().Position > position })
		n.publish(learner, "maps/a")
		took := time.Since(began)
		n.Logf("published after %v", took)
		if took > limit {
			n.Errorf("that is more than %v", limit)
		}
	})
}
