package follow

import (
	"testing"
	"time"
)

func TestAWishThatIsNotRenewedLastsOneHoldAndNoMoreThanTwo(t *testing.T) {
	const poll = holdTime / 10
	for polls := range 10 {
		var w wantedSeries
		now := time.Unix(1000, 0)
		for range polls + 1 {
			now = now.Add(poll)
			w.current(now)
		}
		wish := seriesSet{1}
		w.add(wish)
		var lasted time.Duration
		for lasted < time.Minute && w.current(now.Add(lasted)) == wish {
			lasted += poll
		}
		if lasted < holdTime || lasted > 2*holdTime {
			t.Errorf("a wish that came %d polls into a hold of %v lasted %v", polls, holdTime, lasted)
		}
	}
}
