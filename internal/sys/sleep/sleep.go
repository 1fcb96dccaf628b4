// Package sleep waits in a way that a context can end.
package sleep

import (
	"context"
	"time"
)

// For waits for d, and reports whether ctx is still alive.
func For(ctx context.Context, d time.Duration) bool { return OrWake(ctx, d, nil) }

// OrWake is For, cut short by a signal on wake.
func OrWake(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	if d <= 0 { // timers that are due as they are made can crash the race detector under synctest
		return ctx.Err() == nil
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	case <-wake:
	}
	return ctx.Err() == nil
}

type originKey struct{}

// Together returns a context under which all Ticks count from this moment. Waking a process that is asleep costs far
// more than a chore that finds nothing to do, so chores whose periods divide each other should share one wake-up.
func Together(ctx context.Context) context.Context {
	return context.WithValue(ctx, originKey{}, time.Now())
}

// Tick waits for the next multiple of period, as a ticker does, and reports whether ctx is still alive.
// Unless ctx comes from Together, it is For.
func Tick(ctx context.Context, period time.Duration) bool {
	if origin, ok := ctx.Value(originKey{}).(time.Time); ok {
		period -= time.Since(origin) % period
	}
	return For(ctx, period)
}
