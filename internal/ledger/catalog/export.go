package catalog

import (
	"fmt"
	"math"
	"os"
	"slices"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// pageBytes is the mean size of a backup's pages.
	pageBytes    = 128 << 10
	maxPageBytes = 4 * pageBytes
	// leastPageBytes keeps whoever chooses rows' keys from making each row a page.
	leastPageBytes = pageBytes / 8
	// importBufferBytes is how much of an import is held in memory.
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
		if c.isClosed.Load() { // the view may have the summary that Close leaves
			return fmt.Errorf("export %s: %w", c.path, os.ErrClosed)
		}
		s = mirrorOf(v).summary
		var page []row
		size := 0
		for t := range tables.Table(math.MaxUint8) {
			ascendExported(v, t, func(key string, value []byte) bool {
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

// ascendExported visits a table's rows, as they would be if a checkpoint were cut now.
func ascendExported(v *tables.View, t tables.Table, visit func(key string, value []byte) bool) {
	if t == summary {
		visit("", encodeRow(mirrorOf(v).summary))
	} else {
		v.Ascend(t, "", visit)
	}
}

// endsPage picks the rows that may end a page. It goes by the row alone, and not by those before it, so two
// backups have the same page wherever nothing changed between them.
func endsPage(key string, value []byte) bool {
	return roster.Score(key, 0)%pageBytes < uint64(len(key)+len(value))
}

// Import fills a new catalogue, durably, with the pages from Export that fill adds. The caller checks those against
// a signed hash. After an error, the catalogue is of no use.
func (c *Catalog) Import(fill func(add func(page []byte) error) error) error {
	if err := fill(c.importPage); err != nil {
		return err
	}
	type opening struct {
		Format Format `cbor:"60,keyasint"`
	}
	var s opening
	c.store.View(func(v *tables.View) { s, _ = get[opening](v, summary, "") })
	if s.Format > NewestFormat {
		return fmt.Errorf("the catalogue is in format %d, and this build knows only up to %d: upgrade tidewater", s.Format, NewestFormat)
	}
	c.reload()
	return c.Flush()
}

func (c *Catalog) importPage(page []byte) error {
	rows, err := wire.DecodeRow[[]row](page)
	if err != nil {
		return fmt.Errorf("decode a page of a catalogue: %w", err)
	}
	if slices.ContainsFunc(rows, func(r row) bool { return len(r.Value) == 0 }) {
		return object.Refuse(object.Malformed, "a page of a catalogue has an empty row")
	}
	c.store.Update(func(e *tables.Edit) {
		for _, r := range rows {
			e.Put(r.Table, string(r.Key), r.Value)
		}
		if e.Uncut() >= importBufferBytes {
			e.Cut(nil)
		}
	})
	return c.store.Flush()
}
