package service

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service/hosting"
)

// maxHosted bounds the services on one box, each of which keeps its module and its machine code on disk.
const maxHosted = 16

// hosted is a service that runs on this box. Services.mu guards it.
type hosted struct {
	name object.Name
	copy *hosting.Copy
	// alive ends, and any load with it, once the copy has been stopped and its last call has left.
	alive context.Context
	end   context.CancelFunc
	// current answers calls, and next is loading to replace it. Either may be nil.
	current, next *version
	calls         int
	// called is set from a call until the next tick.
	called bool
	// lastRead is the files that the last call opened, and usual is those that the call before it opened too.
	lastRead, usual []object.Name
	// others is the other copies, and invited is the boxes that are starting one or have been asked lately.
	others     []hosting.Host
	invited    map[roster.Box]hosting.Move
	registered time.Time
	arbiter    arbiter
	standIns   map[roster.Site]roster.Member
	// checking is set while the catalogue is being asked for a new version.
	checking bool
	// These are when a failure, and when a success, was last sent to the service's log.
	failureLogged, successLogged time.Time
}

func (s *Services) powersOf(service object.Name) *object.Powers {
	return s.Catalog.Bucket(service.Bucket()).Powers
}

// mayRun keeps a service that has powers off an ordinary box, which may be stolen.
func (s *Services) mayRun(service object.Name) bool {
	powers := s.powersOf(service)
	return powers == nil || s.Net.Self().Trusted && !powers.IsWritable(service.Key())
}

// admit counts a call to a service, starting the service if the call asks. It returns nil if it doesn't run here.
func (s *Services) admit(from roster.Member, c call) *hosted {
	if !s.mayRun(c.Name) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.hosted[c.Name]
	if h == nil && c.Start {
		s.evictLocked(c.Name, true)
		h = s.startLocked(c.Name, "it was called, and no copy was within reach")
	}
	if h != nil {
		h.calls++
		h.called = true
		if !from.Trusted && s.powersOf(c.Name) != nil {
			from = s.standInLocked(h, from.Site, c.Distances)
		}
		h.copy.Called(time.Now(), from, c.Distances)
	}
	return h
}

// standInLocked is the trusted box nearest to a site. A service that can't follow its callers onto ordinary boxes counts their calls as that one's.
func (s *Services) standInLocked(h *hosted, site roster.Site, distances hosting.Distances) roster.Member {
	standIn, known := h.standIns[site]
	if known && distances == nil {
		return standIn
	}
	standIn = s.Net.Self()
	others := slices.SortedFunc(maps.Keys(distances), func(a, b roster.Site) int { return cmp.Compare(distances[a], distances[b]) })
	for _, near := range append([]roster.Site{site}, others...) {
		if near == standIn.Site {
			break
		}
		if trusted := s.trustedIn(near); len(trusted) > 0 {
			standIn = roster.Pick(trusted, roster.Score(h.name, 0), 1)[0]
			break
		}
	}
	h.standIns[site] = standIn
	return standIn
}

func (s *Services) leave(h *hosted) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h.calls--
	if s.hosted[h.name] != h {
		h.closeIfUnused()
	}
}

// closeIfUnused frees all that a stopped copy holds, unless a call still needs it.
func (h *hosted) closeIfUnused() {
	if h.calls > 0 {
		return
	}
	h.end()
	if h.current != nil {
		h.current.program.Close()
	}
}

func (s *Services) startLocked(name object.Name, reason string) *hosted {
	if len(s.hosted) >= maxHosted || s.alive.Err() != nil {
		return nil
	}
	h := &hosted{name: name, copy: hosting.NewCopy(time.Now(), s.Net.Self(), s.IdleAfter), invited: map[roster.Box]hosting.Move{}}
	h.standIns = map[roster.Site]roster.Member{}
	h.alive, h.end = context.WithCancel(s.alive)
	s.hosted[name] = h
	if reason != "" {
		s.recordLocked(h, placement.Clone, reason)
	}
	s.startTicking()
	return h
}

