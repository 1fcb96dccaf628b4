package sim

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/sys/sleep"
)

// clockTolerance is how far from the truth a box's idea of the date may be, once it says that it knows.
const clockTolerance = 30 * time.Second

func (b *box) wall() time.Time { return time.Now().Add(time.Duration(b.clockAhead.Load())) }

// jumpClocks keeps one box's wall clock wrong, and every few seconds another's, or by another amount. Meanwhile a rule
// keeps every version for a day, which no run lasts: so a release that nobody asked for shows that some clock was believed.
func (s *sim) jumpClocks(ctx context.Context, random *rand.Rand) {
	const year = 365 * 24 * time.Hour
	rule, _ := json.Marshal(ledger.Retention{KeepDays: 1})
	if err := s.boxes[0].run.ledger.Set(ctx, ledger.RetentionKey(nameOf(0).Bucket()), rule); err != nil {
		s.t.Fatal(err)
	}
	s.work.Go(func() {
		for sleep.For(ctx, 2*time.Second) {
			var b *box
			s.locked(func() {
				b = s.victim(random)
				ahead := pick(random, []time.Duration{-30 * year, -2 * 24 * time.Hour, -time.Minute, time.Minute, 2 * 24 * time.Hour, 2 * year})
				s.fault("wrong clocks", b.Box, ahead)
				b.clockAhead.Store(int64(ahead))
			})
			sleep.For(ctx, upTo(random, 40*time.Second))
			s.locked(s.checkDates)
			b.clockAhead.Store(0)
		}
	})
}

// checkDates: a box that says that it knows the date does, whatever its own clock says. Hold mu.
func (s *sim) checkDates() {
	for _, b := range s.boxes {
		if b.dead || b.paused {
			continue
		}
		if date, current := b.run.ledger.Date(); current {
			s.counts["dates checked"]++
			if time.Until(date).Abs() > clockTolerance {
				s.broken(dated, "%s takes the date to be %v from the truth", b.Box, time.Until(date))
			}
		}
	}
}
