package locate

import (
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
)

const (
	// rehomeTime is how long the mesh may take to give up a silent home, and to reach a hidden box through another.
	rehomeTime = 5 * time.Second
	// redialTime is how long a dial may spend on two silent homes before it tries a third.
	redialTime = time.Second
	// onsetLife is how long a silence is remembered after a question last met it. By then the mesh may have forgotten hearing the box.
	onsetLife = time.Minute
)

// onsets has when the silences of hidden boxes and of homes were first met. The mesh can't say, since it forgives a suspect every few seconds.
type onsets struct {
	mu    sync.Mutex
	byBox map[roster.Box]silence
}

type silence struct{ began, lastMet time.Time }

// meet notes that a question has found a box silent, and returns when the first question to meet that silence was asked.
func (o *onsets) meet(box roster.Box, heard, asked time.Time) time.Time {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byBox == nil {
		o.byBox = map[roster.Box]silence{}
	}
	s, known := o.byBox[box]
	if !known {
		maps.DeleteFunc(o.byBox, func(_ roster.Box, s silence) bool { return s.isStale() })
	}
	if s.isStale() || heard.After(s.began) {
		s.began = asked
	}
	s.lastMet = time.Now()
	o.byBox[box] = s
	return s.began
}

func (s silence) isStale() bool { return time.Since(s.lastMet) > onsetLife }

// rehomingTime is how much longer than usual a question must wait for a new way to a hidden box.
// That time runs from the onset of a silence, so later questions get only what is left of it.
func (l *Locator) rehomingTime(box roster.Box, asked time.Time) time.Duration {
	lostAt, replaceable := l.homeLost(box, asked)
	if !replaceable {
		return 0
	}
	heard := l.Net.Link(box).Heard
	silentAt := l.onsets.meet(box, heard, asked)
	if heard.After(lostAt) { // the home may have come back unheard, and been lost again
		lostAt = silentAt
	}
	left := max(lostAt.Add(rehomeTime).Sub(asked), silentAt.Add(redialTime).Sub(asked))
	return min(max(left, 0), rehomeTime)
}

// homeLost reports whether a home between this box and a hidden one is silent, and another can replace it. If so, it says when the latest was lost.
func (l *Locator) homeLost(box roster.Box, asked time.Time) (at time.Time, replaceable bool) {
	members := l.Catalog.Roster()
	member, _ := members.Lookup(box)
	if !member.Hidden() || member.Site == l.self.Site {
		return time.Time{}, false
	}
	self, _ := members.Lookup(l.self.Box)
	theirs := member.Reach.Unpack().Homes
	ours := self.Reach.Unpack().Homes
	for _, home := range slices.Concat(theirs[:], ours[:]) {
		if home == "" {
			continue
		}
		l.Net.Probe(home)
		if link := l.Net.Link(home); link.Suspect {
			if began := l.onsets.meet(home, link.Heard, asked); began.After(at) {
				at = began
			}
		}
	}
	return at, !at.IsZero() && slices.ContainsFunc(members.Homes(box, theirs), func(home roster.Member) bool {
		return home.Site != l.self.Site && !l.Net.Link(home.Box).Suspect
	})
}
