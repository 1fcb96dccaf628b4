package object

import (
	"encoding/binary"

	"harborline.example/tidewater/internal/roster"
)

// A Series is the versions that succeed each other at one publishing box: the rewrites of a name, as of a feed or a
// playlist, or the new names of a folder, as of a stream's segments.
type Series struct {
	_ struct{} `cbor:",toarray"`
	// Path is the name if Rewrites is set, and otherwise the folder.
	Path      string
	Rewrites  bool
	Publisher PublisherTag
}

// A PublisherTag is a hash of a trusted box's name. An upload's id carries it, so a record needs no field for it.
type PublisherTag uint32

const (
	// seriesMarkAt is where in an upload's id the mark's four bytes are: after encodedMark, and before eight random ones.
	seriesMarkAt = 4
	rewriteBit   = 1
)

// TagOf gives a box's tag.
func TagOf(box roster.Box) PublisherTag { return PublisherTag(roster.Score(box, 0)) &^ rewriteBit }

// InSeries marks an id with the box that publishes it, and with whether its name already has a version.
func (u UploadID) InSeries(publisher roster.Box, isRewrite bool) UploadID {
	mark := uint32(TagOf(publisher))
	if isRewrite {
		mark |= rewriteBit
	}
	binary.BigEndian.PutUint32(u[seriesMarkAt:], mark)
	return u
}

// Series is the one that a version or a draft belongs to. If its id was never marked, the publisher is no box's.
func (r *Record) Series() Series {
	mark := binary.BigEndian.Uint32(r.Upload[seriesMarkAt:])
	s := Series{Path: string(r.Name), Rewrites: mark&rewriteBit != 0, Publisher: PublisherTag(mark &^ rewriteBit)}
	if !s.Rewrites {
		s.Path = r.Name.Folder()
	}
	return s
}

// Key spreads the work for different series over boxes and sites.
func (s Series) Key() uint64 { return roster.Score(s.Path, 0) }
