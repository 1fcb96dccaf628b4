package ledger

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// openOrders are this box's orders that are under way, oldest first. An order goes on when its client has left, and that client's
// next must not overtake it. (Writes of names have a Sender for that.) The zero value is ready.
type openOrders struct {
	mu     sync.Mutex
	orders []*openOrder
}

type openOrder struct {
	// key and box are what it is about.
	key, box string
	// wording stands for its content. Orders that say the same need no turns, and some serve many requests at once as a barrier.
	wording [sha256.Size]byte
	ended   chan struct{}
}

// awaitTurn returns once the earlier orders that could undo c have ended. Call end when c has, whatever the error.
func (s *openOrders) awaitTurn(ctx context.Context, c catalog.Command) (end func(), err error) {
	if c.Guard() != catalog.ByWaiting {
		return func() {}, nil
	}
	c.ID = catalog.RequestID{}
	c.Until = 0
	own := &openOrder{key: c.Key, box: string(c.Member.Box), wording: sha256.Sum256(wire.Encode(c)), ended: make(chan struct{})}
	end = func() { s.leave(own) }
	for _, earlier := range s.enter(own) {
		select {
		case <-earlier.ended:
		case <-ctx.Done():
			return end, errTimedOut
		}
	}
	return end, nil
}

func (s *openOrders) enter(own *openOrder) (earlier []*openOrder) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, o := range s.orders {
		if o.key == own.key && o.box == own.box && o.wording != own.wording {
			earlier = append(earlier, o)
		}
	}
	s.orders = append(s.orders, own)
	return earlier
}

func (s *openOrders) leave(own *openOrder) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.orders = slices.DeleteFunc(s.orders, func(o *openOrder) bool { return o == own })
	close(own.ended)
}
