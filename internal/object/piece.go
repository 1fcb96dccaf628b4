package object

import "harborline.example/tidewater/internal/roster"

const (
	// PieceChunks makes a piece 256 KiB: about what a player or a page needs in order to start.
	PieceChunks = 4
	// PieceBytes is the size of every piece of a version but its last.
	PieceBytes = PieceChunks * ChunkBytes
	// stripePieces makes a stripe 4 MiB. Most objects then have one lead in a site, which can
	// pace their transfer alone, while a long clip still spreads over the site's disks.
	stripePieces = 16
)

// A Piece is a few consecutive chunks of a version. It is the unit of demand and of demand
// copies, so the start of a clip can be kept near its readers without the rest.
type Piece struct {
	Version Version
	Index   int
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

// A LeadKey is the rendezvous key of the box that fetches and keeps a piece for its site.
// It is short, so that news of a piece can carry it.
type LeadKey uint16

// LeadKey follows the name and not the version, so that a new version goes to the box that
// knows the demand for the old.
func (n Name) LeadKey(piece int) LeadKey {
	return LeadKey(roster.Score(n, uint64(piece/stripePieces)))
}
