package repair

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
)

const manyMissing = 50_000

func TestVersionsThatAreKnownToBeLostAreSoughtSeldomAndAnyOtherEachTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rp := &Repairer{losses: newLosses()}
		for v := range object.Version(manyMissing + 1) {
			rp.losses.missing[v] = absence{plight: plightLost}
		}
		rp.losses.setPlight(7, plightUnreachable)
		var lostSought time.Time
		whole := 0
		for range 20 {
			time.Sleep(lossInterval)
			if due := rp.dueForSearch(&lostSought); len(due) > manyMissing {
				whole++
			} else if len(due) != 1 || due[0] != 7 {
				t.Fatalf("%d are due", len(due))
			}
		}
		if whole < 2 || whole > 4 {
			t.Errorf("all were sought %d times in five minutes", whole)
		}
	})
}

func TestOnlyAPassThatEveryHolderAnsweredInVainRestsByAllThatTheBoxLacks(t *testing.T) {
	for failure, rests := range map[error]bool{errInVain: true, errNoSource: false} {
		synctest.Test(t, func(t *testing.T) {
			small := &holding{set: object.Copyset{ID: 1}, lacks: 1}
			holdings := map[object.CopysetID]*holding{1: small, 2: {lacks: manyMissing}}
			rp := &Repairer{cfg: Config{Log: slog.New(slog.DiscardHandler)}, holdings: holdings, unsettled: holdings}
			rp.endPass(small, failure)
			if wait := time.Until(small.due); wait > maxBackoff != rests {
				t.Errorf("after %q it waits %v", failure, wait)
			}
		})
	}
}
