package service

import (
	"context"
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service/hosting"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// maxHosted bounds the services on one box, each of which keeps its module in memory.
	maxHosted = 16
	// maxInvitations is how many boxes one copy may have compiling at its request.
	maxInvitations = 4
)

// hosted is a service that runs on this box. Services.mu guards it.
type hosted struct {
	name object.Name
	copy *hosting.Copy
	// current answers calls, and next is loading to replace it. Either may be nil.
	current, next *version
	calls         int
	// others is the other copies, and invited is the boxes that are starting one or have just declined.
	others     []hosting.Host
	invited    map[roster.Box]hosting.Host
	registered time.Time
	peeking    bool
	// logged is when a failure, and when a success, was last sent to the service's log.
	logged [2]time.Time
}

// admit counts a call to a service, starting the service if the call asks. It returns nil if it doesn't run here.
func (s *Services) admit(from roster.Member, c call) *hosted {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.hosted[c.Name]
	if h == nil && c.Start {
		s.evictLocked()
		h = s.startLocked(c.Name, "it was called, and no copy was within reach")
	}
	if h != nil {
		h.calls++
		h.copy.Called(time.Now(), from, c.Distances)
	}
	return h
}

func (s *Services) leave(h *hosted) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h.calls--; h.calls == 0 && s.hosted[h.name] != h && h.current != nil {
		h.current.program.Close()
	}
}

func (s *Services) startLocked(name object.Name, reason string) *hosted {
	if len(s.hosted) >= maxHosted || s.alive.Err() != nil {
		return nil
	}
	h := &hosted{name: name, copy: hosting.NewCopy(time.Now(), s.Net.Self(), s.IdleAfter), invited: map[roster.Box]hosting.Host{}}
	s.hosted[name] = h
	if reason != "" {
		s.recordLocked(h, placement.Clone, reason)
	}
	s.rouse()
	return h
}

// evictLocked makes room for a service that has to run here, at the expense of the least called.
func (s *Services) evictLocked() {
	if len(s.hosted) < maxHosted {
		return
	}
	var poorest *hosted
	for _, h := range s.hosted {
		if h.calls == 0 && (poorest == nil || h.copy.Rate() < poorest.copy.Rate()) {
			poorest = h
		}
	}
	if poorest != nil {
		s.recordLocked(poorest, placement.Dissolve, "the box is full, and this was its least called service")
		s.stopLocked(poorest)
	}
}

// stopLocked dissolves a copy. Calls in hand finish first.
func (s *Services) stopLocked(h *hosted) {
	if s.hosted[h.name] != h {
		return
	}
	delete(s.hosted, h.name)
	if h.calls == 0 && h.current != nil {
		h.current.program.Close()
	}
	s.routes[h.name] = &route{hosts: slices.Clone(h.others), used: time.Now()}
	go s.register(h, registration{Name: h.name, Gone: true})
}

func (s *Services) stopAll() {
	s.end()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, h := range s.hosted {
		s.stopLocked(h)
	}
}

// tick applies the rules to every service here, and reports whether there is any reason to tick again.
func (s *Services) tick(now time.Time) bool {
	listed := s.directory.expire(now)
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.routes, func(_ object.Name, r *route) bool { return now.Sub(r.used) > s.IdleAfter })
	for _, h := range s.hosted {
		s.tendLocked(now, h)
	}
	return listed || len(s.hosted)+len(s.routes) > 0
}

