package meeting

import (
	"fmt"
	"time"
)

const (
	// collapseWindow outlasts an election, and the longest that a read is held.
	collapseWindow = 30 * time.Second
	// mostTries is for each live read, over all machines and the whole window.
	mostTries = 2
	// fewestEvents keeps a handful of reads, or of publishes, from ending a run.
	fewestEvents = 20
)

// Counts are a machine's since the clock started.
type Counts struct {
	// Reads have ended, at live boxes that the workload has not slowed. Tries are the boxes asked.
	Reads, Tries int64
	// Publishes have been sent to a live box, and Acknowledged have succeeded.
	Publishes, Acknowledged int64
}

func (c Counts) plus(other Counts, times int64) Counts {
	return Counts{
		Reads:        c.Reads + times*other.Reads,
		Tries:        c.Tries + times*other.Tries,
		Publishes:    c.Publishes + times*other.Publishes,
		Acknowledged: c.Acknowledged + times*other.Acknowledged,
	}
}

// A collapseJudge keeps the network's totals, once a second, for the last collapseWindow.
type collapseJudge struct {
	past []totalsAt
}

type totalsAt struct {
	at time.Time
	Counts
}

// add takes in the totals, and says why the network has collapsed, or nothing.
func (j *collapseJudge) add(totals Counts, now time.Time) string {
	if len(j.past) > 0 && now.Sub(j.past[len(j.past)-1].at) < time.Second {
		return ""
	}
	j.past = append(j.past, totalsAt{at: now, Counts: totals})
	for len(j.past) > 1 && now.Sub(j.past[1].at) >= collapseWindow {
		j.past = j.past[1:]
	}
	lately := totals.plus(j.past[0].Counts, -1)
	switch {
	case now.Sub(j.past[0].at) < collapseWindow:
	case lately.Reads >= fewestEvents && lately.Tries > mostTries*lately.Reads:
		return fmt.Sprintf("for %v, reads took %.1f tries each", collapseWindow, float64(lately.Tries)/float64(lately.Reads))
	case lately.Publishes >= fewestEvents && lately.Acknowledged == 0:
		return fmt.Sprintf("for %v, none of %d publishes succeeded", collapseWindow, lately.Publishes)
	}
	return ""
}
