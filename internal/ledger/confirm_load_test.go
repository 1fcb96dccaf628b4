package ledger_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// pollsOfVoters counts the polls that voters are sent, while every box keeps asking for confirmations. Messages that don't pass are lost.
func (n *network) pollsOfVoters(span time.Duration, passes func(peer.Message) bool) int64 {
	voters := n.status().Voters
	var polls atomic.Int64
	n.SetFilter(func(_, to roster.Box, m peer.Message) bool {
		if m.Kind == peer.KindLedgerPoll && slices.Contains(voters, to) {
			polls.Add(1)
		}
		return passes(m)
	})
	var askers sync.WaitGroup
	defer askers.Wait()
	ctx, cancel := context.WithTimeout(n.Context(), span)
	defer cancel()
	for sleep.For(ctx, 50*time.Millisecond) {
		for _, box := range n.all {
			askers.Go(func() { _ = n.at(box).confirm(1500 * time.Millisecond) }) // only the asking matters here
		}
	}
	return polls.Load()
}

func TestConfirmationsThatAreLateOrFailCostTheVotersNoMoreThanPromptOnes(t *testing.T) {
	t.Parallel()
	all := func(peer.Message) bool { return true }
	for name, c := range map[string]struct {
		between time.Duration
		passes  func(peer.Message) bool
	}{
		"late":         {between: 500 * time.Millisecond, passes: all},
		"with no Raft": {between: 20 * time.Millisecond, passes: func(m peer.Message) bool { return m.Kind != peer.KindRaft }},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, shape{sites: 3, boxes: 30, trusted: func(_, box int) bool { return box == 0 }}, func(n *network) {
				const span = 4 * time.Second
				prompt := n.pollsOfVoters(span, all)
				n.SetRTT(func(a, b roster.Site) time.Duration {
					if a == b {
						return time.Millisecond
					}
					return c.between
				})
				troubled := n.pollsOfVoters(span, c.passes)
				n.Logf("the voters were polled %d times when all was well, and then %d times", prompt, troubled)
				if troubled > prompt {
					n.Error("trouble made more work")
				}
			})
		})
	}
}

func TestConfirmationsArePromptAgainSoonAfterTheyHaveFailed(t *testing.T) {
	simulate(t, shape{sites: 6, boxes: 3, trusted: func(site, box int) bool { return site < 3 && box == 0 }}, func(n *network) {
		n.pollsOfVoters(4*time.Second, func(m peer.Message) bool { return m.Kind != peer.KindRaft })
		n.SetFilter(func(_, _ roster.Box, _ peer.Message) bool { return true })
		n.require(n.at(n.all[0]).confirm(10 * time.Second)) // which takes an election
		n.pollsOfVoters(2*time.Second, func(peer.Message) bool { return true })
		for _, box := range n.all {
			if err := n.at(box).confirm(400 * time.Millisecond); err != nil {
				n.Errorf("%s: %v", box, err)
			}
		}
	})
}

func TestAStreamOfConfirmationsGoesRoundAParentThatIsPaused(t *testing.T) {
	simulate(t, shape{sites: 4, boxes: 4, trusted: func(site, box int) bool { return site < 3 && box == 0 }}, func(n *network) {
		n.SetRTT(farApart)
		time.Sleep(5 * time.Second)
		parent := n.at("s3-3").Status().Following
		pause := time.Now().Add(time.Second)
		time.AfterFunc(time.Until(pause), func() { n.Pause(parent) })
		var askers sync.WaitGroup
		for range 100 {
			for _, box := range without(n.inSite(parent), parent) {
				askers.Go(func() {
					began := time.Now()
					if err := n.at(box).confirm(10 * time.Second); err != nil || time.Since(began) > 1500*time.Millisecond {
						n.Errorf("%s, asked %v after %s paused, got %v in %v", box, began.Sub(pause), parent, err, time.Since(began))
					}
				})
			}
			time.Sleep(50 * time.Millisecond)
		}
		askers.Wait()
	})
}
