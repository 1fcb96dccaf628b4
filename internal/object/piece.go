package object

import (
	"math/bits"

	"harborline.example/tidewater/internal/roster"
)

const (
	// PieceChunks makes a piece 256 KiB: about what a player or a page needs in order to start.
	PieceChunks = 4
	// PieceBytes is the size of every piece of a version but its last.
	PieceBytes = PieceChunks * ChunkBytes
	// stripePieces makes a stripe 4 MiB. Most objects then have one lead in a site, which can
	// pace their transfer alone, while a long clip still spreads over the site's disks.
	stripePieces = 16
	// StartBytes is how much of a read its reader is taken to wait for. The rest arrives while that is being used.
	StartBytes = 256_000
	// BlockBytes is the least room that a file takes on most disks.
	BlockBytes = 4 << 10
)

// A Piece is a few consecutive chunks of a version. It is the unit of demand and of demand
// copies, so the start of a clip can be kept near its readers without the rest.
type Piece struct {
	Version Version
	Index   int
}

// Key packs a piece into one word, for maps of many. Versions that differ only above their 53rd bit share keys, so it suits only hints.
func (p Piece) Key() uint64 {
	const indexBits = 11 // room for twice the pieces of the largest object
	return uint64(p.Version)<<indexBits | uint64(p.Index)
}

// A ChunkSet is some of one piece's chunks, a bit for each.
type ChunkSet uint8

// PieceOf is the piece in which a chunk lies.
func (r Record) PieceOf(chunk int) Piece { return Piece{r.Version, chunk / PieceChunks} }

// Pieces is how many pieces the version has.
func (r Record) Pieces() int { return (r.Chunks() + PieceChunks - 1) / PieceChunks }

// PieceSpan is where piece number index lies in the version.
func (r Record) PieceSpan(index int) Span {
	offset := int64(index) * PieceBytes
	return Span{offset, min(PieceBytes, r.Size-offset)}
}

// Chunks gives the first chunk that a span touches, and the one after its last.
func (s Span) Chunks() (first, end int) {
	return int(s.Offset / ChunkBytes), int((s.End() + ChunkBytes - 1) / ChunkBytes)
}

// Only is the set that has just this chunk of its piece.
func Only(chunk int) ChunkSet { return 1 << (chunk % PieceChunks) }

// Has reports whether the set has this chunk of its piece.
func (s ChunkSet) Has(chunk int) bool { return s&Only(chunk) != 0 }

// ChunksIn is all the chunks of a piece of this size.
func ChunksIn(pieceBytes int64) ChunkSet { return 1<<((pieceBytes+ChunkBytes-1)/ChunkBytes) - 1 }

// Bytes is the size of these chunks, in a piece of this size.
func (s ChunkSet) Bytes(pieceBytes int64) int64 {
	bytes := int64(bits.OnesCount8(uint8(s))) * ChunkBytes
	if past := int64(bits.Len8(uint8(s)))*ChunkBytes - pieceBytes; past > 0 {
		bytes -= past
	}
	return bytes
}

// Pieces gives the first piece that a span touches, and the one after its last.
func (s Span) Pieces() (first, end int) {
	return int(s.Offset / PieceBytes), int((s.End() + PieceBytes - 1) / PieceBytes)
}

// In is the chunks of one piece that a span touches.
func (s Span) In(piece int) (set ChunkSet) {
	first, end := s.Chunks()
	for chunk := max(first, piece*PieceChunks); chunk < min(end, (piece+1)*PieceChunks) && s.Length > 0; chunk++ {
		set |= Only(chunk)
	}
	return set
}

// Start is the part of a read that its reader waits for.
func (s Span) Start() Span { return Span{s.Offset, min(s.Length, StartBytes)} }

// ShortChunks is the most that a short range touches.
const ShortChunks = PieceChunks / 2

// IsShort reports whether a span is as short as a map's tile, and not a segment of a clip or a download.
func (s Span) IsShort() bool {
	first, end := s.Chunks()
	return end-first <= ShortChunks
}

// NextStart is the start of the range that follows a span, if it is as long. It is empty at the end of the version.
func (r Record) NextStart(s Span) Span { return Span{s.End(), min(s.Length, r.Size-s.End())}.Start() }

// A LeadKey is the rendezvous key of the box that fetches and keeps a piece for its site.
// It is short, so that news of a piece can carry it.
type LeadKey uint16

// LeadKey follows the name's stem and not the version, so that a new version goes to the box that
// knows the demand for the old.
func (n Name) LeadKey(piece int) LeadKey {
	return LeadKey(roster.Score(n.Stem(), uint64(piece/stripePieces)))
}
