package tables

import (
	"encoding/binary"
	"hash/crc32"
)

// A row's checksum says that the row is right, but not that it is the right row. Rot in a page's count hides
// rows, and rot in a pointer leads to a page of other rows, or of old ones, all with sound checksums. So the Store
// keeps in memory which row follows which, at six bytes a row, and a step through the file that isn't among those is damage.

// A mark stands for a row, key and value, or for either end of a table.
type mark uint32

func markOf(stored []byte) mark {
	return mark(binary.BigEndian.Uint32(stored[len(stored)-crc32.Size:]))
}

func (t Table) edge() mark { return mark(t) }

// links is a set of all the pairs of neighbours in the file. It is a hash table with linear probing that keeps only
// a fingerprint of each, since a map would take five times the memory. A wrong step passes about once in a billion.
type links []uint32

func newLinks(most int) links { return make(links, most*3/2) }

type link uint64

func linkOf(from, to mark) link {
	const oddConstant = 0x9E3779B97F4A7C15
	pair := (link(from)<<32 | link(to)) * oddConstant
	return (pair ^ pair>>32) * oddConstant
}

// fingerprint is never zero, which is an empty slot.
func (l link) fingerprint() uint32 { return uint32(l) | 1 }

// slot is where a link is, or else where it would go.
func (set links) slot(l link) *uint32 {
	at := int(uint64(l>>32) * uint64(len(set)) >> 32)
	for set[at] != 0 && set[at] != l.fingerprint() {
		at++
		if at == len(set) {
			at = 0
		}
	}
	return &set[at]
}

func (set links) add(l link) { *set.slot(l) = l.fingerprint() }

func (set links) has(l link) bool { return len(set) > 0 && *set.slot(l) != 0 }

// links reads every row, and so also finds any damage. The result is what the file will have once the flushing buffer is in it.
func (v *View) links() links {
	all := make([]link, 0, len(v.trusted[0])*2/3+v.flushing.Len())
	for t := Table(tableCount); t > rowCounter; t-- {
		last := t.edge()
		v.eachMark(t, func(next mark) {
			all = append(all, linkOf(last, next))
			last = next
		})
		all = append(all, linkOf(last, t.edge()))
	}
	set := newLinks(len(all))
	for _, l := range all {
		set.add(l)
	}
	return set
}

// eachMark visits the marks of a table's rows in order, with the flushing buffer laid over the file. It is ascend
// for a walk of every row, which can't afford to copy each key or to work out each checksum a second time.
func (v *View) eachMark(t Table, visit func(mark)) {
	file := v.walkFile(t, t.row(""))
	fileRow, _ := file.next()
	buffered := walk(v.flushing, t.row(""))
	for row, value := buffered(); row != "" && Table(row[0]) == t; row, value = buffered() {
		for fileRow != nil && string(fileRow) <= row {
			if string(fileRow) != row {
				visit(file.last)
			}
			fileRow, _ = file.next()
		}
		if value != nil {
			visit(mark(checksum(row, value)))
		}
	}
	for fileRow != nil {
		visit(file.last)
		fileRow, _ = file.next()
	}
}
