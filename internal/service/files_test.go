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
	records []object.Record
}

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
