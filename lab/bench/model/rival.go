package model

import (
	"container/list"

	"harborline.example/tidewater/internal/object"
)

// A rival is the cache that a box would be in a hierarchy: least recently used, with the whole disk and no floor.
type rival struct {
	order  list.List // of cached, the latest first
	places map[object.Piece]*list.Element
	bytes  int64
}

type cached struct {
	piece object.Piece
	bytes int64
}

// read reports whether the piece was there. Afterwards it is.
func (r *rival) read(piece object.Piece, bytes, diskBytes int64) bool {
	if place, ok := r.places[piece]; ok {
		r.order.MoveToFront(place)
		return true
	}
	if r.places == nil {
		r.places = map[object.Piece]*list.Element{}
	}
	r.places[piece] = r.order.PushFront(cached{piece, bytes})
	for r.bytes += bytes; r.bytes > diskBytes; {
		gone := r.order.Remove(r.order.Back()).(cached)
		delete(r.places, gone.piece)
		r.bytes -= gone.bytes
	}
	return false
}
