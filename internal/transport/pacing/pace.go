package pacing

import (
	"math"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	// firstBytesPerSecond is the pace before anything was measured: twice the slowest uplink.
	firstBytesPerSecond = 25e6
	// leastBytesPerSecond keeps bulk moving when something that doesn't yield fills the link.
	leastBytesPerSecond = 1e6
	// leastShare of the measured speed does so when the delay isn't a queue at all, but a box short of CPU.
	leastShare = 0.15
	// mostBytesPerSecond is 10 Gbit/s, beyond which a chunk's time on the wire can't be measured.
	mostBytesPerSecond = 1.25e9
	// restingShare of the measured speed is where the pace returns to, leaving room for starts.
	restingShare = 0.85
	// fullShare of the measured speed is the most that the pace may reach, where the speed can be measured well.
	fullShare = 0.93
	// timingError is the part of a chunk's time that is spent in the boxes, and not on the wire.
	timingError = 300 * time.Microsecond
	// recovery is how quickly the pace returns there once the queue has gone.
	recovery = time.Second
	// gain is how much of the way to a fitting rate the pace goes in one round trip.
	gain = 0.2
	// maxGrowth bounds how much faster a fitting rate is thought to be, on a short path.
	maxGrowth = 1.3
	// toleratedQueue, plus half a chunk's time on the wire, is the queue that bulk aims for.
	toleratedQueue = 2 * time.Millisecond
	// speedMemory is how long the best speed seen stands. Links change rarely, and a
	// shorter memory would mistake a standing queue for a slow link.
	speedMemory = 30 * time.Second
	// A path in steady use is measured afresh sooner, because a speed that is too high fills the queue.
	speedMemoryBusy = 5 * time.Second
	busySamples     = 32
	// queueMemory is how quickly a queue that is no longer observed is assumed to drain.
	queueMemory = 300 * time.Millisecond
	// timerGrain is how late an idle process wakes, since the runtime sleeps in whole milliseconds.
	timerGrain = time.Millisecond
	// maxDebt is the furthest that urgent messages can put bulk off. In an overload they outrun
	// the pace for as long as it lasts, and bulk would go on paying for them long after.
	maxDebt = 500 * time.Millisecond
	// burst is the credit that an idle path has. It covers a timer's lateness.
	burst = 2 * timerGrain
)

// A pace is the pure model of one bottleneck: how fast it is, how long its queue is, and
// when the next bulk message may go. Nobody configures link speeds, so it learns all
// three from how much longer than a bare round trip each message took.
type pace struct {
	rate float64   // bytes a second allowed to bulk
	next time.Time // when what was already let through will have passed, at that rate
	// nextStart is the same for urgent chunks alone, at the link's full speed.
	nextStart time.Time

	// The shortest time for a byte, in seconds, in this period and the one before. Zero is unknown.
	perByte, perByteBefore float64
	periodStart            time.Time
	timed                  int // chunks in this period

	recent  [2]time.Duration // the last few queueing delays; their least is proof against one late wake-up
	samples int
	queue   time.Duration // smoothed
	delay   time.Duration // likewise, with what this box's own messages added
	heard   time.Time
	brake   float64 // the share of the rate that the latest queue allows
	limited bool    // whether anyone has waited for the pace since the last sample
}

func newPace() pace { return pace{rate: firstBytesPerSecond, brake: 1} }

// wait is how long the next bulk message must wait.
func (p *pace) wait(now time.Time) time.Duration { return max(0, p.next.Sub(now)) }

// take charges for a message. Urgent messages never wait for bulk, but are charged, so that bulk makes room for them.
func (p *pace) take(bytes int, now time.Time) {
	if idle := now.Add(-burst); p.next.Before(idle) {
		p.next = idle
	}
	p.next = p.next.Add(seconds(float64(bytes) / (p.rate * p.brake)))
	if limit := now.Add(maxDebt); p.next.After(limit) {
		p.next = limit
	}
}

