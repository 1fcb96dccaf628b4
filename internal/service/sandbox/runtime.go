package sandbox

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/service/guest"
)

// SlowRead is how long a read takes before it counts as a wait, as for a box that is silent.
const SlowRead = 250 * time.Millisecond

// A runTimer ends a run once it has had guest.MaxRunTime. Slow reads of /objects are the box's time, and don't count.
type runTimer struct {
	*time.Timer
	end       time.Time
	hasWaited bool
}

func newRunTimer(stop context.CancelCauseFunc) *runTimer {
	return &runTimer{Timer: time.AfterFunc(guest.MaxRunTime, func() { stop(errTimeLimit) }), end: time.Now().Add(guest.MaxRunTime)}
}

// pausedFor gives files, but with the timer stopped while they are read.
func (t *runTimer) pausedFor(files Files) Files {
	if files == nil {
		return nil
	}
	return func(ctx context.Context, q guest.FileQuestion) guest.FileAnswer {
		if q.AtRoot || !t.Stop() {
			return files(ctx, q)
		}
		began := time.Now()
		answer := files(ctx, q)
		if took := time.Since(began); took >= SlowRead {
			t.end = t.end.Add(took)
			t.hasWaited = true
		}
		t.Reset(time.Until(t.end))
		return answer
	}
}
