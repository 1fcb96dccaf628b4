package publish_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func TestARefusalIsPutToTheLedgerOnlyIfAHolderMissedIt(t *testing.T) {
	scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		entries := make(chan struct{}, 100)
		n.Log.Refuse(func() (bool, error) {
			entries <- struct{}{}
			return false, object.Refuse(object.ConditionFailed, "it was called off")
		})
		for want, deaf := range []roster.Box{"", "s1-0"} {
			n.SetFilter(func(_, to roster.Box, m peer.Message) bool { return to != deaf || m.Kind != peer.KindUnstage })
			upload := n.Upload(1000)
			upload.Permit = func() error { return object.Refuse(object.Forbidden, "the token was revoked") }
			expectRefusal(t, n, upload, object.Forbidden)
			time.Sleep(5 * time.Second)
			if len(entries) != want {
				t.Errorf("with %q deaf, the ledger was given %d entries", deaf, len(entries))
			}
		}
	})
}

func TestAnUploadGetsNo4xxWhileAHolderHasMissedItsRefusalAndTheLedgerHasNoEntry(t *testing.T) {
	scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		n.Log.Refuse(func() (bool, error) { return false, object.Refuse(object.NotNow, "there is no leader") })
		n.SetFilter(func(_, to roster.Box, m peer.Message) bool { return to != "s1-0" || m.Kind != peer.KindUnstage })
		upload := n.Upload(1000)
		upload.Permit = func() error { return object.Refuse(object.Forbidden, "the token was revoked") }
		expectRefusal(t, n, upload, object.NotNow)
		time.Sleep(2 * time.Minute) // for the box to give up
	})
}

func TestALossOfPowerDoesNotBringBackARefusedUpload(t *testing.T) {
	scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		upload := n.Upload(1000)
		upload.Permit = func() error { return object.Refuse(object.Forbidden, "the token was revoked") }
		expectRefusal(t, n, upload, object.Forbidden)
		n.Crash("s1-0")
		if files := n.Box("s1-0").Disk.Files("floor/"); len(files) > 0 {
			t.Error("its file is back, and no entry says that it may go")
		}
	})
}

func TestAnUploadGetsNo507WhileAHolderHasMissedItsRefusalAndTheLedgerHasNoEntry(t *testing.T) {
	scenario(t, 3, 1, 10_000, func(t *testing.T, n *custodytest.Network) {
		stage, err := n.Box("s2-0").Floor.Stage(10_000)
		if err != nil {
			t.Fatal(err)
		}
		defer stage.Discard()
		n.SetFilter(func(_, to roster.Box, m peer.Message) bool { return to != "s1-0" || m.Kind != peer.KindUnstage })
		expectRefusal(t, n, n.Upload(1000), object.NoRoom)
		n.Log.Refuse(func() (bool, error) { return false, object.Refuse(object.NotNow, "there is no leader") })
		expectRefusal(t, n, n.Upload(1000), object.NotNow)
		time.Sleep(2 * time.Minute) // for the box to give up
	})
}
