package faults

import (
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// jumpClocks keeps one box's wall clock wrong, and every few seconds another's, until stop. It is no outage in the record, so
// it excuses nothing. Meanwhile a rule keeps each version for a day: if any clock is believed, the judge finds versions missing.
func (tr *trial) jumpClocks() (stop func()) {
	const day = 24 * time.Hour
	admin := tr.Boxes[0]
	harness.MustRun(tr.t, "retain", "live", "--days", "1", "--admin-url", admin.AdminURL, "--token", admin.Token)
	// It draws apart from the other faults, which stay what they were for each seed.
	random := rand.New(rand.NewPCG(tr.seed, uint64(len(tr.workerGroups))))
	wrong := admin
	jumper := tr.newWorkers()
	jumper.every(4*time.Second, func() {
		wrong.SetClock(0)
		wrong = pick(random, tr.Boxes)
		wrong.SetClock(pick(random, []time.Duration{harness.To1970(), -2 * day, -time.Hour, time.Hour, 2 * day, 730 * day}))
		tr.mu.Lock()
		defer tr.mu.Unlock()
		tr.clockJumps++
	})
	return func() {
		jumper.stop()
		wrong.SetClock(0)
	}
}
