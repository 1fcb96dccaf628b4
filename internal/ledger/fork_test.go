package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// alarmed waits until some boxes know of a fork, and sees that none of them makes or erases a version, or calls itself fresh.
func (n *network) alarmed(limit time.Duration, boxes []roster.Box) {
	n.Helper()
	n.within(limit, "the alarm is raised", func() bool { return n.each(boxes, func(r *run) bool { return r.Status().Fork != "" }) })
	for _, box := range boxes {
		l := n.at(box)
		_, published := l.publish("maps/usurper", object.Condition{})
		_, deleted := l.Delete(n.Context(), "maps/usurper", object.Condition{})
		_, erased := l.Erase(n.Context(), "maps/usurper", 1)
		confirmed := l.Confirm(n.Context(), func() bool { return false })
		for _, err := range []error{published, deleted, erased, confirmed} {
			if reason(err) != object.NotNow {
				n.Fatalf("under the alarm, %s says %v", box, err)
			}
		}
		if l.Fresh(n.Context()) {
			n.Fatalf("%s would serve its branch unmarked", box)
		}
	}
}

// publishesAgain sees that no alarm comes back.
func (n *network) publishesAgain(voters []roster.Box) {
	n.Helper()
	time.Sleep(15 * time.Second)
	for _, box := range voters {
		n.seen(5*time.Second, n.publish(box, "maps/next"), voters)
	}
	if !n.fresh(voters) {
		n.Error("the voters are not fresh")
	}
}

// headAt is a box's own.
func (n *network) headAt(box roster.Box) chain.Mark {
	n.kill(box)
	defer n.start(box)
	return n.headOf(n.config(box).Dir, func(*replica.Replica) error { return nil })
}

func TestVotersThatWereRestoredOutOfReachRaiseAnAlarmWhenTheyAreShownMore(t *testing.T) {
	simulate(t, oneTrustedInEachSite, func(n *network) {
		_, voters, _ := restoreAllVoters(n)
		n.Isolate(voters...)
		n.start(voters...)
		n.settle(3) // they can't know better
		n.Heal()
		n.alarmed(20*time.Second, voters)
	})
}

func TestVotersThatHaveForkedRefuseVersionsUntilTheOtherBranchIsDismissed(t *testing.T) {
	simulate(t, oneTrustedInEachSite, func(n *network) {
		n.history = nil // this fork can't be prevented
		voters := n.status().Voters
		ordinary := without(n.all, voters...)
		for _, box := range voters {
			n.backUp(box)
		}
		n.seen(time.Second, n.publish(voters[0], "maps/precious"), n.all)
		n.kill(voters...)
		for _, box := range voters {
			n.restore(box)
		}
		n.Isolate(voters...)
		n.start(voters...)
		n.settle(3)
		for range 10 {
			n.publish(voters[0], "maps/usurper")
		}
		n.Heal()
		n.alarmed(15*time.Second, voters)

		n.kill(voters...)
		n.start(voters...)
		n.settle(3)
		n.alarmed(0, voters)

		n.must(n.at(voters[1]).DismissForks(n.Context()))
		n.publishesAgain(voters)

		n.kill(ordinary...)
		for _, box := range ordinary {
			n.wipe(box)
		}
		n.start(ordinary...)
		n.seen(15*time.Second, n.publish(voters[0], "maps/last"), n.all)
	})
}

// Each head is one that an honest box would have, if the voters had all been put back from a backup.
func TestAThiefThatKeptHeadsOfAnotherBranchCostsOneOrder(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func(*chain.Mark){
		"that the ledger has passed": func(*chain.Mark) {},
		"beyond the ledger":          func(m *chain.Mark) { m.Position += 1000 },
		"of a far later term":        func(m *chain.Mark) { *m = chain.Mark{Position: m.Position + 1000, Term: m.Term + 5000} },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, oneTrustedInEachSite, func(n *network) {
				voters := n.status().Voters
				earlier := n.headAt("s2-1")
				earlier.Hash[0]++
				head := earlier
				alter(&head)
				stop := n.showForEver("s1-1", head)
				n.alarmed(5*time.Second, voters)
				n.must(n.at(voters[0]).DismissForks(n.Context()))

				stop()
				n.start("s1-1")
				earlier.Position--
				stop = n.showForEver("s1-1", earlier)
				stopSecond := n.showForEver("s2-1", head)
				n.publishesAgain(voters)

				stop()
				stopSecond()
				n.start("s1-1", "s2-1")
				defer n.showForEver("s1-1", head)()
				defer n.showForEver("s2-1", earlier)()
				if earlier.Term != head.Term { // just what an honest box of a third branch would show
					n.alarmed(5*time.Second, voters)
					n.must(n.at(voters[0]).DismissForks(n.Context()))
				}
				n.publishesAgain(voters)

				n.kill(voters...) // with no leader, a head that is beyond would hold up the election
				n.start(voters...)
				n.settle(3)
				n.publishesAgain(voters)
			})
		})
	}
}

func TestUnderAnAlarmALeaderIsStillElectedAndTheWitnessCanBeRevoked(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 2, trusted: func(_, box int) bool { return box == 0 }}, func(n *network) {
		const thief = "s1-1"
		head := n.headAt(thief)
		head.Position += 1000
		defer n.showForEver(thief, head)()
		s := n.status()
		n.alarmed(5*time.Second, s.Voters)
		n.kill(s.Leader)
		rest := without(s.Voters, s.Leader)
		n.must(n.at(rest[0]).Revoke(n.Context(), thief))
		n.alarmed(time.Second, rest) // the fork is as real as before
		n.must(n.at(rest[0]).DismissForks(n.Context()))
		n.publishesAgain(rest)
	})
}

func TestAForkThatComesAfterADismissalRaisesAnAlarmOfItsOwn(t *testing.T) {
	simulate(t, oneTrustedInEachSite, func(n *network) {
		voters := n.status().Voters
		if err := n.at(voters[0]).DismissForks(n.Context()); reason(err) != object.NotFound {
			n.Errorf("with no fork to dismiss: %v", err)
		}
		first := n.headAt("s1-1")
		first.Term++
		first.Hash[0]++
		defer n.showForEver("s1-1", first)()
		n.alarmed(5*time.Second, voters)
		n.must(n.at(voters[0]).DismissForks(n.Context()))
		n.publishesAgain(voters)

		second := n.headAt("s2-1")
		second.Hash[0]++
		defer n.showForEver("s2-1", second)()
		n.alarmed(5*time.Second, voters)
	})
}

func TestARecoveryEndsAnAlarm(t *testing.T) {
	simulate(t, oneTrustedInEachSite, func(n *network) {
		voters := n.status().Voters
		head := n.headAt("s1-1")
		head.Hash[0]++
		defer n.showForEver("s1-1", head)()
		n.alarmed(5*time.Second, voters)
		n.kill(voters[0])
		n.recoverOn(voters[0])
		n.start(voters[0])
		n.within(30*time.Second, "all follow the new epoch", func() bool { return n.each(voters, func(r *run) bool { return r.Status().Epoch == 1 }) })
		n.settle(3)
		n.publishesAgain(voters)
	})
}
