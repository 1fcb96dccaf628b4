package machine

import "time"

// longestDebt is how far a limited uplink's timetable may run ahead before it is forgiven. Starts are never held back, so they
// could otherwise book all of a speed that was given too low, and no download would move again.
const longestDebt = 2 * time.Second

// limit takes the uplink to carry no more than so many bytes a second, unless that is zero.
// Measurements can't find such a limit on a line that lets bursts through, or of which the boxes may have only a share.
func (u *uplink) limit(bytesPerSecond float64, now time.Duration) {
	u.isLimited = bytesPerSecond > 0 && u.speed >= bytesPerSecond
	if !u.isLimited {
		return
	}
	u.speed = bytesPerSecond
	u.proved = min(u.proved, bytesPerSecond)
	last := len(u.booked) - 1
	if last >= 0 && u.booked[last].to > now+longestDebt {
		u.booked = u.booked[:0]
	}
}
