package memtable

import "slices"

// A leaf that has outgrown its array is split if it has leafBytes, and otherwise gets slackBytes more.
const (
	leafBytes  = 4 << 10
	slackBytes = 1 << 10
)

// A leaf's data is only appended to, so snapshots share it. A row that is replaced or removed stays there until the array is outgrown.
type leaf struct {
	owner *owner
	// low is above every key of the leaf before, and at or below each of its own. That of a branch's first leaf is not used.
	low  []byte
	data []byte
	rows []row // in the order of their keys
}

// A row is three offsets in a leaf's data.
type row struct{ key, value, end uint32 }

func (r row) bytes() int { return int(r.end - r.key) }

func (l *leaf) key(i int) []byte { return l.data[l.rows[i].key:l.rows[i].value] }

func (l *leaf) value(i int) []byte {
	r := l.rows[i]
	if r.value == r.end {
		return nil
	}
	return l.data[r.value:r.end:r.end]
}

func liveBytes(rows []row) (total int) {
	for _, r := range rows {
		total += r.bytes()
	}
	return total
}

// copyOf makes a leaf of some of this one's rows, with room for so many bytes more.
func (l *leaf) copyOf(low []byte, rows []row, room int) *leaf {
	to := &leaf{owner: l.owner, low: low, data: slices.Grow([]byte(nil), liveBytes(rows)+room), rows: make([]row, len(rows))}
	for i, r := range rows {
		to.rows[i] = to.append(l.data[r.key:r.value], l.data[r.value:r.end])
	}
	return to
}

func (l *leaf) append(key, value []byte) row {
	at := len(l.data)
	l.data = append(append(l.data, key...), value...)
	return row{key: uint32(at), value: uint32(at + len(key)), end: uint32(len(l.data))}
}