// evictLocked makes room for a service, if it can.
func (s *Services) evictLocked(newcomer object.Name, callWaiting bool) {
	if len(s.hosted) < maxHosted {
		return
	}
	if victim := s.victimLocked(newcomer, callWaiting); victim != nil {
		s.recordLocked(victim, placement.Dissolve, "the box is full, and this was out of use, or the least called of the bucket that had most")
		s.stopLocked(victim)
	}
}

// stopLocked dissolves a copy. Calls in hand finish first.
func (s *Services) stopLocked(h *hosted) {
	if s.hosted[h.name] != h {
		return
	}
	delete(s.hosted, h.name)
	h.closeIfUnused()
	s.routes[h.name] = &route{hosts: slices.Clone(h.others), used: time.Now()}
	go s.register(h, registration{Name: h.name, Gone: true})
}

func (s *Services) stopAll() {
	s.end()
	s.sandbox.Stop()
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
	maps.DeleteFunc(s.routes, func(_ object.Name, r *route) bool { return now.Sub(r.used) > hosting.Steady(s.IdleAfter) })
	for _, h := range s.hosted {
		s.maintainLocked(now, h)
	}
	return listed || len(s.hosted)+len(s.routes) > 0
}

func (s *Services) maintainLocked(now time.Time, h *hosted) {
	if !s.mayRun(h.name) {
		s.recordLocked(h, placement.Dissolve, "its bucket's services now run only on trusted boxes")
		s.stopLocked(h)
		return
	}
	if h.current == nil {
		if h.calls == 0 && (h.next == nil || h.next.err != nil) {
			s.stopLocked(h)
		}
		return
	}
	if now.Sub(h.registered) >= s.renewEvery() {
		h.registered = now
		go s.register(h, registration{Name: h.name})
	}
	if !h.checking {
		h.checking = true
		go s.compileNewVersion(h)
	}
	h.current.program.Resize(h.copy.NeedsWorker(now))

	around := hosting.Surroundings{
		Cost:      hosting.Cost{CompileTime: h.current.program.CompileTime, ResidentBytes: h.current.program.ResidentBytes},
		Distances: s.distances(),
		Others:    slices.Clone(h.others),
		Mates:     s.trustedIn(s.Net.Self().Site),
	}
	for _, move := range h.invited {
		around.Others = append(around.Others, move.To)
		around.Moving = around.Moving || move.Rule != placement.Ahead
	}
	move, ok := h.copy.Decide(now, around)
	switch {
	case ok && move.Rule == placement.Dissolve:
		s.recordLocked(h, move.Rule, move.Reason)
		s.stopLocked(h)
	case ok:
		s.inviteLocked(h, move)
	case h.called: // so that a copy ahead outlives the last call no longer than this one does
		for _, move := range h.copy.Ahead(around) {
			for _, place := range s.placesIn(move.To.Site, h.name, around.Others) {
				move.To = place
				s.inviteLocked(h, move)
			}
		}
	}
	h.called = false
}

// compileNewVersion starts compiling a new version where the old one runs, before a call asks for it.
func (s *Services) compileNewVersion(h *hosted) {
	ctx, cancel := context.WithTimeout(s.alive, callTimeout)
	defer cancel()
	newest, err := s.newest(ctx, api.Query{Name: h.name})
	s.mu.Lock()
	defer s.mu.Unlock()
	h.checking = false
	switch {
	case s.hosted[h.name] != h: // it has been stopped meanwhile
	case err == nil:
		wasLoading := h.next != nil
		wanted := s.loadLocked(h, newest.Record)
		if wanted != h.current && !wasLoading {
			s.recordLocked(h, placement.Ahead, "a new version is compiled where the old one runs")
		}
	case object.AsRefusal(err).Reason == object.NotFound:
		s.recordLocked(h, placement.Dissolve, "the service was deleted")
		s.stopLocked(h)
	}
}
