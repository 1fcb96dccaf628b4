package publish_test

import (
	"bytes"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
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
