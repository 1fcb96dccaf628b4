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
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// pollsIn counts the polls that are sent in some time, while every box has a reader of a missing name
// each second.
func (n *network) pollsIn(span time.Duration) int64 {
	var polls atomic.Int64
	n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
		if m.Kind == peer.KindLedgerPoll {
			polls.Add(1)
		}
		return true
	})
	var askers sync.WaitGroup
	defer askers.Wait()
	for range span / time.Second {
		for _, box := range n.alive() {
			askers.Go(func() { _ = n.at(box).confirm(1500 * time.Millisecond) }) // only the asking matters
		}
		time.Sleep(time.Second)
	}
	return polls.Load()
}

func TestWithEveryVoterDeadBoxesPollNoMoreThanWithALeader(t *testing.T) {
	simulate(t, shape{sites: 15, boxes: 6, trusted: onlyVotersTrusted}, func(n *network) {
		const span = 10 * time.Second
		time.Sleep(span)
		led := n.pollsIn(span)
		n.kill(n.status().Voters...)
		for period := range 3 {
			polls := n.pollsIn(span)
			n.Logf("%d polls with a leader, and %d in period %d without", led, polls, period)
			if polls > led {
				n.Error("the leader's loss made more work")
			}
		}
	})
}

func TestWhileABeatThatWasAskedForIsLateABoxAsksItsParentForNoOther(t *testing.T) {
	simulate(t, shape{sites: 9, boxes: 4, trusted: onlyVotersTrusted}, func(n *network) {
		time.Sleep(settled)
		n.require(n.at(n.status().Leader).confirm(time.Second))
		time.Sleep(100 * time.Millisecond)
		n.kill(n.status().Voters...)
		lateAt := time.Now().Add(time.Second)
		var challenges atomic.Int64
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindLedgerPoll && time.Now().After(lateAt) {
				poll, _ := wire.Question[fields](m)
				challenges.Add(int64(min(1, len(poll[challengeKey]))))
			}
			return true
		})
		var askers sync.WaitGroup
		for range 30 {
			for _, box := range n.alive() {
				askers.Go(func() { _ = n.at(box).confirm(1500 * time.Millisecond) }) // only the asking matters
			}
			time.Sleep(100 * time.Millisecond)
		}
		askers.Wait()
		// Each may still take its earlier rounds to a backup parent, once.
		if boxes := int64(len(n.alive())); challenges.Load() > boxes {
			n.Errorf("%d boxes sent %d challenges that nobody could answer", boxes, challenges.Load())
		}
	})
}

func TestABoxLeavesAParentThatLacksBeatsWhichItsBackupHasAndReturnsWithThem(t *testing.T) {
	simulate(t, shape{sites: 4, boxes: 2, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
		const (
			parent = roster.Box("s3-0")
			child  = roster.Box("s3-1")
		)
		time.Sleep(5 * time.Second)
		n.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
			return from != parent || m.Kind != peer.KindLedgerPoll
		})
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			if !n.at(child).Status().Fresh {
				n.Fatalf("%s has lost its lease", child)
			}
		}
		if following := n.at(child).Status().Following; !n.members[following].Trusted {
			n.Errorf("%s follows %q", child, following)
		}
		n.SetFilter(nil)
		n.within(15*time.Second, "the child is back", func() bool { return n.at(child).Status().Following == parent })
	})
}

// A host may stop all of a virtual machine's clocks. Its stolen parent then has an hour of genuine
// statements to play back, but none that answers a challenge which is drawn afterwards.
func TestStatementsThatAnswerNoneOfABoxsChallengesKeepItFreshForNineSecondsAtMost(t *testing.T) {
	simulate(t, shape{sites: 4, boxes: 2, trusted: func(site, _ int) bool { return site < 3 }}, func(n *network) {
		thief, victim := n.thiefAndVictim()
		defer n.Kill(thief)
		var playsBack atomic.Bool
		n.steal(thief, func(poll fields, askLeader func(fields) (fields, error)) (fields, error) {
			if playsBack.Load() && poll[challengeKey] != nil {
				poll[challengeKey] = slices.Clone(poll[challengeKey])
				poll[challengeKey][len(poll[challengeKey])-1]++
			}
			return askLeader(poll)
		})
		n.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
			return from != victim && to != victim || from == thief || to == thief
		})
		time.Sleep(20 * time.Second)
		n.require(n.at(victim).confirm(time.Second))
		playsBack.Store(true)
		thawed := time.Now()
		if n.at(victim).confirm(3*time.Second) == nil {
			n.Errorf("%s is sure that nothing has been published", victim)
		}
		time.Sleep(time.Until(thawed.Add(9 * time.Second)))
		for range 50 {
			if n.at(victim).Status().Fresh {
				n.Fatalf("%s is fresh %v after its last challenge was answered", victim, time.Since(thawed))
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// A starved box is alive, and answers late. It brings no beat, and looks for none.
func TestNewsGoesRoundASitesFirstBoxesWhenAllOfThoseAreStarved(t *testing.T) {
	simulate(t, shape{sites: 6, boxes: 6, trusted: onlyVotersTrusted}, func(n *network) {
		const lateBy = 2200 * time.Millisecond
		time.Sleep(settled)
		starved := []roster.Box{"s5-0", "s5-1", "s5-2"}
		defer time.Sleep(lateBy)
		defer n.SetFilter(nil)
		n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			if slices.Contains(starved, to) {
				time.Sleep(lateBy)
			}
			return !slices.Contains(starved, from) || m.Kind == peer.KindPing
		})
		healthy := without(n.all, starved...)
		ctx, stop := context.WithCancel(n.Context())
		defer stop()
		go func() {
			for sleep.For(ctx, time.Second) {
				for _, box := range without(n.inSite(starved[0]), starved...) {
					n.at(starved[0]).net.Send(box, peer.Message{Kind: peer.KindPing})
				}
			}
		}()
		leader := n.status().Leader
		n.publish(leader, "maps/a") // which the polls that are waiting may bring
		n.Logf("known after %v", n.seen(9*time.Second, n.publish(leader, "maps/a"), healthy))
	})
}
