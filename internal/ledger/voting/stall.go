package voting

import (
	"context"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// stalledAfter is how long one write may take while the others commit without it. With an election after it, that is still less than a lease.
	stalledAfter = 3 * time.Second
	// hungAfter is how long it may take while they can't. No publish waits that long, and Raft's queue for the disk must not grow for ever.
	hungAfter = 30 * time.Second
)

// diskWork times one goroutine's waits for the disk.
type diskWork struct {
	since atomic.Pointer[time.Time] // nil unless it is waiting
	last  atomic.Int64              // the Duration of its last wait
}

func (w *diskWork) begin() { w.since.Store(new(time.Now())) }
func (w *diskWork) end()   { w.last.Store(int64(time.Since(*w.since.Swap(nil)))) }

// takes is the length of the last wait, or of the present one if that is longer already.
func (w *diskWork) takes() time.Duration {
	last := time.Duration(w.last.Load())
	if since := w.since.Load(); since != nil {
		return max(last, time.Since(*since))
	}
	return last
}

func (w *diskWork) hasTaken(d time.Duration) bool {
	since := w.since.Load()
	return since != nil && time.Since(*since) > d
}

// hasHung is hasTaken, but leaves out the time for which the box itself could not run.
func (n *node) hasHung(w *diskWork, d time.Duration) bool {
	since := w.since.Load()
	return since != nil && n.voter.Replica.Listened(*since) > d
}

// isStalled reports whether Raft stands still, waiting for the disk.
func (n *node) isStalled() bool { return n.heldStill.Load() }

// waitOutStall holds Raft still for as long as the disk does not answer. Heartbeats need no disk, so they would keep a
// leader in office that can apply nothing, and a follower in a seat where it is of no use.
// To the others it is a pause: they elect another leader, and fill the seat. Nothing is forgotten, so it may just carry on.
//
// A seat is held still early only if a majority of other disks have done what this one has not. Until then it is needed.
// So disks that are only slow never hold a majority still.
func (n *node) waitOutStall(ctx context.Context) {
	toSave := hungAfter
	if status := n.raft.BasicStatus(); status.Commit > max(status.Applied, n.committing.last) { // Raft applies only what this disk has saved
		toSave = stalledAfter
	}
	toApply := hungAfter
	if n.isOutpaced() {
		toApply = stalledAfter
	}
	isStuck := func() bool { return n.hasHung(&n.saving, toSave) || n.hasHung(&n.applying, toApply) }
	if !isStuck() {
		return
	}
	n.voter.Log.Error("this box's disk does not answer, so it takes no part in voting until it does")
	n.heldStill.Store(true)
	defer n.heldStill.Store(false)
	for isStuck() && sleep.For(ctx, tickEvery) {
	}
}

// awaitsOwnDisk reports whether the clock that starts elections should stand still. A vote counts only once it is
// saved, so voters whose disks take longer than an election would otherwise begin the next before any had ended.
func (n *node) awaitsOwnDisk() bool { return n.leaderState == nil && n.saving.hasTaken(tickEvery) }

// A candidacy is a seat's last bid to lead. It is forgotten once there is a leader.
type candidacy struct {
	began time.Time
	// patience is how long the next may wait for votes before its clock runs. It is zero until a vote has come too late.
	patience time.Duration
}

func (c *candidacy) note(state raft.SoftState) {
	switch {
	case state.Lead != raft.None:
		*c = candidacy{}
	case state.RaftState == raft.StateCandidate:
		c.began = time.Now()
	}
}

// noteLateVote learns how slow the others' disks are, from a vote for an election that this seat has given up.
func (n *node) noteLateVote(m raftpb.Message) {
	if m.Type != raftpb.MsgVoteResp || m.Reject {
		return
	}
	if status := n.raft.BasicStatus(); status.RaftState == raft.StatePreCandidate && status.Term == m.Term {
		took := min(time.Since(n.candidacy.began), hungAfter)
		n.candidacy.patience = min(2*took, hungAfter) // the next save may be slower
	}
}

// awaitsSlowVotes is awaitsOwnDisk for the disks of those whose votes a candidate needs. It may still vote for another meanwhile.
func (n *node) awaitsSlowVotes() bool {
	return time.Since(n.candidacy.began) < n.candidacy.patience && n.raft.BasicStatus().RaftState == raft.StateCandidate
}
