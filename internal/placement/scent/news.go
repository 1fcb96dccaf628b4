package scent

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// An item is news of one piece at one box.
type item struct {
	piece object.Piece
	// lead lets a box pass the item on without looking its version up.
	lead object.LeadKey
	// held is what the box now has of it. It is empty once the copy has dissolved.
	held object.ChunkSet
	// wanted is set when readers in that site have begun to start from this piece.
	wanted bool
}

// A batch is one box's news.
type batch struct {
	origin roster.Box
	// ring is where the origin places the receiver's site. The receiver sends as often in return.
	ring int
	// books are the origin's, in whole kilobytes. A batch that is only overheard has none.
	books placement.Books
	// chunkTime is what a chunk takes on the origin's uplink, in whole chunkTimeGrains. Zero is unknown.
	chunkTime time.Duration
	items     []item
}

// ringOverheard, in place of a ring, marks news of copies that is for every box in a site.
const ringOverheard = 255

// On the wire, an item is the step from the last item's version, its lead key, a byte of flags,
// and the piece's index unless that is zero: five bytes as a rule. There are thousands a
// second, and they cross uplinks, which is why this is not CBOR.
const (
	flagHeld   = 1<<object.PieceChunks - 1
	flagWanted = 1 << 6
	flagIndex  = 1 << 7

	maxPieceIndex = object.MaxBytes / object.PieceBytes
	kilobyte      = 1000
	// chunkTimeGrain lets one byte tell uplinks from 20 Mbit/s to 5 Gbit/s apart.
	chunkTimeGrain = 100 * time.Microsecond
	// maxBookKilobytes is what 10 Gbit/s would put in a box's books.
	maxBookKilobytes = 1 << 29
	maxVersion       = 1 << 63
)

var errMalformed = errors.New("malformed scent")

// append encodes the batch, sorting its items. Those for the same piece keep their order.
func (b batch) append(out []byte) []byte {
	slices.SortStableFunc(b.items, func(x, y item) int { return cmp.Compare(x.piece.Version, y.piece.Version) })
	out = append(binary.AppendUvarint(out, uint64(len(b.origin))), b.origin...)
	out = append(out, byte(b.ring), byte(min(b.chunkTime/chunkTimeGrain, math.MaxUint8)))
	for _, bytes := range [...]float64{b.books.Earned, b.books.Served, b.books.Pulled, b.books.Wasted} {
		out = binary.AppendUvarint(out, min(uint64(bytes/kilobyte), maxBookKilobytes))
	}
	out = binary.AppendUvarint(out, uint64(len(b.items)))
	var last object.Version
	for _, it := range b.items {
		out = binary.AppendUvarint(out, uint64(it.piece.Version-last))
		out = binary.BigEndian.AppendUint16(out, uint16(it.lead))
		last = it.piece.Version
		flags := byte(it.held)
		if it.wanted {
			flags |= flagWanted
		}
		if it.piece.Index == 0 {
			out = append(out, flags)
		} else {
			out = binary.AppendUvarint(append(out, flags|flagIndex), uint64(it.piece.Index))
		}
	}
	return out
}

// parse decodes batches that were appended end to end.
func parse(in []byte) ([]batch, error) {
	bad := false
	number := func(limit uint64) uint64 {
		n, size := binary.Uvarint(in)
		if size <= 0 || n > limit {
			bad = true
			return 0
		}
		in = in[size:]
		return n
	}
	take := func(n uint64) []byte {
		if n > uint64(len(in)) {
			bad = true
			return make([]byte, n)
		}
		head := in[:n]
		in = in[n:]
		return head
	}
	var batches []batch
	for len(in) > 0 && !bad && len(batches) < maxBatches {
		b := batch{origin: roster.Box(take(number(255))), ring: int(take(1)[0]), chunkTime: time.Duration(take(1)[0]) * chunkTimeGrain}
		for _, bytes := range [...]*float64{&b.books.Earned, &b.books.Served, &b.books.Pulled, &b.books.Wasted} {
			*bytes = kilobyte * float64(number(maxBookKilobytes))
		}
		var version object.Version
		for n := number(maxItems); n > 0 && !bad; n-- {
			version += object.Version(number(maxVersion - uint64(version)))
			lead, flags := object.LeadKey(binary.BigEndian.Uint16(take(2))), take(1)[0]
			it := item{piece: object.Piece{Version: version}, lead: lead, held: object.ChunkSet(flags & flagHeld), wanted: flags&flagWanted != 0}
			if flags&flagIndex != 0 {
				it.piece.Index = int(number(maxPieceIndex))
			}
			b.items = append(b.items, it)
		}
		batches = append(batches, b)
	}
	if bad || len(in) > 0 {
		return nil, errMalformed
	}
	return batches, nil
}
