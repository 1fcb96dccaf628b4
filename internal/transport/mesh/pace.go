package mesh

import (
	"math"
	"sync"
	"time"
)

// When many boxes start together, their handshakes can be more than the processors or the links have time for. If those that are late
// are given up and begun again, none ends. So while handshakes are slow a box begins fewer of its own accord, and allows each more time.

const (
	// The window is how many handshakes that nobody waits on may be under way. A prompt one adds one, and a slow one halves it.
	leastDialWindow = 1
	firstDialWindow = 4
	mostDialWindow  = 32
	// slowHandshake is longer than the round trips of a spliced connection between the farthest sites.
	slowHandshake = 700 * time.Millisecond
	// Each step of a dial is allowed twice as much longer as handshakes have lately taken, up to mostStretch times its usual time.
	mostStretch   = 3
	slackHalfLife = 5 * time.Second
	// turnsPerHandshake is how often the two ends wait for a processor or a link.
	turnsPerHandshake = 8
)

// A dialPace follows how long this box's handshakes take.
type dialPace struct {
	mu     sync.Mutex
	window int
	// slack is as of slowAt.
	slack  time.Duration
	slowAt time.Time
}

// noteHandshake takes how long a dial took, if the other box was there.
func (p *dialPace) noteHandshake(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if took < slowHandshake {
		p.window = min(p.window+1, mostDialWindow)
		return
	}
	p.window = max(p.window/2, leastDialWindow)
	p.slack = max(p.slackLocked(), 2*took)
	p.slowAt = time.Now()
}

// noteFailure lets boxes that are simply down be tried many at a time. They cost nothing but the wait.
func (p *dialPace) noteFailure() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.slackLocked() < slowHandshake {
		p.window = min(p.window+1, mostDialWindow)
	}
}

func (p *dialPace) slackLocked() time.Duration {
	return time.Duration(float64(p.slack) * math.Exp2(-float64(time.Since(p.slowAt))/float64(slackHalfLife)))
}

func (p *dialPace) read() (window int, slack time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.window, p.slackLocked()
}

// spareDialsLocked is how many more handshakes this box may begin, of those that nobody waits on.
func (m *Mesh) spareDialsLocked() int {
	window, _ := m.pace.read()
	return window - m.upkeep.unawaited
}

// allowed is the time for one step of a dial, at either end or at a NAT relay. A box that has yet to finish a handshake knows only its own lateness.
func (m *Mesh) allowed(usual time.Duration) time.Duration {
	_, slack := m.pace.read()
	return usual + min(max(slack, turnsPerHandshake*m.cfg.Liveness.Lateness()), (mostStretch-1)*usual)
}
