package repair_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func isReportOfSilence(m peer.Message) bool {
	type report struct {
		Silent map[roster.Box]uint64 `cbor:"1,keyasint"`
	}
	r, _ := wire.Decode[report](m.Body) // any other message has none
	return m.Kind == peer.KindCustodyReport && len(r.Silent) > 0
}

func TestEachBoxReportsSilenceToOneStewardAtATimeAndAllOfThemShareTheWork(t *testing.T) {
	scenario(t, 30, 1, func(t *testing.T, n *custodytest.Network) {
		records := n.Publish(200, 100)
		dead := n.Names()[24:]
		for _, box := range dead {
			n.Crash(box)
		}
		var mu sync.Mutex
		told := map[roster.Box]roster.Box{}
		firstTold := map[roster.Box]time.Time{}
		lastTold := map[roster.Box]time.Time{}
		asked := map[roster.Box]bool{}
		n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			mu.Lock()
			defer mu.Unlock()
			if m.Kind == peer.KindSecondProbe && !slices.Contains(n.Stewards(), to) {
				t.Errorf("%s, which is no steward, was asked for a second opinion", to)
			}
			if isReportOfSilence(m) {
				if told[from] == "" {
					told[from] = to
					firstTold[from] = time.Now()
					asked[to] = true
				}
				isTooSoon := time.Since(firstTold[from]) < 10*time.Second || time.Since(lastTold[from]) < time.Second/2
				if to != told[from] && isTooSoon {
					t.Errorf("%s told both %s and %s", from, told[from], to)
				}
				lastTold[from] = time.Now()
			}
			return true
		})
		time.Sleep(deadline)
		n.SetFilter(nil)
		for _, rec := range records {
			if len(without(rec.Holders, dead...)) > 0 {
				n.ExpectFloor(rec, dead...)
			}
		}
		mu.Lock()
		defer mu.Unlock()
		if len(asked) != len(n.Stewards()) {
			t.Errorf("the reports went to %v", asked)
		}
	})
}
