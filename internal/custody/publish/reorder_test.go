package publish_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestEachHoldersIntentPutsAVersionAfterTheOneThatWasAcknowledgedBeforeIt(t *testing.T) {
	scenario(t, 5, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		var before object.Record
		for _, box := range slices.Repeat(n.Names(), 4) {
			upload := n.Upload(100)
			upload.Name = "menus/today"
			rec, err := n.Box(box).Publisher.Publish(t.Context(), upload)
			if err != nil {
				t.Fatal(err)
			}
			for _, holder := range rec.Holders {
				intent, err := wire.Decode[ledger.Intent](bytes.TrimPrefix(n.Box(holder).Floor.Intent(rec.Upload), []byte("signed:")))
				if err != nil || intent.Ticket.Since < before.Version || intent.Ticket.Since >= rec.Version {
					t.Fatalf("%s puts version %d at position %d, though it follows %d: %v", holder, rec.Version, intent.Ticket.Since, before.Version, err)
				}
			}
			before = rec
		}
	})
}

func TestADeploysFileComesAfterAPutThatWasMadeWhileItWaitedForItsRelease(t *testing.T) {
	var positions []object.Version
	scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		for _, isStaged := range []bool{true, false} {
			upload := n.Upload(100)
			upload.Name = "site/index.html"
			upload.Staged = isStaged
			rec, err := n.Box("s0-0").Publisher.Publish(t.Context(), upload)
			intent, unread := wire.Decode[ledger.Intent](bytes.TrimPrefix(n.Box("s0-0").Floor.Intent(rec.Upload), []byte("signed:")))
			if err != nil || unread != nil {
				t.Fatal(err, unread)
			}
			positions = append(positions, intent.Ticket.Since)
		}
	})
	var symptom error
	if positions[0] < positions[1] {
		symptom = fmt.Errorf("a release would find its file at position %d, and the put at %d", positions[0], positions[1])
	}
	knownbug.Expect(t, "lost-and-found-puts-a-deploy-before-the-put-that-it-replaced", symptom)
}
