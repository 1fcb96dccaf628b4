package publish

import (
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/roster"
)

// faultyFor is how long a failing disk is asked last. It takes nothing, so it would otherwise be preferred as the emptiest.
const faultyFor = 10 * time.Minute

// disks is a publisher's estimate of every box's floor, and it costs no message.
// Each record names its first holders, and each receipt corrects what moves and restarts have hidden.
type disks struct {
	mu     sync.Mutex
	floors map[roster.Box]int64
	faults map[roster.Box]time.Time // of those whose last receipt told of one
}

func (d *disks) observe(c ledger.Change) {
	sign := int64(1)
	if c.Released {
		sign = -1
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, box := range c.Record.Holders {
		d.floors[box] = max(0, d.floors[box]+sign*c.Record.Size)
	}
}

func (d *disks) correct(box roster.Box, r receipt) {
	const most = 1 << 60 // an untrusted number must not overflow a sum
	d.mu.Lock()
	defer d.mu.Unlock()
	d.floors[box] = min(max(r.FloorBytes, 0), most)
	delete(d.faults, box)
	if r.Fault != "" {
		d.faults[box] = time.Now()
	}
}

func (d *disks) isFaulty(box roster.Box) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	at, ok := d.faults[box]
	return ok && time.Since(at) < faultyFor
}

func (d *disks) estimate(box roster.Box) int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.floors[box]
}
