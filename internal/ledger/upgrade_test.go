package ledger_test

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// forgetUpgrade leaves a catalogue as an old build would have: past the upgrade, and with no sign of it.
func forgetUpgrade(dir string) error {
	store, err := tables.Open(filepath.Join(dir, "catalog.db"))
	if err != nil {
		return err
	}
	store.Update(func(e *tables.Edit) {
		const summaryTable = 'h'
		var s catalog.Summary
		s, err = wire.Decode[catalog.Summary](e.Get(summaryTable, ""))
		s.UpgradedAt, s.Origin = 0, 0
		e.Put(summaryTable, "", wire.Encode(s))
	})
	return errors.Join(err, store.Flush(), store.Close())
}

func TestACatalogueThatAnOldBuildKeptPastTheUpgradeIsFetchedAgain(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 2, trusted: func(_, box int) bool { return box == 0 }}, func(n *network) {
		const box = "s2-1"
		private := true
		if err := n.at("s0-0").Configure(n.Context(), "paid", object.BucketChange{Private: &private}); err != nil {
			n.Fatal(err)
		}
		time.Sleep(4 * time.Minute) // for a flush
		n.kill(box)
		c := n.config(box)
		if err := forgetUpgrade(c.Dir); err != nil {
			n.Fatal(err)
		}
		time.Sleep(time.Minute)

		net := n.Add(n.members[box])
		c.Net = net
		l, err := ledger.Open(c)
		if err != nil {
			n.Fatal(err)
		}
		defer time.AfterFunc(time.Minute, func() { n.Kill(box) }).Stop()
		if err := l.Run(net.Context()); !errors.Is(err, ledger.ErrSkipped) || l.CaughtUp(net.Context()) == nil {
			n.Errorf("it ended with %v, and of serving says %v", err, l.CaughtUp(net.Context()))
		}
		n.Kill(box)
		if err := errors.Join(l.Close(), ledger.Refetch(c)); err != nil {
			n.Fatal(err)
		}
		n.start(box)
		n.within(10*time.Second, "it has the network's catalogue", func() bool { return n.at(box).Upgraded() && n.at(box).Bucket("paid").Private })
	})
}
