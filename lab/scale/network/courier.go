package network

import (
	"sync"
	"time"

	"harborline.example/tidewater/lab/scale/machine"
)

const (
	// calendarSteps is over two minutes, which is the longest that TCP waits. A later visit comes early, and is booked again.
	calendarSteps = 1 << 17
	// visitsPerGoroutine divides a busy step's visits among the host's cores.
	visitsPerGoroutine = 64
)

// A courier visits connections when their segments are due. It is a timing wheel, which costs far less than a timer for each.
type courier struct {
	calendar [calendarSteps]struct {
		sync.Mutex
		conns []*conn
	}
}

// now is the simulated time, as a Duration so that it is small and quick to compare.
func (*courier) now() time.Duration { return time.Duration(time.Now().UnixNano()) }

// visit books a visit, for the next step at the earliest.
func (c *courier) visit(to *conn, at time.Duration) {
	at = max(at, c.now()+machine.Step)
	day := &c.calendar[at/machine.Step%calendarSteps]
	day.Lock()
	defer day.Unlock()
	day.conns = append(day.conns, to)
}

func (c *courier) run() {
	for {
		time.Sleep(machine.Step)
		now := c.now()
		day := &c.calendar[now/machine.Step%calendarSteps]
		day.Lock()
		conns := day.conns
		day.conns = nil
		day.Unlock()
		for len(conns) > visitsPerGoroutine {
			go deliverAll(conns[:visitsPerGoroutine], now)
			conns = conns[visitsPerGoroutine:]
		}
		go deliverAll(conns, now)
	}
}

func deliverAll(conns []*conn, now time.Duration) {
	for _, c := range conns {
		c.deliver(now)
	}
}
