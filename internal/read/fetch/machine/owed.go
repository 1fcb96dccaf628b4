package machine

import (
	"time"

	"harborline.example/tidewater/internal/roster"
)

// owed is all that has been asked of boxes in other sites, for the chunks that have yet to come.
type owed struct {
	// The debts are in the order in which they were made.
	first, last *debt
	// byBox counts those that have not been refused.
	byBox map[roster.Box]int
}

// A debt is one such request.
type debt struct {
	box        roster.Box
	sent, rtt  time.Duration
	flight     flight
	isCounted  bool
	prev, next *debt
}

func (o *owed) add(from Source, now time.Duration) *debt {
	d := &debt{box: from.Box, sent: now, rtt: from.RTT, isCounted: true, prev: o.last}
	if o.last == nil {
		o.first = d
	} else {
		o.last.next = d
	}
	o.last = d
	o.byBox[d.box]++
	return d
}

// uncount follows a refusal.
func (o *owed) uncount(d *debt) {
	if !d.isCounted {
		return
	}
	d.isCounted = false
	o.byBox[d.box]--
	if o.byBox[d.box] == 0 {
		delete(o.byBox, d.box)
	}
}

// remove must be called once for each debt.
func (o *owed) remove(d *debt) {
	o.uncount(d)
	if d.prev == nil {
		o.first = d.next
	} else {
		d.prev.next = d.next
	}
	if d.next == nil {
		o.last = d.prev
	} else {
		d.next.prev = d.prev
	}
	d.prev = nil
	d.next = nil
}

// oldest is nil if nothing is owed. Of several that were made together, it is the first to be due.
func (o *owed) oldest() *debt {
	oldest := o.first
	for d := oldest; d != nil && d.sent == oldest.sent; d = d.next {
		if d.rtt < oldest.rtt {
			oldest = d
		}
	}
	return oldest
}
