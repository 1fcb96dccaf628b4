package sleep

import "time"

// never is later than anything that an Alarm is set for.
const never = 24 * time.Hour

// An Alarm is a timer for deadlines that are nearly always met. Its caller must keep Set and Clear from running at once.
//
// Go leaves a timer that was stopped or put off in its heap, and still wakes the process, and its monitor thread, at
// the old time. It drops such timers from the top of the heap whenever it adds one. So an Alarm always adds a new one.
type Alarm struct {
	// Ring is called on a goroutine of its own. As with any timer, it may be called just after Clear.
	Ring  func()
	timer *time.Timer
}

// Set has the alarm ring after d, and not when it was going to.
func (a *Alarm) Set(d time.Duration) {
	if a.timer != nil {
		a.timer.Stop()
	}
	a.timer = time.AfterFunc(d, a.Ring)
}

// Clear keeps the alarm from ringing.
func (a *Alarm) Clear() {
	a.Set(never)
	a.timer.Stop()
}