// space is how long an urgent chunk should wait for the ones before it to clear a thin link. Asked for
// together they would arrive no sooner, and a small read would queue behind all of them instead of one.
func (p *pace) space(bytes int, now time.Time) time.Duration {
	if bytes < object.ChunkBytes/2 || p.wireTime(object.ChunkBytes) < thinChunkTime {
		return 0
	}
	wait := min(max(0, p.nextStart.Sub(now)), maxYield)
	p.nextStart = now.Add(wait + p.wireTime(bytes) - 2*timingError)
	return max(0, wait-timerGrain)
}

// wireTime is how long bytes take on the path when it is empty, or zero if that is unknown.
func (p *pace) wireTime(bytes int) time.Duration {
	best := p.perByte
	if p.perByteBefore > 0 {
		best = min(best, p.perByteBefore)
	}
	return seconds(best * float64(bytes))
}

// queued is the queueing delay to expect.
func (p *pace) queued(now time.Time) time.Duration {
	return p.faded(p.queue, now)
}

// delayed is how much longer than a bare round trip messages have lately taken, for whatever reason.
func (p *pace) delayed(now time.Time) time.Duration { return p.faded(p.delay, now) }

func (p *pace) faded(d time.Duration, now time.Time) time.Duration {
	return time.Duration(float64(d) * math.Exp(-float64(now.Sub(p.heard))/float64(queueMemory)))
}

// measure learns the path's delay and speed from a message that took extra beyond the bare round trip.
func (p *pace) measure(bytes int, extra time.Duration, now time.Time) {
	p.delay = (3*p.delayed(now) + max(0, extra)) / 4
	if bytes < object.ChunkBytes/2 {
		return // too short to time
	}
	sample := max(extra.Seconds()/float64(bytes), 1/mostBytesPerSecond)
	p.timed++
	switch age := now.Sub(p.periodStart); {
	case p.perByte == 0:
		p.perByte, p.periodStart = sample, now
		p.rate = max(leastBytesPerSecond, restingShare/sample)
	case age > speedMemory || age > speedMemoryBusy && p.timed > busySamples:
		p.perByte, p.perByteBefore, p.periodStart, p.timed = sample, p.perByte, now, 0
	default:
		p.perByte = min(p.perByte, sample)
	}
}

// react adjusts the rate to a message that took trip in all, of which queue was spent in queues.
//
// It acts like a window of bytes that is paced out over the round trip: a longer queue slows
// the very next message, and the window itself drifts until the queue is the tolerated one.
func (p *pace) react(queue, trip time.Duration, now time.Time) {
	elapsed := now.Sub(p.heard)
	p.queue = (3*p.queued(now) + queue) / 4
	p.heard = now
	p.recent[p.samples%len(p.recent)] = queue
	p.samples++

	bare := max(trip-queue, time.Millisecond)
	chunkTime := p.wireTime(object.ChunkBytes)
	target := toleratedQueue + chunkTime/2
	standing := slices.Min(p.recent[:])
	fit := float64(bare+target) / float64(bare+standing) // under 1 when the queue is too long
	if fit < 1 || p.limited {
		p.rate *= 1 + (min(fit, maxGrowth)-1)*gain*min(1, float64(elapsed)/float64(trip))
	}
	if standing < target/2 && chunkTime > 0 {
		resting := restingShare * object.ChunkBytes / chunkTime.Seconds()
		p.rate += max(0, resting-p.rate) * min(1, float64(elapsed)/float64(recovery))
	}
	if chunkTime > 2*timingError {
		p.rate = min(p.rate, fullShare*object.ChunkBytes/(chunkTime-timingError).Seconds())
	}
	least := leastBytesPerSecond
	if chunkTime > 0 {
		least = max(least, leastShare*object.ChunkBytes/chunkTime.Seconds())
	}
	p.rate = min(max(p.rate, least), mostBytesPerSecond)
	p.brake = min(1, max(fit, least/p.rate))
	p.limited = false
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
