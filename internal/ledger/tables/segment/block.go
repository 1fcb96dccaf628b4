package segment

import (
	"bytes"
	"encoding/binary"
	"sort"
)

// offsetBytes is the size of a row's offset in a block, and of the count of its rows.
const offsetBytes = 2

// A block is some rows in order, and the least that is read from the disk. It has their count, an offset
// for each, the prefix that their keys share, and then the rest of each key and its value. A length
// comes before the prefix and each key. A value lasts until the next row, and an empty one is a deletion.
type block struct {
	offsets, prefix, rows []byte
}

// parseBlock takes bytes whose checksum has held.
func parseBlock(data []byte) block {
	end := offsetBytes * (1 + int(binary.BigEndian.Uint16(data)))
	prefix, rows := cutSized(data[end:])
	return block{offsets: data[offsetBytes:end], prefix: prefix, rows: rows}
}

func cutSized(data []byte) (first, rest []byte) {
	length, n := binary.Uvarint(data)
	return data[n:][:length], data[n:][length:]
}

func appendSized(to, data []byte) []byte {
	return append(binary.AppendUvarint(to, uint64(len(data))), data...)
}

func (b *block) len() int { return len(b.offsets) / offsetBytes }

// row gives a row's key without the prefix, and its value.
func (b *block) row(i int) (suffix, value []byte) {
	end := len(b.rows)
	if i+1 < b.len() {
		end = b.offset(i + 1)
	}
	return cutSized(b.rows[b.offset(i):end:end])
}

func (b *block) offset(i int) int { return int(binary.BigEndian.Uint16(b.offsets[offsetBytes*i:])) }

// search finds the first row at or after a key, or gives len.
func (b *block) search(key []byte) int {
	rest, shares := bytes.CutPrefix(key, b.prefix)
	if !shares && bytes.Compare(key, b.prefix) < 0 {
		return 0
	} else if !shares {
		return b.len()
	}
	return sort.Search(b.len(), func(i int) bool {
		suffix, _ := cutSized(b.rows[b.offset(i):])
		return bytes.Compare(suffix, rest) >= 0
	})
}

// A blockBuilder gathers a block's rows. The zero value has none.
type blockBuilder struct {
	data []byte // each row's whole key, and its value
	rows []builtRow
	// shared is how many bytes all the keys begin with.
	shared int
}

// A builtRow is three offsets in a blockBuilder's data.
type builtRow struct{ key, value, end int }

func (b *blockBuilder) key(i int) []byte { return b.data[b.rows[i].key:b.rows[i].value] }

func (b *blockBuilder) lastKey() []byte { return b.key(len(b.rows) - 1) }

func (b *blockBuilder) add(key, value []byte) {
	if len(b.rows) == 0 {
		b.shared = len(key)
	}
	at := len(b.data)
	b.data = append(append(b.data, key...), value...)
	b.rows = append(b.rows, builtRow{key: at, value: at + len(key), end: len(b.data)})
	for !bytes.HasPrefix(key, b.data[:b.shared]) {
		b.shared--
	}
}

// bytes is at least the offset that one more row would have.
func (b *blockBuilder) bytes() int { return len(b.data) + binary.MaxVarintLen16*len(b.rows) }

// finish appends the block, and empties the builder.
func (b *blockBuilder) finish(to []byte) []byte {
	to = binary.BigEndian.AppendUint16(to, uint16(len(b.rows)))
	offsets := len(to)
	to = append(to, make([]byte, offsetBytes*len(b.rows))...)
	to = appendSized(to, b.data[:b.shared])
	first := len(to)
	for i, r := range b.rows {
		binary.BigEndian.PutUint16(to[offsets+offsetBytes*i:], uint16(len(to)-first))
		to = appendSized(to, b.data[r.key+b.shared:r.value])
		to = append(to, b.data[r.value:r.end]...)
	}
	b.data = b.data[:0]
	b.rows = b.rows[:0]
	return to
}
