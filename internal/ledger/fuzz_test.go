package ledger_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// FuzzOrdinaryBox has a stolen box say anything, as its questions and as its answers, to a leader and to an empty box.
func FuzzOrdinaryBox(f *testing.F) {
	for _, v := range []any{
		7, struct{}{}, map[int]any{1: 1, 2: true, 4: -5}, map[int]any{1: 2, 2: -1}, map[int]any{1: 99, 3: true},
		map[int]any{1: catalog.Command{Op: catalog.OpPublish, Until: 9, Record: draft("maps/forged")}},
	} {
		f.Add(wire.Encode(v))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		dirs := []string{t.TempDir(), t.TempDir()}
		synctest.Test(t, func(t *testing.T) {
			world := peertest.New(1)
			thief := world.Add(roster.Member{Box: "thief", Site: "b"})
			kinds := []peer.Kind{peer.KindRaft, peer.KindLedgerPoll, peer.KindLedgerSnapshot, peer.KindLedgerStanding, peer.KindLedgerPropose, peer.KindLedgerSave, peer.KindLedgerNews, peer.KindLedgerPush, peer.KindLedgerHead}
			for _, kind := range kinds {
				thief.Handle(kind, func(context.Context, roster.Member, peer.Message) ([]byte, error) { return data, nil })
			}
			for i, box := range []roster.Box{"leader", "empty"} {
				net := world.Add(roster.Member{Box: box, Site: "a", Trusted: true})
				l, err := ledger.Open(ledger.Config{Dir: dirs[i], Net: net, Signer: signer{true}, Found: i == 0, Self: net.Self(), Seeds: []roster.Member{thief.Self()}})
				if err != nil {
					t.Fatal(err)
				}
				stopped := make(chan error)
				go func() { stopped <- l.Run(net.Context()) }()
				time.Sleep(time.Second)
				for _, kind := range kinds {
					ctx, cancel := context.WithTimeout(t.Context(), time.Second)
					_, _ = thief.Call(ctx, box, peer.Message{Kind: kind, Body: data})
					cancel()
				}
				if s := l.Status(); s.Records > 0 || len(s.Voters) != 1-i || i == 1 && s.Position != 0 {
					t.Errorf("%s was led astray: %+v", box, s)
				}
				world.Kill(box)
				<-stopped
				l.Close()
			}
			world.Close()
		})
	})
}
