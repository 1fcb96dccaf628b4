package keep_test

import (
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestRivalsForTheLastRoomOnTrustedBoxesAreRefusedBeforeTheyAreRecorded(t *testing.T) {
	scenarioOf(t, members(10_000, 4_000_000, 10_000), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		time.Sleep(soon)
		expectOnlyAcknowledgedRivalsRecorded(t, n)
		time.Sleep(later)
		expectHonestBudgets(t, n)
	})
}

func TestRivalsHaveRoomSetAsideAtABoxThatWasBelievedToBeFull(t *testing.T) {
	const diskBytes = 2_000_000
	scenarioOf(t, members(10_000, diskBytes, diskBytes), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		fill := func(box roster.Box) *store.Stage {
			stage, err := n.Box(box).Floor.Stage(diskBytes - 10_000)
			if err != nil {
				t.Fatal(err)
			}
			return stage
		}
		upload := fill(trustedHolders[2])
		time.Sleep(soon)
		upload.Discard()
		defer fill(trustedHolders[1]).Discard()
		expectOnlyAcknowledgedRivalsRecorded(t, n)
	})
}

// expectOnlyAcknowledgedRivalsRecorded publishes more at once than the trusted boxes have room for.
func expectOnlyAcknowledgedRivalsRecorded(t *testing.T, n *custodytest.Network) {
	errs := make([]error, 24)
	var rivals sync.WaitGroup
	for i := range errs {
		upload := n.Upload(200_000)
		rivals.Go(func() { _, errs[i] = n.PublishKept(trustedHolders[0], upload) })
	}
	rivals.Wait()
	acknowledged := 0
	for _, err := range errs {
		if err == nil {
			acknowledged++
		} else if object.AsRefusal(err).Reason != object.NoRoom {
			t.Errorf("a publish got: %v", err)
		}
	}
	if recorded := len(n.Log.Records()); recorded != acknowledged || recorded == 0 || recorded == len(errs) {
		t.Errorf("of %d publishes, %d were acknowledged and %d recorded", len(errs), acknowledged, recorded)
	}
}

func TestARefusedPublishGivesBackTheRoomThatWasSetAsideForIt(t *testing.T) {
	scenarioOf(t, members(10_000, roomy, 10_000), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		time.Sleep(soon)
		for range 10 { // of which some have no trusted box in their floor
			unmet := n.Upload(200_000)
			unmet.Condition = object.Condition{Present: true}
			_, err := n.PublishKept(trustedHolders[0], unmet)
			if kept := n.Box(trustedHolders[1]).Floor.Usage().Kept; err == nil || kept != 0 {
				t.Fatalf("the publish got %v, and %d bytes are set aside", err, kept)
			}
		}
	})
}
