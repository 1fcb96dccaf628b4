package backup

import (
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// branch makes another network with the same history so far, which then goes on with one entry of its own.
func (n *network) branch(position object.Version, op catalog.Op) *network {
	other := &network{t: n.t, catalogue: must(catalog.Open(filepath.Join(n.t.TempDir(), "catalog.db"))), bytes: n.bytes, beforeRead: n.beforeRead}
	n.t.Cleanup(func() { other.catalogue.Close() })
	other.catalogue.Apply(n.entries, func(catalog.Change) {})
	other.catalogue.Apply([]chain.Entry{{Position: position, Command: wire.Encode(catalog.Command{Op: op, ID: catalog.NewRequestID()})}}, func(catalog.Change) {})
	return other
}

func TestNoSnapshotIsTakenByDefaultIfAnotherHistorysIsInTheStore(t *testing.T) {
	for name, other := range map[string]func(*network) *network{
		"a rehearsal's": func(n *network) *network { return n.branch(object.Opening(1), catalog.OpFound) },
		"a fork's":      func(n *network) *network { return n.branch(n.catalogue.Position()+1, catalog.OpLead) },
	} {
		t.Run(name, func(t *testing.T) {
			ctx := t.Context()
			store := folder(t.TempDir())
			n := newNetwork(t)
			n.do(catalog.Command{Op: catalog.OpLead}, nil)
			must(n.take(ctx, store))
			must(0, NoteEpoch(ctx, store, 1, must(Snapshots(ctx, store))))
			stray := other(n)
			n.publish("menus/today", "fish")
			ours := must(n.take(ctx, store)).Snapshot.Name
			theirs := must(stray.take(ctx, store)).Snapshot.Name

			restore := func(name string) error {
				_, err := RestoreLedger(ctx, store, must(Find(ctx, store, name)), "ours", authority, filepath.Join(t.TempDir(), "catalog.db"))
				return err
			}
			_, checked := Check(ctx, store, must(Find(ctx, store, "")), func(_, _ int64) {})
			for _, err := range []error{restore(""), checked} {
				if err == nil || !strings.Contains(err.Error(), ours) || !strings.Contains(err.Error(), theirs) {
					t.Errorf("with no snapshot named: %v", err)
				}
			}
			must(0, restore(ours))
		})
	}
}

func TestASnapshotThatARestoreGaveUpIsNoRivalOfLaterOnes(t *testing.T) {
	ctx := t.Context()
	store := folder(t.TempDir())
	n := newNetwork(t)
	n.do(catalog.Command{Op: catalog.OpLead}, nil)
	must(n.take(ctx, store))
	successor := n.branch(object.Opening(1), catalog.OpFound)
	n.publish("menus/today", "a mistake")
	must(n.take(ctx, store))
	must(0, NoteEpoch(ctx, store, 1, must(Snapshots(ctx, store))))
	must(successor.take(ctx, store))
	if at := restored(t, store).Position(); at != object.Opening(1) {
		t.Errorf("it restored position %d", at)
	}
}
