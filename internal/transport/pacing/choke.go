package pacing

import "time"

// Starts are never held back, so readers can ask for more than an uplink carries. Every answer is then late, and
// the usual cure for a late answer, which is to ask again elsewhere, keeps the link full long after they stop.
const (
	// chokedDelay is more than paced bulk ever causes, or one start on the thinnest uplink.
	chokedDelay = 60 * time.Millisecond
	// excuseFactor times the usual delay is what the unluckiest connection may wait, up to maxExcuse.
	excuseFactor = 8
	maxExcuse    = 10 * time.Second
)

// Choked reports whether this site's uplink has no room for a byte that may not be needed.
func (p *Pacer) Choked() bool { return p.Excuse() > 0 }

// Excuse is how much of the lateness of bytes from another site may be the doing of this site's own uplink.
func (p *Pacer) Excuse() time.Duration {
	p.uplink.mu.Lock()
	defer p.uplink.mu.Unlock()
	if delay := p.uplink.pace.delayed(time.Now()); delay > chokedDelay {
		return min(excuseFactor*delay, maxExcuse)
	}
	return 0
}
