package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestAnOlderThirdBranchRaisesItsOwnAlarmAfterADismissal(t *testing.T) {
	simulate(t, oneTrustedInEachSite, func(n *network) {
		voters := n.status().Voters
		third := n.headAt("s2-1")
		third.Hash[0]++
		second := third
		second.Term++
		defer n.showForEver("s1-1", second)()
		n.alarmed(5*time.Second, voters)
		n.must(n.at(voters[0]).DismissForks(n.Context()))
		n.publishesAgain(voters)
		defer n.showForEver("s2-1", third)()
		n.alarmed(5*time.Second, voters)
	})
}

// The second thief shows just what the honest box of the test above does.
func TestASecondThiefsEarlierHeadOfADismissedBranchCostsNoSecondOrder(t *testing.T) {
	var symptom error
	simulate(t, oneTrustedInEachSite, func(n *network) {
		voters := n.status().Voters
		earlier := n.headAt("s2-1")
		earlier.Hash[0]++
		defer n.showForEver("s1-1", chain.Mark{Position: earlier.Position + 1000, Term: earlier.Term + 5000})()
		n.alarmed(5*time.Second, voters)
		n.must(n.at(voters[0]).DismissForks(n.Context()))

		earlier.Position--
		defer n.showForEver("s2-1", earlier)()
		time.Sleep(15 * time.Second)
		alarm := n.at(voters[0]).Status().Fork
		if alarm != "" {
			symptom = fmt.Errorf("the alarm is raised again: %s", alarm)
			n.must(n.at(voters[0]).DismissForks(n.Context()))
		}
		n.publishesAgain(voters)
	})
	knownbug.Expect(t, "second-stolen-head-costs-another-order", symptom)
}

func TestAThiefsHeadOfAnotherBranchDoesNotHoldVotersThatHaveAllJustStarted(t *testing.T) {
	var symptom error
	simulate(t, oneTrustedInEachSite, func(n *network) {
		voters := n.status().Voters
		head := n.headAt("s1-1")
		head.Position += 1000
		n.Isolate("s1-1")
		defer n.showForEver("s1-1", head)()
		n.kill(voters...)
		n.Heal()
		for _, box := range voters {
			n.start(box)
			time.Sleep(2 * time.Second)
		}
		time.Sleep(time.Minute)
		_ = n.at(voters[0]).DismissForks(n.Context()) // if there is an alarm
		_, symptom = n.at(voters[0]).publish("maps/next", object.Condition{})
		if symptom != nil && !n.waitsFor(voters[:1], "s1-1") {
			n.Fatalf("the voters don't wait for the thief, and yet: %v", symptom)
		}
	})
	knownbug.Expect(t, "stolen-head-holds-restarted-voters", symptom)
}
