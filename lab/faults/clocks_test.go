package faults

import (
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// jumpClocks keeps one box's wall clock wrong, and every few seconds another's, until stop. It is no outage in the record, so
// it excuses nothing but a 503 for a link, from a box that has restarted and has yet to learn the date.
// Meanwhile a rule keeps each version for a day: if any clock is believed, the judge finds versions missing.
func (tr *trial) jumpClocks() (stop func()) {
	const day = 24 * time.Hour
	admin := tr.Boxes[0]
	harness.MustRun(tr.t, "retain", "live", "--days", "1", "--admin-url", admin.AdminURL, "--token", admin.Token)
	// It draws apart from the other faults, which stay what they were for each seed.
	random, wrong, jumper := rand.New(rand.NewPCG(tr.seed, uint64(len(tr.workerGroups)))), admin, tr.newWorkers()
	set := func(ahead time.Duration) {
		from := tr.now()
		wrong.SetClock(ahead)
		tr.mu.Lock()
		defer tr.mu.Unlock()
		if fast := tr.record.FastClocks; ahead >= day {
			tr.record.FastClocks = append(fast, judge.Outage{Box: wrong.Name, Span: judge.Span{From: from, To: judge.Forever}})
		} else if len(fast) > 0 {
			fast[len(fast)-1].To = min(fast[len(fast)-1].To, tr.now())
		}
	}
	jumper.every(4*time.Second, func() {
		set(0)
		wrong = pick(random, tr.Boxes)
		set(pick(random, []time.Duration{harness.To1970(), -2 * day, -time.Hour, time.Hour, 2 * day, 730 * day}))
		tr.mu.Lock()
		defer tr.mu.Unlock()
		tr.clockJumps++
	})
	return func() {
		jumper.stop()
		set(0)
	}
}
