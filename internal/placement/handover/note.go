package handover

import (
	"encoding/binary"
	"errors"
	"math"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// A note says that a range was read in a site.
type note struct {
	placement.Range
	site roster.Site
	// forGateway is set by a box for its own site's gateway, and forLead by that for one of its site's leads.
	forGateway bool
	forLead    bool
	// chance is, for a lead, that of the next range being read in its site.
	chance float64
}

// On the wire a note is these, big-endian, and then its site's name.
const (
	versionAt    = 0
	offsetAt     = 8
	lengthAt     = 12
	flagsAt      = 16
	chanceAt     = 17 // for a lead
	trailAt      = 17 // for a gateway
	siteLengthAt = 18
	headBytes    = 19
)

const (
	flagForGateway = 1 << iota
	flagForLead
)

var errMalformed = errors.New("decode handover notes: malformed")

func encode(notes []note) (out []byte) {
	for _, n := range notes {
		var head [headBytes]byte
		binary.BigEndian.PutUint64(head[versionAt:], uint64(n.Version))
		binary.BigEndian.PutUint32(head[offsetAt:], uint32(n.Span.Offset))
		binary.BigEndian.PutUint32(head[lengthAt:], uint32(n.Span.Length))
		if n.forGateway {
			head[flagsAt] |= flagForGateway
		}
		if n.forLead {
			head[flagsAt] |= flagForLead
		}
		head[chanceAt] = byte(math.Round(n.chance * math.MaxUint8))
		if !n.forLead {
			head[trailAt] = byte(n.Trail)
		}
		head[siteLengthAt] = byte(len(n.site))
		out = append(out, head[:]...)
		out = append(out, n.site...)
	}
	return out
}

func decode(in []byte) (notes []note, err error) {
	for len(in) > 0 {
		if len(in) < headBytes || len(notes) == maxWaiting {
			return nil, errMalformed
		}
		end := headBytes + int(in[siteLengthAt])
		span := object.Span{
			Offset: int64(binary.BigEndian.Uint32(in[offsetAt:])),
			Length: int64(binary.BigEndian.Uint32(in[lengthAt:])),
		}
		if len(in) < end || span.Length == 0 {
			return nil, errMalformed
		}
		n := note{
			Range:      placement.Range{Version: object.Version(binary.BigEndian.Uint64(in[versionAt:])), Span: span},
			site:       roster.Site(in[headBytes:end]),
			forGateway: in[flagsAt]&flagForGateway != 0,
			forLead:    in[flagsAt]&flagForLead != 0,
		}
		if n.forLead {
			n.chance = float64(in[chanceAt]) / math.MaxUint8
		} else {
			n.Trail = placement.Trail(in[trailAt])
		}
		notes = append(notes, n)
		in = in[end:]
	}
	return notes, nil
}
