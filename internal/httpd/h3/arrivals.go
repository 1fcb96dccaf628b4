package h3

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/object"
)

// A connection has no slot until its hello is whole, and its address may be forged until its handshake ends. Those of each kind may
// take one part in arrivalParts of the port's room. So packets from no address evict few riders, and then cost only an answer each.
const (
	arrivalParts  = 16
	leastArrivals = 32
)

var errNoRoom = errors.New("the port takes no more connections for now")

// arrivals counts the connections whose handshakes have yet to end.
type arrivals struct {
	most               int64
	slotless, unproven atomic.Int64
}

func (a *arrivals) limit(room connlimit.Limits) {
	a.most = max(min(room.Bytes/connectionBytes, int64(room.Connections))/arrivalParts, leastArrivals)
}

// mustProveAddress reports whether a newcomer is first sent a token to return, which costs it a round trip.
func (a *arrivals) mustProveAddress(net.Addr) bool { return a.unproven.Load() >= a.most }

// An arrival is what is known of a connection from its first packet.
type arrival struct {
	at time.Time
	// fence was read before the box's hello was sent, so a client that ends its handshake has outlasted it.
	fence object.Version
	// These each take it off a count, once.
	noteSlot, noteProof func()
}

type arrivalKey struct{}

// admit is called for each new connection, before any work on its handshake. A browser that is refused uses TCP.
func (l *Listener) admit(ctx context.Context, client *quic.ClientInfo) (context.Context, error) {
	counts := &l.arrivals
	// Twice the most leaves room for riders who have proved their address, beside all that haven't.
	if l.Port.IsStopping() || !l.AwaitTurn() || counts.slotless.Load() >= 2*counts.most {
		return nil, errNoRoom
	}
	a := &arrival{at: time.Now(), fence: l.Port.Fences.Position(), noteSlot: count(&counts.slotless), noteProof: func() {}}
	if !client.AddrVerified {
		a.noteProof = count(&counts.unproven)
	}
	context.AfterFunc(ctx, func() {
		a.noteSlot()
		a.noteProof()
	})
	return context.WithValue(ctx, arrivalKey{}, a), nil
}

func count(total *atomic.Int64) (uncount func()) {
	total.Add(1)
	return sync.OnceFunc(func() { total.Add(-1) })
}
