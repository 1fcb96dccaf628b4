package service

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/service/transact"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A realNames takes its names from a real catalogue. It is what a listing needs of a Catalog.
type realNames struct {
	sortedCatalog
	names *catalog.Catalog
}

func (r realNames) Position() object.Version { return r.names.Position() }

func (r realNames) List(prefix, after string, limit int) []object.Record {
	return r.names.List(prefix, after, limit)
}

func (r realNames) FirstFile(prefix, after string) (object.Record, bool, object.Version) {
	return r.names.FirstFile(prefix, after)
}

// A realLedger is what a look needs of a transact.Ledger.
type realLedger struct {
	emptyLedger
	names *catalog.Catalog
}

func (r realLedger) Position() object.Version { return r.names.Position() }

func (r realLedger) First(prefix, after string) (object.Record, bool) {
	return r.names.First(prefix, after)
}

func (r realLedger) FirstFile(prefix, after string) (object.Record, bool, object.Version) {
	return r.names.FirstFile(prefix, after)
}

// folderAfterRemovals has one file in app/holds/, behind more deletions than a call may look through.
func folderAfterRemovals(t *testing.T) (_ *catalog.Catalog, latest object.Record) {
	names, err := catalog.Open(filepath.Join(t.TempDir(), "catalog"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { names.Close() })
	var entries []chain.Entry
	write := func(key string, isDeletion bool) {
		latest = object.Record{Name: object.Name("app/holds/" + key), Deleted: isDeletion, Version: object.Version(len(entries) + 1)}
		publish := catalog.Command{Op: catalog.OpPublish, ID: catalog.NewRequestID(), Record: latest}
		entries = append(entries, chain.Entry{Position: latest.Version, Command: wire.Encode(publish)})
	}
	write("last", false)
	for i := range transact.MaxListed + 1 {
		write(fmt.Sprintf("%05d", i), true)
	}
	names.Apply(entries, func(catalog.Change) {})
	return names, latest
}

func TestAFolderIsFoundAfterMoreRemovalsThanACallLooksThrough(t *testing.T) {
	names, latest := folderAfterRemovals(t)
	for _, aspect := range []object.Aspect{object.FolderExists, object.FolderEntries} {
		call, err := transact.New(transact.Config{Ledger: realLedger{names: names}}).Begin(t.Context(), "app", nil, transact.Caller{}, false)
		if err != nil {
			t.Fatal(err)
		}
		call.BeginRun()
		found, err := call.Look(t.Context(), object.Subject{Key: "holds/", Aspect: aspect})
		if err != nil || !slices.Equal(found.Entries, []string{"last"}) || found.Newest != latest.Version {
			t.Errorf("a look in a transaction found %+v (%v)", found, err)
		}
	}

	f := &files{services: &Services{Config: Config{Catalog: realNames{names: names}}}, bucket: "app"}
	if answer := f.list(t.Context(), "app/holds/", transact.MaxListed); !slices.Equal(answer.Entries, []string{"last"}) {
		t.Errorf("a listing got %+v (%v)", answer, f.refusal)
	}
	if held := max(f.told.Position(latest.Name), f.told.Position("app/")); held < latest.Version {
		t.Errorf("the client is held to %d, and has been shown the deletion at %d", held, latest.Version)
	}
}
