package diagnosis

import (
	"testing"

	"harborline.example/tidewater/internal/roster"
)

func TestALedgerWithUnderThreeVotersIsAFinding(t *testing.T) {
	voters := []roster.Box{"a", "b", "c"}
	for count, want := range map[int]int{1: 1, 2: 1, 3: 0} {
		found := Diagnose(View{From: "a", Fresh: true, Voters: voters[:count]}).Findings
		if len(found) != want || want > 0 && found[0].Kind != "too-few-voters" {
			t.Errorf("with %d voters it finds %+v", count, found)
		}
	}
}
