package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// pageBytes is the mean size of a snapshot's pages. The largest, with one more row of any size, is well inside a message.
	pageBytes    = 128 << 10
	maxPageBytes = 4 * pageBytes
	// leastPageBytes keeps whoever chooses rows' keys from making each row a page.
	leastPageBytes = pageBytes / 8
	// importBufferBytes is how much of an arriving snapshot is held in memory.
	importBufferBytes = 8 << 20
)

type row struct {
	_     struct{} `cbor:",toarray"`
	Table tables.Table
	Key   []byte
	Value []byte
}

// Export hands emit the whole catalogue in pages, as of the mark that it returns. Apply may go on meanwhile.
func (c *Catalog) Export(emit func(page []byte) error) (chain.Mark, error) {
	var s Summary
	err := c.store.Export(func(v *tables.View) (err error) {
		s, _ = get[Summary](v, summary, "")
		var page []row
		size := 0
		for _, t := range []tables.Table(allTables) {
			v.Ascend(t, "", func(key string, value []byte) bool {
				page = append(page, row{Table: t, Key: []byte(key), Value: value})
				size += len(key) + len(value)
				if size >= leastPageBytes && endsPage(key, value) || size >= maxPageBytes {
					err = emit(wire.Encode(page))
					page = page[:0]
					size = 0
				}
				return err == nil
			})
			if err != nil {
				return err
			}
		}
		return emit(wire.Encode(page))
	})
	return s.Mark, err
}

// endsPage picks the rows that may end a page. It goes by the row alone, and not by those before it, so two
// snapshots have the same page wherever nothing changed between them.
func endsPage(key string, value []byte) bool {
	return roster.Score(key, 0)%pageBytes < uint64(len(key)+len(value))
}

// An Import is a catalogue that is arriving, beside the one in use. There can be one at a time.
type Import struct {
	path  string
	store *tables.Store
}

// BeginImport starts an Import. Discard it afterwards, whether or not it was adopted.
func (c *Catalog) BeginImport() (*Import, error) {
	path := c.path + ".arriving"
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	store, err := tables.OpenArriving(path)
	return &Import{path, store}, err
}

// Add takes one page from Export. The caller has checked it against a signed hash.
func (i *Import) Add(page []byte) error {
	rows, err := wire.DecodeRow[[]row](page)
	if err != nil {
		return fmt.Errorf("decode a page of a snapshot: %w", err)
	}
	i.store.Update(func(e *tables.Edit) {
		for _, r := range rows {
			if len(r.Value) == 0 {
				err = object.Refuse(object.Malformed, "a snapshot has an empty row")
				return
			}
			e.Put(r.Table, string(r.Key), r.Value)
		}
	})
	if err != nil || i.store.Unflushed() < importBufferBytes {
		return err
	}
	return i.store.Flush()
}

// Discard deletes what is left of the Import.
func (i *Import) Discard() {
	// The next Import removes the file if this fails.
	_ = i.store.Close()
	_ = os.Remove(i.path)
}

// Adopt durably replaces the catalogue with a complete and verified Import.
func (c *Catalog) Adopt(i *Import) error { return c.store.Replace(i.store, c.load) }
