package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestALargePacedCopyNeitherHoldsUpSmallOnesNorLooksLikeAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rp := &Repairer{paidAt: map[pace]time.Time{}}
		h := &holding{lacks: 2, isBusy: true, changed: time.Now()}
		rp.takeTurn(h, onSpareTime, object.MaxBytes)
		for rp.takeTurn(h, onSpareTime, object.MaxBytes) > 0 {
			if rp.hasStalledLocked(h, nil) || rp.takeTurn(h, onSpareTime, 2000) > 0 {
				t.Fatalf("after %v it has stalled, or a small copy must wait", time.Since(h.changed))
			}
			time.Sleep(time.Second)
		}
		if time.Since(h.changed) < 2*stalledFor {
			t.Errorf("the second large copy waited only %v", time.Since(h.changed))
		}
	})
}
