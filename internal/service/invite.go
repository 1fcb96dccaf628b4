package service

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service/hosting"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// One copy keeps at most maxAhead boxes ready for calls that may come, and has
	// maxMoves more compiling for calls that have.
	maxAhead = 16
	maxMoves = 4
	// maxNearby bounds the boxes of one site that a copy deals with.
	maxNearby = 16
	// maxUsualFiles bounds the files that are prefetched with a service, a window of each.
	maxUsualFiles = 8
	// inviteSteadyTimes is how many of hosting's Steady times a box has to take an invitation, within loadTimeout.
	inviteSteadyTimes = 3
)

// An invitation asks a box to be ready for calls to a service. It is how a copy is cloned, migrated or put ahead.
type invitation struct {
	Name object.Name `cbor:"1,keyasint"`
	// Files is what its calls usually open.
	Files []object.Name `cbor:"2,keyasint,omitempty"`
}

// nearbyBoxes is a site's boxes that can be reached and are staying, other than this one.
func (s *Services) nearbyBoxes(site roster.Site) []roster.Member {
	boxes := slices.DeleteFunc(slices.Clone(s.Catalog.Roster().In(site)), func(m roster.Member) bool {
		return m.Box == s.Net.Self().Box || m.Draining || s.Net.Link(m.Box).Suspect
	})
	return boxes[:min(len(boxes), maxNearby)]
}

func (s *Services) trustedIn(site roster.Site) []roster.Member {
	return slices.DeleteFunc(s.nearbyBoxes(site), func(m roster.Member) bool { return !m.Trusted })
}

// placesIn is where a service must be to answer a whole site: on one trusted box, or else on every box, if it may.
func (s *Services) placesIn(site roster.Site, name object.Name, copies []hosting.Host) (places []hosting.Host) {
	boxes := s.nearbyBoxes(site)
	trusted := s.trustedIn(site)
	hasCopy := func(m roster.Member) bool { return slices.Contains(copies, hosting.Host{Box: m.Box, Site: site}) }
	if i := slices.IndexFunc(trusted, hasCopy); i >= 0 {
		boxes = trusted[i : i+1]
	} else if len(trusted) > 0 || s.powersOf(name) != nil {
		boxes = roster.Pick(trusted, roster.Score(name, 0), 1)
	}
	for _, m := range boxes {
		places = append(places, hosting.Host{Box: m.Box, Site: site})
	}
	return places
}

// inviteLocked begins a move, unless that box was asked lately or too many were.
func (s *Services) inviteLocked(h *hosted, move hosting.Move) {
	ahead := move.Rule == placement.Ahead
	room := maxMoves
	if ahead {
		room = maxAhead
	}
	for _, other := range h.invited {
		if (other.Rule == placement.Ahead) == ahead {
			room--
		}
	}
	if _, asked := h.invited[move.To.Box]; asked || room <= 0 {
		return
	}
	h.invited[move.To.Box] = move
	q := invitation{Name: h.name, Files: slices.Clone(h.usual)}
	go func() {
		// Staying on the list for a while is what keeps a box from being asked again at once.
		if err := s.invite(h, move, q); err != nil {
			s.Log.Info("a box did not take a service", "name", h.name, "box", move.To.Box, "err", err)
			sleep.For(s.alive, renewalsMissed*s.renewEvery())
		} else if ahead {
			sleep.For(s.alive, s.renewEvery())
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(h.invited, move.To.Box)
	}()
}

// invite carries out a move. Calls go on being answered here until the other box is ready.
func (s *Services) invite(h *hosted, move hosting.Move, q invitation) error {
	ctx, cancel := context.WithTimeout(s.alive, min(loadTimeout, inviteSteadyTimes*max(hosting.Steady(s.IdleAfter), callTimeout)))
	defer cancel()
	isNew, err := ask[bool](ctx, s.Net, move.To.Box, peer.KindServiceInvite, peer.Urgent, q)
	if err != nil {
		return err
	}
	to, _ := s.Catalog.Roster().Lookup(move.To.Box)
	s.mu.Lock()
	defer s.mu.Unlock()
	if isNew || move.Rule != placement.Ahead {
		s.recordLocked(h, move.Rule, "to "+string(move.To.Box)+": "+move.Reason)
		h.copy.Cloned(move.To.Box, move.To.Site)
	}
	if to.Trusted && !slices.Contains(h.others, move.To) {
		h.others = append(h.others, move.To)
	}
	if move.Rule == placement.Migrate {
		s.stopLocked(h)
	}
	return nil
}

// serveInvitation returns once this box can answer calls to the service. It reports whether the copy is new.
func (s *Services) serveInvitation(ctx context.Context, _ roster.Member, q invitation) (isNew bool, err error) {
	if _, err := object.ParseName(string(q.Name)); err != nil || !isService(q.Name) || len(q.Files) > maxUsualFiles {
		return false, object.Refuse(object.Malformed, "that is not an invitation to run a service")
	}
	if self, _ := s.Catalog.Roster().Lookup(s.Net.Self().Box); self.Draining || !s.mayRun(q.Name) {
		return false, errNotHere
	}
	s.mu.Lock()
	h := s.hosted[q.Name]
	isNew = h == nil
	if isNew {
		s.evictLocked(q.Name, false)
		h = s.startLocked(q.Name, "")
	}
	if h == nil {
		s.mu.Unlock()
		return false, object.Refuse(object.NoRoom, "this box already runs %d services", maxHosted)
	}
	h.calls++
	h.copy.Invited(time.Now())
	s.mu.Unlock()
	defer s.leave(h)
	if _, _, err := s.versionFor(ctx, h, call{Name: q.Name}, api.Query{Name: h.name}); err != nil {
		return false, err
	}
	for _, name := range q.Files {
		if name.Bucket() == q.Name.Bucket() {
			s.prefetch(name)
		}
	}
	if isNew {
		s.register(h, registration{Name: q.Name})
	}
	return isNew, nil
}
