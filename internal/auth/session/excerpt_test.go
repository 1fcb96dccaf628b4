package session

import (
	"testing"

	"harborline.example/tidewater/internal/object"
)

// The excerpt's version, 450, is from before the two ledgers parted.
func TestALateBoxKnowsAnotherLedgersVersionByTheHistorySpansOfItsExcerpt(t *testing.T) {
	behind := ledger{position: 400, elections: []object.Version{100}}
	trusted := ledger{position: 900, elections: []object.Version{100, 500}}
	var foreseen []object.HistorySpan
	for _, through := range []object.Version{499, 900} {
		from, id := trusted.HistoryID(through)
		foreseen = append(foreseen, object.HistorySpan{ID: id, From: from, Through: through})
	}
	for _, elections := range [][]object.Version{{100}, {100, 550}} {
		for kind, c := range everyKindOfJar() {
			c.history = ledger{position: 900, elections: elections}
			c.ask("app/map", 600)()
			c.history = lateBox{ledger: behind, foreseen: foreseen}
			if got := c.minVersion("app/map"); got != 600 {
				t.Errorf("%s, after elections at %v, would be given version %d", kind, elections, got)
			}
		}
	}
}
