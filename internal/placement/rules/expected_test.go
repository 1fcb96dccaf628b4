package rules

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestALeaseOutbidsAnyReadsUntilAWholeSurveyHasPassedItOver(t *testing.T) {
	table := NewTable(Scales{Idle: time.Minute}, 1, func(object.Piece) (time.Duration, bool) { return 0, false })
	factsOf := func(p object.Piece) func() Facts {
		return func() Facts { return Facts{Piece: p, Bytes: 1000, Floor: 50 * time.Millisecond, Lead: true} }
	}
	expected := object.Piece{Version: 1}
	popular := object.Piece{Version: 2}
	table.Lease(expected, factsOf(expected), 0)
	table.Hold(expected, object.Only(0))
	for range 1000 {
		table.Read(Reading{Piece: popular, Start: object.Only(0), ByClient: true}, factsOf(popular), time.Hour)
	}
	bid, _ := table.Wants(popular, object.Only(0), true)

	table.EndSurvey()
	if _, isOutbid := table.Outbid(bid); isOutbid || slices.Contains(table.Review(time.Hour), expected) {
		t.Errorf("an expected copy made way for a bid of %v, or was idle", bid)
	}
	table.EndSurvey()
	if poorest, isOutbid := table.Outbid(bid); !isOutbid || poorest != expected {
		t.Error("a copy that nobody reads stayed after its lease")
	}
}
