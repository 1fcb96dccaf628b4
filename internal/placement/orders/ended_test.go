package orders

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestAChildThatIsDisplacedAsItsRenewalIsAnsweredMissesNoVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 2, 1)
		root := w.boxes[0]
		root.stream(3, w.boxes)
		var once sync.Once
		wire.Handle(root.net, peer.KindOrder, func(ctx context.Context, from roster.Member, q request) (answer, error) {
			a, err := root.orders.answerOrder(ctx, from, q)
			once.Do(func() {
				root.orders.mu.Lock()
				root.orders.orders[q.Series].dropChild(from.Box)
				root.orders.sendEnd(q.Series, from.Box)
				root.orders.mu.Unlock()
				time.Sleep(time.Millisecond) // so the end arrives first
			})
			return a, err
		})
		root.stream(3, w.boxes) // the renewal comes at the start of the last
		mustHaveBeenSent(t, root.stream(1, w.boxes), w.boxes)
	})
}
