package scent

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// An item is news of one piece in one site.
type item struct {
	piece object.Piece
	// lead lets a gateway pass the item on without looking its version up.
	lead object.LeadKey
	// If holds is set, held is what the site now has of it. reads says that the site has been reading it.
	held         object.ChunkSet
	holds, reads bool
	// redeemed has chunks that a box took ahead and has now read. It is only for the lead in its own site.
	// In a message, an item that has any says nothing else.
	redeemed object.ChunkSet
}

// A batch is one site's news.
type batch struct {
	site  roster.Site
	items []item
}

// A message goes from a box to its gateway, from one gateway to another, or from a gateway to a box.
type message struct {
	flags byte
	// account is the sender's, its site's or the neighbourhood's, in that order. It is empty if there is none.
	account placement.Account
	batches []batch
	items   int
}

const (
	toGateway  = 1
	subscribes = 2
)

// On the wire, an item is the step from the last item's version, its lead key, a byte of flags, and the piece's index
// unless that is zero: five bytes as a rule. There are thousands a second, and they cross uplinks, which is why this is not CBOR.
const (
	flagHeld     = 1<<object.PieceChunks - 1
	flagRedeemed = 1 << 4
	flagHolds    = 1 << 5
	flagReads    = 1 << 6
	flagIndex    = 1 << 7

	maxPieceIndex = object.MaxBytes/object.PieceBytes - 1
	maxVersion    = 1 << 63
)

var errMalformed = errors.New("malformed gossip")

func (m *message) add(site roster.Site, it item) {
	if m.items == maxItems {
		return
	}
	if n := len(m.batches); n == 0 || m.batches[n-1].site != site {
		m.batches = append(m.batches, batch{site: site})
	}
	last := &m.batches[len(m.batches)-1]
	last.items = append(last.items, it)
	m.items++
}

func flag(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

func (m *message) encode() []byte {
	out := append(make([]byte, 0, 192+6*m.items), m.flags)
	for _, field := range m.account.Fields() {
		out = binary.BigEndian.AppendUint32(out, math.Float32bits(*field))
	}
	for _, b := range m.batches {
		slices.SortStableFunc(b.items, func(x, y item) int { return cmp.Compare(x.piece.Version, y.piece.Version) })
		out = append(binary.AppendUvarint(out, uint64(len(b.site))), b.site...)
		out = binary.AppendUvarint(out, uint64(len(b.items)))
		var last object.Version
		for _, it := range b.items {
			out = binary.BigEndian.AppendUint16(binary.AppendUvarint(out, uint64(it.piece.Version-last)), uint16(it.lead))
			out = append(out, byte(it.held|it.redeemed)|flag(it.redeemed != 0, flagRedeemed)|flag(it.holds, flagHolds)|flag(it.reads, flagReads)|flag(it.piece.Index > 0, flagIndex))
			last = it.piece.Version
			if it.piece.Index > 0 {
				out = binary.AppendUvarint(out, uint64(it.piece.Index))
			}
		}
	}
	return out
}

func decode(in []byte) (m message, err error) {
	number := func(limit uint64) uint64 {
		n, size := binary.Uvarint(in)
		if size <= 0 || n > limit {
			err = errMalformed
			return 0
		}
		in = in[size:]
		return n
	}
	take := func(n uint64) (head []byte) {
		if n > uint64(len(in)) {
			err = errMalformed
			return make([]byte, n)
		}
		head = in[:n]
		in = in[n:]
		return head
	}
	m.flags = take(1)[0]
	for _, field := range m.account.Fields() {
		*field = math.Float32frombits(binary.BigEndian.Uint32(take(4)))
		if !(*field >= 0 && *field <= placement.MaxFigure) {
			err = errMalformed
		}
	}
	for len(in) > 0 && err == nil {
		site := roster.Site(take(number(math.MaxUint8)))
		version := object.Version(0)
		for n := number(maxItems); n > 0 && err == nil; n-- {
			version += object.Version(number(maxVersion - uint64(version)))
			lead := object.LeadKey(binary.BigEndian.Uint16(take(2)))
			flags := take(1)[0]
			it := item{
				piece: object.Piece{Version: version},
				lead:  lead,
				held:  object.ChunkSet(flags & flagHeld),
				holds: flags&flagHolds != 0,
				reads: flags&flagReads != 0,
			}
			if flags&flagIndex != 0 {
				it.piece.Index = int(number(maxPieceIndex))
			}
			if flags&flagRedeemed != 0 {
				it = item{piece: it.piece, lead: lead, redeemed: it.held}
			}
			m.add(site, it)
		}
	}
	return m, err
}
