package ledger_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
)

func TestTheLeaderTellsAFullBoxWhichErasuresWereNoRules(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1}, func(n *network) {
		box := n.all[0]
		l := n.at(box)
		records := []object.Record{n.publish(box, "b/old"), n.publish(box, "b/old"), n.publish(box, "b/leak")}
		_, err := l.Erase(l.net.Context(), "b/leak", records[2].Version)
		n.require(err)
		n.require(l.Set(l.net.Context(), ledger.RetentionKey("b"), []byte(`{"keep_versions": 1}`)))
		time.Sleep(time.Minute)

		asker := n.at(without(n.all, n.status().Leader)[0])
		erased, writtenOff := ledger.AskErased(asker.Ledger, asker.net.Context(), records)
		if !slices.Equal(erased, []object.Version{records[0].Version, records[2].Version}) || !slices.Equal(writtenOff, erased[1:]) {
			n.Errorf("it says that %v were erased, and %v written off", erased, writtenOff)
		}
	})
}
