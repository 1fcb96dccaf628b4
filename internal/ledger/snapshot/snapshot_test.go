package snapshot

import (
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// plainSigner's signature is the message, so that any change to what was signed shows.
type plainSigner struct{}

func (plainSigner) Sign(message []byte) ([]byte, error) { return message, nil }
func (plainSigner) Verify(message, signature []byte) bool {
	return string(message) == string(signature)
}

// A catalogue of 4 GB has more pages than a message has room to name. Empty ones stand in for most of them here.
func TestASnapshotOfAnyNumberOfPagesIsPassedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world := peertest.New(1)
		var running sync.WaitGroup
		start := func(self roster.Member, sources ...roster.Box) *Service {
			log := slog.New(slog.DiscardHandler)
			r, err := replica.Open(t.TempDir(), replica.Progress{}, plainSigner{}, log)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { r.Close() })
			net := world.Add(self)
			s := New(Config{
				Dir: t.TempDir(), Net: net, Replica: r, Log: log,
				Sources: func() []roster.Box { return sources }, Spares: func() []roster.Box { return nil },
				Receiving: func(object.Version) {}, Unobtainable: func() {},
			})
			running.Go(func() { s.Run(net.Context()) })
			return s
		}
		defer running.Wait()
		defer world.Close()
		maker := start(roster.Member{Box: "maker", Site: "a", Trusted: true})
		start(roster.Member{Box: "relay", Site: "b"}, "maker")
		taker := start(roster.Member{Box: "taker", Site: "b"}, "relay")

		publish := catalog.Command{Op: catalog.OpPublish, Record: object.Record{Name: "maps/city"}}
		if err := maker.Replica.Commit([]chain.Entry{{Position: 1, Term: 1, Command: wire.Encode(publish)}}); err != nil {
			t.Fatal(err)
		}
		_, err := maker.make(func(emit func([]byte) error) (chain.Mark, error) {
			for range 32_000 {
				if err := emit(wire.Encode([]int{})); err != nil {
					return chain.Mark{}, err
				}
			}
			return maker.Replica.Catalog.Export(emit)
		})
		if err != nil {
			t.Fatal(err)
		}
		taker.Want(0)
		time.Sleep(10 * time.Second)
		if _, known := taker.Replica.Catalog.Newest("maps/city"); !known {
			t.Error("the box has not caught up")
		}
	})
}

func TestNoRelayCanPassListsOffAsPages(t *testing.T) {
	signed := manifest{Lists: []hash{{1}, {2}}, Maker: "maker"}
	for _, forged := range []manifest{{Pages: signed.Lists, Maker: "maker"}, {Pages: signed.Lists[:1], Lists: signed.Lists[1:], Maker: "maker"}} {
		if string(forged.claim()) == string(signed.claim()) {
			t.Errorf("%+v has the same signature", forged)
		}
	}
}
