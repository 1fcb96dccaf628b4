package service

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service/hosting"
	"harborline.example/tidewater/internal/transport/peer"
)

// Rivals at one box share an entry of the ledger, where rivals at two undo each other's work. So the calls that contend for a name
// across boxes are handed to one, the bucket's arbiter, which every box picks alike. Boxes that disagree only have more conflicts.

const (
	// arbiterReadyFor is how long an arbiter is taken to run a service, after it last showed that it does.
	arbiterReadyFor = 10 * time.Second
	// askArbiterEvery spaces the invitations to one that doesn't take them.
	askArbiterEvery = time.Second
	// arbiterChoices are tried in order, so that some may be down.
	arbiterChoices = 3
)

// An arbiter is what a copy knows of its bucket's. Services.mu guards it.
type arbiter struct {
	host              hosting.Host
	readyUntil, asked time.Time
	isBeingAsked      bool
}

func (s *Services) readyArbiter(h *hosted) (host hosting.Host, isReady bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return h.arbiter.host, time.Now().Before(h.arbiter.readyUntil) && !s.Net.Link(h.arbiter.host.Box).Suspect
}

// pickArbiter reports false if that is this box, or there is none.
func (s *Services) pickArbiter(bucket string) (hosting.Host, bool) {
	staying := slices.DeleteFunc(s.trustedBoxes(), func(m roster.Member) bool { return m.Draining })
	for _, m := range roster.Pick(staying, roster.Score(bucket, 0), arbiterChoices) {
		if m.Box == s.Net.Self().Box {
			break
		}
		if link := s.Net.Link(m.Box); !link.Suspect && !link.Slow {
			return hosting.Host{Box: m.Box, Site: m.Site}, true
		}
	}
	return hosting.Host{}, false
}

// prepareArbiter invites the arbiter to run a service. Until it does, calls are run again here.
func (s *Services) prepareArbiter(h *hosted) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h.arbiter.isBeingAsked || time.Since(h.arbiter.asked) < askArbiterEvery {
		return
	}
	h.arbiter.isBeingAsked = true
	go func() {
		ctx, cancel := context.WithTimeout(h.alive, loadTimeout)
		defer cancel()
		host, isReady := s.pickArbiter(h.name.Bucket())
		if isReady {
			_, err := ask[bool](ctx, s.Net, host.Box, peer.KindServiceInvite, peer.Urgent, invitation{Name: h.name})
			isReady = err == nil
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		h.arbiter = arbiter{host: host, asked: time.Now()}
		if isReady {
			h.arbiter.readyUntil = time.Now().Add(arbiterReadyFor)
		}
	}()
}

// handOver forwards a call to the arbiter. It reports false if the call certainly did not run there.
func (s *Services) handOver(ctx context.Context, h *hosted, to hosting.Host, c call) (r result, isTaken bool) {
	c.IsHandedOver = true
	c.KnowsPowers = true
	c.Start = false
	c.Distances = nil
	r, isTaken = s.forward(ctx, to, c)
	r.Others = nil
	s.mu.Lock()
	defer s.mu.Unlock()
	h.arbiter.readyUntil = time.Time{}
	if r.Version != 0 {
		h.arbiter.readyUntil = time.Now().Add(arbiterReadyFor)
	}
	return r, isTaken
}