func (s *Services) tendLocked(now time.Time, h *hosted) {
	if h.current == nil {
		if h.calls == 0 && (h.next == nil || h.next.err != nil) {
			s.stopLocked(h)
		}
		return
	}
	if now.Sub(h.registered) >= s.renewEvery() {
		h.registered = now
		go s.register(h, registration{Name: h.name, Rate: h.copy.Rate()})
	}
	if !h.peeking {
		h.peeking = true
		go s.warmSuccessor(h)
	}
	h.current.program.Trim()

	self := s.Net.Self()
	move, ok := h.copy.Decide(now, hosting.Surroundings{
		Cost:      hosting.Cost{CompileTime: h.current.program.CompileTime, ResidentBytes: h.current.program.ResidentBytes},
		Distances: s.distances(),
		Others:    slices.AppendSeq(slices.Clone(h.others), maps.Values(h.invited)),
		Mates: slices.DeleteFunc(slices.Clone(s.Catalog.Roster().In(self.Site)), func(m roster.Member) bool {
			return !m.Trusted || m.Draining || s.Net.Link(m.Box).Suspect
		}),
		Moving: len(h.invited) > 0,
	})
	switch {
	case !ok:
	case move.Rule == placement.Dissolve:
		s.recordLocked(h, move.Rule, move.Reason)
		s.stopLocked(h)
	case len(h.invited) < maxInvitations:
		h.invited[move.To.Box] = move.To
		go s.invite(h, move)
	}
}

// warmSuccessor starts compiling a new version where the old one runs, before a call asks for it.
func (s *Services) warmSuccessor(h *hosted) {
	ctx, cancel := context.WithTimeout(s.alive, callTimeout)
	defer cancel()
	newest, err := s.newest(ctx, api.Query{Name: h.name})
	s.mu.Lock()
	defer s.mu.Unlock()
	h.peeking = false
	switch {
	case s.hosted[h.name] != h:
	case err == nil:
		if before := h.next; s.loadLocked(h, newest.Record) != h.current && before == nil {
			s.recordLocked(h, placement.Ahead, "a new version is compiled where the old one runs")
		}
	case object.AsRefusal(err).Reason == object.NotFound:
		s.recordLocked(h, placement.Dissolve, "the service was deleted")
		s.stopLocked(h)
	}
}

// invite carries out a clone or a migration. Calls go on being answered here until the other box is ready.
func (s *Services) invite(h *hosted, move hosting.Move) {
	ctx, cancel := context.WithTimeout(s.alive, min(loadTimeout, 3*max(s.IdleAfter, callTimeout)))
	defer cancel()
	_, err := ask[struct{}](ctx, s.Net, move.To.Box, peer.KindServiceInvite, peer.Urgent, h.name)
	if err != nil {
		s.Log.Info("a box did not take a service", "name", h.name, "box", move.To.Box, "err", err)
		select { // Staying on the list for a while is what keeps it from being asked again at once.
		case <-ctx.Done():
		case <-time.After(s.IdleAfter / 2):
		}
	}
	to, _ := s.Catalog.Roster().Lookup(move.To.Box)
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(h.invited, move.To.Box)
	if err != nil {
		return
	}
	s.recordLocked(h, move.Rule, "to "+string(move.To.Box)+": "+move.Reason)
	h.copy.Cloned(move.To.Box, move.To.Site)
	if to.Trusted {
		h.others = append(h.others, move.To)
	}
	if move.Rule == placement.Migrate {
		s.stopLocked(h)
	}
}

// serveInvitation returns once this box can answer calls to the service, and the directory knows.
func (s *Services) serveInvitation(ctx context.Context, _ roster.Member, name object.Name) (none struct{}, err error) {
	if self, _ := s.Catalog.Roster().Lookup(s.Net.Self().Box); !isService(name) || self.Draining {
		return none, errNotHere
	}
	s.mu.Lock()
	h := s.hosted[name]
	if h == nil {
		h = s.startLocked(name, "")
	}
	if h == nil {
		s.mu.Unlock()
		return none, object.Refuse(object.NoRoom, "this box already runs %d services", maxHosted)
	}
	h.calls++
	s.mu.Unlock()
	defer s.leave(h)
	if _, _, err := s.versionFor(ctx, h, call{Name: name}); err != nil {
		return none, err
	}
	s.register(h, registration{Name: name})
	return none, nil
}
