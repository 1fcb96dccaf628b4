package service

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service/transact"
	"harborline.example/tidewater/internal/transport/peer"
)

// lookTimeout is how long a group waits to hear from a client's box.
const lookTimeout = 2 * probeTimeout

// clients are those whose calls came to this box, and may write. The box that runs a call asks whether its client is still there.
type clients struct {
	process uint64
	started time.Time

	mu     sync.Mutex
	inHand map[uint64]api.Peer
	// unanswered are the latest that had left when their calls ended.
	unanswered *simplelru.LRU[uint64, struct{}]
}

// A clientQuestion has a position that the ledger had reached before it was sent.
type clientQuestion struct {
	ID       uint64         `cbor:"1,keyasint"`
	Position object.Version `cbor:"2,keyasint,omitempty"`
}

func newClients() *clients {
	c := &clients{process: rand.Uint64(), started: time.Now(), inHand: map[uint64]api.Peer{}}
	c.unanswered, _ = simplelru.NewLRU[uint64, struct{}](maxCalls, nil) // fails only for a size below one
	return c
}

// enter describes a client whose request is whole. Call leave before it is answered.
func (c *clients) enter(box roster.Box, client api.Peer, position object.Version, mayWrite bool) *transact.Client {
	place := client.Place()
	described := &transact.Client{
		Box:     box,
		Process: c.process,
		ID:      rand.Uint64(),
		Opened:  place.Opened.Sub(c.started),
		Arrived: place.Arrived.Sub(c.started),
		Fence:   min(client.Limit(position), client.Fence()),
	}
	if mayWrite { // the look may take a round trip. Without it, a call that writes after all is looked at then
		described.Fence = api.FenceOf(client, position).Position
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.inHand[described.ID] = client
	return described
}

func (c *clients) leave(id uint64, client api.Peer) (wasWaiting bool) {
	wasWaiting = client.IsWaitingAt(0) // which may wait for the client, and so is not under the lock
	c.mu.Lock()
	defer c.mu.Unlock()
	if !wasWaiting {
		c.unanswered.Add(id, struct{}{})
	}
	delete(c.inHand, id)
	return wasWaiting
}

// look answers only trusted boxes, since it takes their word for the position.
func (c *clients) look(_ context.Context, from roster.Member, q clientQuestion) (transact.Presence, error) {
	if !from.Trusted {
		return transact.Presence{}, object.Refuse(object.Forbidden, "only a trusted box may ask about a call's client")
	}
	c.mu.Lock()
	client, isInHand := c.inHand[q.ID]
	wasUnanswered := c.unanswered.Contains(q.ID)
	c.mu.Unlock()
	if !isInHand {
		return transact.Presence{HasLeft: wasUnanswered}, nil
	}
	fence := api.FenceOf(client, q.Position)
	return transact.Presence{Fence: fence.Position, IsWaiting: fence.IsAwaited, HasLeft: !fence.IsAwaited}, nil
}

func (s *Services) lookAtClient(ctx context.Context, client transact.Client, position object.Version) transact.Presence {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	seen, err := ask[transact.Presence](ctx, s.Net, client.Box, peer.KindServiceClient, peer.Urgent, clientQuestion{ID: client.ID, Position: position})
	if err != nil {
		return transact.Presence{}
	}
	return seen
}

func (s *Services) callerOf(c *call) transact.Caller {
	return transact.Caller{Token: c.Right.Token, Route: c.Route, Permit: func() error { return s.permit(c) }, Client: c.Client, Look: s.lookAtClient}
}

// permit refuses a call whose token has ended, or which has sent nothing and could no longer come as it did.
// A box that describes no client names no token either.
func (s *Services) permit(c *call) error {
	if c.Client == nil || c.hasSent && c.Right.Token == "" {
		return nil
	}
	if !c.hasSent && !s.holds(c.Route) {
		return object.ErrRouteChanged
	}
	return s.Gate.CheckToken(c.Name, c.Right)
}

// holds reports whether a call's route is right by this box's catalogue.
func (s *Services) holds(route object.Route) bool {
	owner, _ := s.Catalog.BucketAt(route.Host)
	return route.Holds(owner, s.Catalog.Bucket(owner))
}
