package replica

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAWaitForEntriesDoesNotCountTheTimeThatTheDiskTakesOverThem(t *testing.T) {
	const allowed = 700 * time.Millisecond
	for name, c := range map[string]struct {
		sync, want  time.Duration
		isConfirmed bool
	}{
		"a quick disk":       {want: allowed},
		"a slow one":         {sync: 3 * time.Second, want: 3*time.Second + allowed},
		"one that hangs":     {sync: time.Minute, want: longestCatchUp},
		"nothing is missing": {sync: time.Minute, isConfirmed: true, want: allowed},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := openBehind(t, func() error {
					time.Sleep(c.sync)
					return nil
				})
				began := time.Now()
				ctx, cancel := r.WithCatchUpTime(t.Context(), allowed)
				defer cancel()
				go follow(r)
				time.Sleep(time.Millisecond)
				if c.isConfirmed {
					r.Lease.Confirm(time.Now(), time.Now())
				}
				<-ctx.Done()
				waited := time.Since(began)
				if waited != c.want {
					t.Errorf("the wait ended after %v, and not %v", waited, c.want)
				}
				time.Sleep(c.sync)
			})
		})
	}
}
