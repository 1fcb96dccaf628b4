package ledger_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestASiteThatWasAwayFetchesOnlyWhatChangedAndOnlyOnce(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		const changedBytes = 2 << 20
		site := n.inSite("s3-0")
		n.fill([]roster.Box{"s0-0"}, 256, 4*changedBytes/4000, 4000)
		time.Sleep(3 * time.Minute) // for a checkpoint
		n.kill(site...)
		n.fill([]roster.Box{"s0-0"}, 256, changedBytes/4000, 4000)
		n.trimLogs(n.alive())
		n.settle(len(n.status().Voters))
		last := n.publish("s0-0", "maps/last")

		before := n.IntersiteBytes()
		n.start(site...)
		n.seen(5*time.Second, last, site)
		if crossed := n.IntersiteBytes() - before; crossed > changedBytes*3/2 {
			n.Errorf("%d bytes crossed between sites, where %d had changed", crossed, changedBytes)
		}
	})
}

// A snapshotAnswer is one as a liar sees it.
type snapshotAnswer struct {
	Page  []byte `cbor:"2,keyasint,omitempty"`
	Offer struct {
		Manifest tables.Manifest `cbor:"1,keyasint"`
		Seal     []byte          `cbor:"2,keyasint"`
	} `cbor:"106,keyasint,omitzero"`
}

func TestALiarCanAlterNoSnapshotAndStopsNoCatchingUp(t *testing.T) {
	for name, lie := range map[string]func(*snapshotAnswer){
		"by leaving segments out": func(a *snapshotAnswer) { a.Offer.Manifest.Segments = nil },
		"by altering pages":       func(a *snapshotAnswer) { a.Page = append(a.Page, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, oneOrdinarySite, func(n *network) {
				const (
					liar   = roster.Box("s3-0")
					victim = roster.Box("s3-1")
				)
				n.kill(n.inSite(liar)...)
				missed := n.publish("s0-0", "maps/missed")
				n.trimLogs(n.alive())
				stolen := n.Add(n.members[liar])
				stolen.Handle(peer.KindLedgerPoll, func(ctx context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
					reply, err := stolen.Call(ctx, "s0-0", m)
					return reply.Body, err
				})
				var lies atomic.Int64
				wire.Handle(stolen, peer.KindLedgerSnapshot, func(ctx context.Context, _ roster.Member, q map[int]cbor.RawMessage) (snapshotAnswer, error) {
					a, err := wire.Ask[snapshotAnswer](ctx, stolen, "s0-0", peer.KindLedgerSnapshot, peer.Bulk, q)
					if err == nil {
						lies.Add(1)
						lie(&a)
					}
					return a, err
				})
				n.SetFilter(func(from, to roster.Box, _ peer.Message) bool { return from != victim || to == liar })
				n.start(victim)
				n.within(time.Minute, "the liar has been asked", func() bool { return lies.Load() > 1 })
				time.Sleep(5 * time.Second)
				if position := n.at(victim).Position(); position == 0 || position >= missed.Version {
					n.Errorf("the lie has taken it to %d", position)
				}

				n.Kill(liar)
				n.SetFilter(nil)
				n.seen(time.Minute, missed, []roster.Box{victim})
			})
		})
	}
}
