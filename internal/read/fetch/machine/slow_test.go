package machine

import (
	"slices"
	"testing"

	"harborline.example/tidewater/internal/roster"
)

// withContacts is a script's view, with more to say of some boxes.
type withContacts struct {
	*script
	contacts map[roster.Box]Contact
}

func (v withContacts) Contact(box roster.Box) Contact { return v.contacts[box] }

func TestASlowSourceIsAskedLast(t *testing.T) {
	holder := Source{Box: "holder", Site: "here", Mate: true, RTT: 2 * ms}
	s := play(t, holder, near, far)
	s.view = withContacts{script: s, contacts: map[roster.Box]Contact{"holder": {Slow: true, Service: 300 * ms}, "near": {Slow: true, Service: 100 * ms}}}
	s.want("a", Start, 0).then("ask far for 0")
	s.refuse("far", 0, Absent).then("ask near for 0")
	s.refuse("near", 0, Absent).then("ask holder for 0")
}

func TestALateLeadIsHedgedWithinTheBudgetOnlyIfTheDelayIsItsOwn(t *testing.T) {
	second := Source{Box: "second", Site: "here", Role: Lead, Mate: true, RTT: 2 * ms}
	s := play(t, lead, second)
	contacts := map[roster.Box]Contact{}
	s.view = withContacts{script: s, contacts: contacts}
	for chunk := range 2 * hedgeBurst {
		s.want("a", Start, chunk)
	}
	s.effects()
	s.after(40 * ms).then("doubt lead")
	contacts["lead"] = Contact{Service: 100 * ms}
	effects := s.after(40 * ms).effects()
	if !slices.Contains(effects, "ask second for 0") || s.Stats().Hedges != hedgeBurst {
		t.Errorf("it made %d hedges: %v", s.Stats().Hedges, effects)
	}
}

func TestThousandsOfLateJobsAskForFewTicks(t *testing.T) {
	s := play(t, lead)
	for range 1000 {
		s.rec.Version++
		s.now += ms
		s.want("a", Start, 0).effects()
	}
	ticks := 0
	for end := s.now + 2000*ms; s.now < end; s.now = s.Flush(s.now).Wake {
		s.ring(s.now) // which happens once to each, as it joins
		if s.wake <= s.now {
			ticks++
			s.Tick(s.now)
		}
	}
	if ticks > 40 {
		t.Errorf("it asked for %d ticks in 2 s", ticks)
	}
}

func TestWhenAStartsFirstChunkIsHedgedTheOthersFollowAtOnce(t *testing.T) {
	s := play(t, near, far)
	wake := s.want("ann", Start, 0, 1, 2).Flush(s.now).Wake
	s.after(wake-s.now).then("ask far for 0", "doubt near")
	s.after(0).then("ask far for 1", "ask far for 2", "doubt near")
}
