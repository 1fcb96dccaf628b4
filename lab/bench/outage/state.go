// Package outage works out, from faults alone, which boxes were running and which could reach each other.
package outage

import (
	"slices"
	"sync"

	"harborline.example/tidewater/lab/bench/workload"
)

// A State is the network as the workload's events so far have left it. It is safe for concurrent use.
type State struct {
	workload *workload.Workload

	mu                     sync.RWMutex
	killed, paused, slowed map[string]bool
	cutOff                 []string
	// lead is how many more boxes the sites in cutOff have than all the others.
	lead int
}

// NewState starts with every box running and nothing cut.
func NewState(w *workload.Workload) *State {
	s := &State{workload: w, killed: map[string]bool{}, paused: map[string]bool{}, slowed: map[string]bool{}}
	s.cut(nil)
	return s
}

// Apply takes in the next event.
func (s *State) Apply(e workload.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch e.Op {
	case workload.Cut:
		s.cut(e.Sites())
	case workload.Heal:
		s.cut(nil)
	case workload.Kill, workload.Start:
		for _, box := range s.workload.Targets(e.Box) {
			s.killed[box] = e.Op == workload.Kill
			s.paused[box] = s.paused[box] && !s.killed[box]
		}
	case workload.SlowLink, workload.SlowDisk, workload.SlowCPU, workload.Recover:
		for _, box := range s.workload.Targets(e.Box) {
			s.slowed[box] = e.Op.Slows()
		}
	case workload.Pause, workload.Resume:
		for _, box := range s.workload.Targets(e.Box) {
			s.paused[box] = e.Op == workload.Pause && !s.killed[box]
		}
	}
}

func (s *State) cut(sites []string) {
	s.cutOff = sites
	s.lead = 0
	for _, site := range s.workload.Sites {
		if slices.Contains(sites, site.Name) {
			s.lead += site.Boxes
		} else {
			s.lead -= site.Boxes
		}
	}
}

// Running reports whether the box is neither killed nor paused.
func (s *State) Running(box string) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return !s.killed[box] && !s.paused[box]
}

// Slowed reports whether the box has a slowdown.
func (s *State) Slowed(box string) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.slowed[box]
}

// Live reports whether the box is running, and on the side of any cut that has more boxes.
// When the sides are equal, neither has more.
func (s *State) Live(box string) bool {
	if !s.Running(box) {
		return false
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	if slices.Contains(s.cutOff, workload.SiteOf(box)) {
		return s.lead > 0
	}
	return s.lead < 0
}

// Remedies lists the events that would end every outage.
func (s *State) Remedies() []workload.Event {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var events []workload.Event
	if s.cutOff != nil {
		events = append(events, workload.Event{Op: workload.Heal})
	}
	for _, site := range s.workload.Sites {
		for _, box := range site.BoxNames() {
			if s.slowed[box] {
				events = append(events, workload.Event{Op: workload.Recover, Box: box})
			}
			if s.killed[box] {
				events = append(events, workload.Event{Op: workload.Start, Box: box})
			} else if s.paused[box] {
				events = append(events, workload.Event{Op: workload.Resume, Box: box})
			}
		}
	}
	return events
}
