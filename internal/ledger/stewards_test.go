package ledger_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// stewards are those that the leader has appointed.
func (n *network) stewards() []roster.Box { return n.at(n.status().Leader).Stewards() }

func (n *network) awaitStewards(limit time.Duration, want []roster.Box) {
	n.Helper()
	n.within(limit, "the stewards are right on every box", func() bool {
		return n.each(n.alive(), func(r *run) bool {
			return len(r.Stewards()) == len(want) && len(without(r.Stewards(), want...)) == 0
		})
	})
}

func TestStewardsAreTheTrustedBoxesThatDoNotVoteAndADeadOneIsDropped(t *testing.T) {
	simulate(t, shape{sites: 9, boxes: 2, trusted: func(_, box int) bool { return box == 0 }}, func(n *network) {
		spares := slices.DeleteFunc(without(n.all, n.status().Voters...), func(box roster.Box) bool {
			return !n.members[box].Trusted
		})
		n.awaitStewards(5*time.Second, spares)
		planner := n.stewards()[0]
		n.kill(planner)
		n.awaitStewards(12*time.Second, without(spares, planner))
		successor := n.stewards()[0]
		n.start(planner)
		n.awaitStewards(25*time.Second, spares)
		if n.stewards()[0] != successor {
			n.Error("a box that came back took the first place again")
		}
	})
}

func TestFollowersAreStewardsWhereEveryTrustedBoxVotes(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1}, func(n *network) {
		first := n.status().Leader
		n.awaitStewards(5*time.Second, without(n.all, first))
		n.kill(first)
		n.within(10*time.Second, "another leads", func() bool { return n.status().Leader != first })
		n.awaitStewards(5*time.Second, without(n.all, first, n.status().Leader))
	})
}

func TestALeaderThatHearsEveryAnswerLateKeepsItsStewards(t *testing.T) {
	simulate(t, shape{sites: 8, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		spares := without(n.all, n.status().Voters...)
		n.awaitStewards(5*time.Second, spares)
		n.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
			return from != leader || m.Kind != peer.KindLedgerStanding
		})
		time.Sleep(time.Minute)
		n.awaitStewards(0, spares)
	})
}

func TestADeadVotersSeatGoesToTheOnlyBoxThatTakesNoUploads(t *testing.T) {
	simulate(t, shape{sites: 9, boxes: 1}, func(n *network) {
		status := n.status()
		spares := without(n.all, status.Voters...)
		idle := spares[len(spares)-1]
		for _, box := range without(spares, idle) {
			n.publish(box, "maps/a")
		}
		n.kill(without(status.Voters, status.Leader)[0])
		n.within(20*time.Second, "the idle box votes", func() bool { return slices.Contains(n.status().Voters, idle) })
	})
}

func TestNoVoterIsAskedToSaveAWriteWhileStewardsAnswer(t *testing.T) {
	simulate(t, shape{sites: 8, boxes: 1}, func(n *network) {
		voters := n.status().Voters
		spares := without(n.all, voters...)
		n.awaitStewards(5*time.Second, spares)
		n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindLedgerSave && slices.Contains(voters, to) {
				n.Errorf("%s asked %s", from, to)
			}
			return true
		})
		for _, box := range n.all {
			n.publish(box, "maps/a")
		}
		n.SetFilter(nil)
		n.kill(spares...)
		n.publish(voters[0], "maps/a")
	})
}

// publishAt has each of some boxes take six publishes a second, for a while.
func (n *network) publishAt(boxes []roster.Box, length time.Duration) {
	var publishes sync.WaitGroup
	defer publishes.Wait()
	for i := range int(6 * length / time.Second) {
		for _, box := range boxes {
			publishes.Go(func() {
				began := time.Now()
				_, err := n.at(box).publish(object.Name(fmt.Sprint("busy/", box, i)), object.Condition{})
				if err != nil || time.Since(began) > 400*time.Millisecond {
					n.Errorf("a publish at %s took %v, and got %v", box, time.Since(began), err)
				}
			})
		}
		time.Sleep(time.Second / 6)
	}
}

func sixTrustedAmongSixteenSites() shape {
	return shape{sites: 16, boxes: 1, trusted: func(site, _ int) bool { return site < 6 }}
}

func TestALeaderThatTakesMostUploadsGivesUpTheLeadAndThenItsSeat(t *testing.T) {
	simulate(t, sixTrustedAmongSixteenSites(), func(n *network) {
		publisher := n.status().Leader
		n.publishAt([]roster.Box{publisher}, 100*time.Second)
		n.settle(5)
		if voters := n.status().Voters; slices.Contains(voters, publisher) {
			n.Errorf("%s is still among %v", publisher, voters)
		}
	})
}

func TestABusyVoterKeepsItsSeatIfTheOnlySpareIsAsBusy(t *testing.T) {
	simulate(t, sixTrustedAmongSixteenSites(), func(n *network) {
		before := n.status()
		n.publishAt(append(without(n.all[:6], before.Voters...), before.Leader), 65*time.Second)
		if after := n.status(); after.Leader != before.Leader || !slices.Equal(after.Voters, before.Voters) {
			n.Errorf("%s leads %v, where %s led %v", after.Leader, after.Voters, before.Leader, before.Voters)
		}
	})
}

func TestALateBoxThatIsLostAsksNoVoterWhileAStewardMayBeInReach(t *testing.T) {
	simulate(t, shape{sites: 52, boxes: 1, trusted: func(site, _ int) bool { return site < 8 }}, func(n *network) {
		voters := n.status().Voters
		stewards := without(n.all[:8], voters...)
		n.awaitStewards(5*time.Second, stewards)
		time.Sleep(30 * time.Second)
		var outer atomic.Value // a box that follows another ordinary site, and so has no voter upstream
		n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindLedgerPoll && !n.members[from].Trusted && !n.members[to].Trusted {
				outer.Store(from)
			}
			return true
		})
		time.Sleep(3 * time.Second)
		late := outer.Load().(roster.Box)
		var asked atomic.Int64
		n.lagging.Store(late, true)
		n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			isItsPoll := from == late && m.Kind == peer.KindLedgerPoll
			if isItsPoll && slices.Contains(voters, to) {
				asked.Add(1)
			}
			return !isItsPoll
		})
		time.Sleep(20 * time.Second)
		if asked.Load() > 0 {
			n.Errorf("it asked the voters %d times", asked.Load())
		}
		n.kill(stewards...)
		n.within(5*time.Second, "it asks a voter", func() bool { return asked.Load() > 0 })
	})
}
