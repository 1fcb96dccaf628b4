package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// A cut leaves ordinary sites in pairs, which are far apart. One of each pair has an entry that the other lacks. Times are simulated.
func TestKnownIssueNewsCrossesEverySideOfACutInTenSeconds(t *testing.T) {
	const (
		trusted = 3
		pairs   = 18
	)
	var symptom error
	simulate(t, shape{sites: trusted + 2*pairs, boxes: 1, trusted: func(site, _ int) bool { return site < trusted }}, func(n *network) {
		told := n.all[trusted : trusted+pairs]
		untold := n.all[trusted+pairs:]
		n.Isolate(untold...)
		news := n.publish(n.all[0], "maps/news")
		n.seen(time.Minute, news, told)
		n.Heal()
		for i := range pairs {
			n.Isolate(told[i], untold[i])
		}
		time.Sleep(10 * time.Second)
		var late []roster.Box
		for _, box := range untold {
			if n.each([]roster.Box{box}, func(r *run) bool { return r.Position() < news.Version }) {
				late = append(late, box)
			}
		}
		if len(late) > 0 {
			symptom = fmt.Errorf("%d of %d have yet to hear it: %v", len(late), pairs, late)
		}
	})
	knownbug.Expect(t, "news-is-slow-on-a-leaderless-side", symptom)
}
