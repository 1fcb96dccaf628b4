package ledger_test

import (
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// proposeAs sends the leader a command as it is, as a stolen box could.
func (n *network) proposeAs(box roster.Box, c catalog.Command) error {
	m := peer.Message{Kind: peer.KindLedgerPropose, Body: wire.Encode(map[int]any{1: c, 2: n.at(box).Position()})}
	_, err := n.at(box).net.Call(n.Context(), n.status().Leader, m)
	return err
}

func (n *network) logBytes(box roster.Box) (bytes int64) {
	_ = filepath.Walk(filepath.Join(n.config(box).Dir, "log"), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}

func TestAStolenBoxChoosesNeitherTheSizeNorTheLifeNorTheRateOfItsEntries(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 2, trusted: func(site, _ int) bool { return site == 0 }}, func(n *network) {
		const thief = "s1-0"
		self := n.members[thief]
		soon := n.at(thief).Ticket(30 * time.Second).Until
		for _, op := range []catalog.Op{catalog.OpAnnounce, catalog.OpDrain} {
			before := n.logBytes("s0-0")
			if err := n.proposeAs(thief, catalog.Command{Op: op, Until: soon, Member: self, Value: make([]byte, 60_000)}); err != nil {
				n.Fatal(err)
			}
			time.Sleep(time.Second)
			if grown := n.logBytes("s0-0") - before; grown > 2000 {
				n.Errorf("one padded request of kind %d took %d bytes of the log", op, grown)
			}
			for _, until := range []uint64{soon + 100, 1 << 62} {
				if n.proposeAs(thief, catalog.Command{Op: op, Until: until, Member: self}) == nil {
					n.Errorf("the result of a request of kind %d is kept until tick %d", op, until)
				}
			}
		}

		taken := 0
		for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(time.Millisecond) {
			if n.proposeAs(thief, catalog.Command{Op: catalog.OpAnnounce, ID: catalog.NewRequestID(), Until: soon, Member: self}) == nil {
				taken++
			}
		}
		if taken < 20 || taken > 40 {
			n.Errorf("the leader took %d requests of one box in 20 s", taken)
		}
		if err := n.at("s1-1").SetDraining(n.Context(), "s1-1", true); err != nil {
			n.Errorf("an honest box paid for that: %v", err)
		}
	})
}
