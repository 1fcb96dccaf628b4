package catalog

import (
	"bytes"
	"math"

	"harborline.example/tidewater/internal/ledger/tables"
)

// anyCount is a limit that limits nothing.
const anyCount = math.MaxInt

// A keyedRow is a copy of a row, whose key has lost a prefix.
type keyedRow struct {
	key   string
	value []byte
}

// firstRows copies up to limit rows that have a prefix, from a key on, so that the caller may write as it goes through them.
func firstRows(v *tables.View, t tables.Table, prefix, from string, limit int) (rows []keyedRow) {
	v.AscendPrefix(t, prefix, prefix+from, func(key string, value []byte) bool {
		rows = append(rows, keyedRow{key: key[len(prefix):], value: bytes.Clone(value)})
		return len(rows) < limit
	})
	return rows
}
