package voting

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// What the network knows of a box is behind a lock that every new connection takes, and many reads do.
// So Raft's goroutine never asks. Another asks for it, and Raft goes by the last answer if the next is late.

// linksWait is how long Raft waits for that answer. It is short beside a tick.
const linksWait = tickEvery / 25

// A linkWatch is Raft's view of the connections to the seats' boxes. Only Raft's goroutine touches latest and isAwaited.
type linkWatch struct {
	questions chan roster.Box // each names the leader, if that is another box
	answers   chan map[roster.Box]peer.Link
	latest    map[roster.Box]peer.Link
	isAwaited bool
}

func newLinkWatch() linkWatch {
	return linkWatch{questions: make(chan roster.Box, 1), answers: make(chan map[roster.Box]peer.Link, 1)}
}

// refreshLinks brings the view up to date, if that can be done at once. It waits only once for each answer.
func (n *node) refreshLinks() {
	w := &n.links
	if w.isAwaited {
		select {
		case w.latest = <-w.answers:
		default:
			return
		}
	}
	var leader roster.Box
	if n.leaderState == nil {
		leader = n.boxOf(n.leader.Load())
	}
	w.questions <- leader
	select {
	case w.latest = <-w.answers:
		w.isAwaited = false
	case <-time.After(linksWait):
		w.isAwaited = true
	}
}

// watchLinks answers refreshLinks. It also probes a follower's leader, so that a connection that
// has broken is soon known to be past mending.
func (n *node) watchLinks(ctx context.Context) {
	net := n.voter.Net
	var probed time.Time
	for {
		var leader roster.Box
		select {
		case leader = <-n.links.questions:
		case <-ctx.Done():
			return
		}
		links := map[roster.Box]peer.Link{}
		for _, seat := range n.voter.Replica.Catalog.Summary().VoterSet.Seats {
			links[seat.Box] = net.Link(seat.Box)
		}
		n.links.answers <- links
		if leader != "" && time.Since(probed) >= replica.RenewEvery {
			probed = time.Now()
			net.Probe(leader)
		}
	}
}
