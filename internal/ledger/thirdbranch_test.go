package ledger_test

import (
	"testing"
	"time"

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
