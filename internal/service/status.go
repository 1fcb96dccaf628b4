package service

import (
	"cmp"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
)

// Stats describes a box's part in services, for operators.
type Stats struct {
	// Calls is how many this box's own clients have made, and Failed how many of those were refused with a 5xx.
	Calls, Failed uint64
	// Hosted is how many services are compiled here, or being compiled.
	Hosted int
}

// Stats describes the box now.
func (s *Services) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Stats{Calls: s.called.Load(), Failed: s.failed.Load(), Hosted: len(s.hosted)}
}

// Running gives the version of a service that has a worker on this box, if one has.
func (s *Services) Running(name object.Name) (object.Version, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h := s.hosted[name]; h != nil && h.current != nil && h.current.program.HasWorker() {
		return h.current.record.Version, true
	}
	return 0, false
}

func (s *Services) recordLocked(h *hosted, rule placement.Rule, reason string) {
	decision := placement.Decision{At: time.Now(), Rule: rule, Name: h.name, Reason: "as a running service: " + reason}
	if v := cmp.Or(h.next, h.current); v != nil {
		decision.Version = v.record.Version
	}
	s.Decided(decision)
	s.Log.Info("placed a service", "rule", rule, "name", h.name, "reason", reason)
}
