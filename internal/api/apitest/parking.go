package apitest

import (
	"context"
	"net/http"
	"time"

	"harborline.example/tidewater/internal/api"
)

// parkedBytes is about what a real port reckons for a plain request.
const parkedBytes = 11 << 10

// A Sender is the client of one connection at a port that parks requests.
type Sender struct {
	api.Client
	hasLeft       bool
	hasBeenServed bool
	arrived       time.Time
	sent          time.Time
	connection    context.Context
	hangUp        func()
	wait          func()
	kept          []api.Belonging
}

// Send begins a request. As at a real port, a client that hasLeft shows only to one who looks at its Peer.
func Send(hasLeft bool) *Sender {
	s := &Sender{Client: api.ClientOf(context.Background()), hasLeft: hasLeft, sent: time.Now(), arrived: time.Now()}
	s.connection, s.hangUp = context.WithCancel(context.Background())
	return s
}

// Handle runs the handlers of requests that were all sent at once on one connection, and closes that.
func (s *Sender) Handle(handlers ...func(context.Context)) {
	defer s.hangUp()
	for _, handler := range handlers {
		s.handleOne(handler)
		s.arrived = time.Now()
		s.hasBeenServed = true
		s.wait = nil
		s.kept = nil
	}
}

// handleOne runs a request's handler, and runs it again if it parks the request.
func (s *Sender) handleOne(handler func(context.Context)) {
	s.try(handler)
	if s.wait == nil {
		return
	}
	s.wait()
	s.try(handler)
	for _, belonging := range s.kept {
		belonging.Abandon()
	}
}

func (s *Sender) try(handler func(context.Context)) {
	ctx, cancel := context.WithCancel(api.WithClient(context.Background(), s))
	defer cancel()
	defer func() {
		if fault := recover(); fault != nil && fault != http.ErrAbortHandler {
			panic(fault)
		}
	}()
	handler(ctx)
}

// Park implements api.Parker.
func (s *Sender) Park(wait func(), keep ...api.Belonging) {
	s.wait = wait
	s.kept = keep
	for _, belonging := range keep {
		belonging.Stow()
	}
	panic(http.ErrAbortHandler)
}

// Parked implements api.Parker.
func (s *Sender) Parked() ([]api.Belonging, time.Duration) { return s.kept, time.Since(s.arrived) }

// ParkedBytes implements api.Parker.
func (*Sender) ParkedBytes() int { return parkedBytes }

// Arrived implements api.Client.
func (s *Sender) Arrived() time.Time { return s.arrived }

// IsFirst implements api.Client.
func (s *Sender) IsFirst() bool { return !s.hasBeenServed }

// Kept implements api.Client.
func (s *Sender) Kept() context.Context { return s.connection }

// SinceData implements api.Peer.
func (s *Sender) SinceData() time.Duration { return time.Since(s.sent) }

// Peer implements api.Client.
func (s *Sender) Peer() api.Peer { return s }

// HungUp implements api.Peer.
func (s *Sender) HungUp() bool { return s.hasLeft }
