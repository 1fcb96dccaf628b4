package figures

import (
	"time"

	"harborline.example/tidewater/lab/bench/history"
)

// screenTime is how long after a client's read its further reads count as parts of the same screen.
const screenTime = 250 * time.Millisecond

// A screen is the reads that one client makes together. A rider sees it when the slowest has come.
type screen struct {
	due, wait time.Duration
	phase     string
	hasFailed bool
}

// addToScreen takes scored reads in the order in which they were due.
func (c *computer) addToScreen(row history.Row) {
	s, isOpen := c.screens[row.Client]
	if isOpen && row.Due-s.due > screenTime {
		c.countScreen(s)
		isOpen = false
	}
	if !isOpen {
		s = screen{due: row.Due, phase: row.Phase}
	}
	s.wait = max(s.wait, row.Wait)
	s.hasFailed = s.hasFailed || row.Outcome != history.OK
	c.screens[row.Client] = s
}

// closeScreens follows the last read.
func (c *computer) closeScreens() {
	for _, s := range c.screens {
		c.countScreen(s)
	}
	c.screens = nil
}

func (c *computer) countScreen(s screen) { c.phase(s.phase).screens.add(s.wait, !s.hasFailed) }
