package publish_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// hangAfter has one box leave each "sync" or "write" unanswered, once it has had so many, until the test lets it go.
func hangAfter(n *custodytest.Network, hung roster.Box, op string, calls int64) (release func()) {
	released := make(chan struct{})
	var made atomic.Int64
	n.SetFilter(func(_, to roster.Box, m peer.Message) bool {
		var piece struct {
			Seal cbor.RawMessage `cbor:"5,keyasint"`
		}
		isPiece := to == hung && m.Kind == peer.KindStage && cbor.Unmarshal(m.Body, &piece) == nil
		if isPiece && (op == "write" || piece.Seal != nil) && made.Add(1) > calls {
			<-released
		}
		return true
	})
	return sync.OnceFunc(func() { close(released) })
}

func TestOneHungDiskKeepsNoUploadWaitingLong(t *testing.T) {
	for name, c := range map[string]struct {
		op           string
		after        int64
		size, count  int
		gap, longest time.Duration
	}{
		"its syncs, under streams":        {op: "sync", size: 2_400_000, count: 10, gap: time.Second, longest: 3 * time.Second},
		"its syncs, under many at once":   {op: "sync", size: 1000, count: 100, gap: 50 * time.Millisecond, longest: 10 * time.Second},
		"its writes, in a stream's midst": {op: "write", after: 20, size: 6_000_000, count: 4, gap: time.Second, longest: 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 4, 1, 10*roomy, func(t *testing.T, n *custodytest.Network) {
				defer hangAfter(n, "s3-0", c.op, c.after)()
				var uploads sync.WaitGroup
				for range c.count {
					upload := n.Upload(c.size)
					uploads.Go(func() {
						began := time.Now()
						if _, err := n.Try("s0-0", upload); err != nil || time.Since(began) > c.longest {
							t.Errorf("an upload took %v, and got %v", time.Since(began), err)
						}
					})
					time.Sleep(c.gap)
				}
				uploads.Wait()
			})
		})
	}
}

func TestAStreamOutlastsAStalledDiskThatNoBoxCanStandInFor(t *testing.T) {
	for op, after := range map[string]int64{"sync": 0, "write": 20} {
		t.Run(op, func(t *testing.T) {
			scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
				time.AfterFunc(20*time.Second, hangAfter(n, "s2-0", op, after))
				n.ExpectFloor(n.Publish(1, 3_000_000)[0])
			})
		})
	}
}
