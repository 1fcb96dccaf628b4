package service

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/service/transact"
)

// A sortedCatalog has these records, in order of name.
type sortedCatalog struct {
	Catalog
	records   []object.Record
	isInDoubt bool
}

func (c sortedCatalog) IsUnconfirmed(object.Version) bool { return c.isInDoubt }

func (sortedCatalog) Position() object.Version { return 1 }

func (c sortedCatalog) List(prefix, after string, limit int) (page []object.Record) {
	byName := func(r object.Record, name string) int { return strings.Compare(string(r.Name), name) }
	first, _ := slices.BinarySearchFunc(c.records, max(prefix, after+"\x00"), byName)
	for _, r := range c.records[first:min(first+limit, len(c.records))] {
		if strings.HasPrefix(string(r.Name), prefix) {
			page = append(page, r)
		}
	}
	return page
}

func filesOf(folders, names int) *files {
	var catalog sortedCatalog
	for i := range folders * names {
		catalog.records = append(catalog.records, object.Record{Name: object.Name(fmt.Sprintf("app/%03d/%03d", i/names, i%names)), Version: 1})
	}
	return &files{services: &Services{Config: Config{Catalog: catalog}}, bucket: "app"}
}

func TestACallThatListsTooMuchIsRefusedWhateverItGoesOnToWrite(t *testing.T) {
	f := filesOf(1, 10)
	f.listed = transact.MaxListed - 5
	if answer := f.list(t.Context(), "app/000/", transact.MaxListed); !answer.Failed || f.refusal == nil {
		t.Errorf("got %+v, and the call's refusal is %v", answer, f.refusal)
	}
}

func TestTheNamesInSubfoldersDoNotUseUpAListing(t *testing.T) {
	const folders = 300
	if answer := filesOf(folders, listPage).list(t.Context(), "app/", transact.MaxListed); len(answer.Entries) != folders {
		t.Errorf("got %d entries", len(answer.Entries))
	}
}

// An emptyLedger has no names, and every key is writable.
type emptyLedger struct{ transact.Ledger }

func (emptyLedger) Newest(object.Name) (object.Record, bool) { return object.Record{}, false }
func (emptyLedger) Forgotten(object.Name) object.Version     { return 0 }
func (emptyLedger) Position() object.Version                 { return 1 }

func TestACallThatLooksAtItsStateOrAFolderIsStaleUntilARecoveryIsConfirmed(t *testing.T) {
	looks := map[string]func(*files){
		"a folder": func(f *files) { f.list(t.Context(), "app/", 1) },
		"its state": func(f *files) {
			var err error
			f.transaction, err = transact.New(transact.Config{Ledger: emptyLedger{}}).Begin(t.Context(), "app", nil, transact.Caller{}, true)
			if err == nil {
				f.transaction.BeginRun()
				_, err = f.look(t.Context(), "s/seats", 0)
			}
			if err != nil {
				t.Fatal(err)
			}
		},
	}
	for what, look := range looks {
		for _, isInDoubt := range []bool{false, true} {
			f := &files{services: &Services{Config: Config{Catalog: sortedCatalog{isInDoubt: isInDoubt}}}, bucket: "app"}
			look(f)
			if f.stale != isInDoubt {
				t.Errorf("after a look at %s the mark is %v, and the doubt %v", what, f.stale, isInDoubt)
			}
		}
	}
}
