package fetch

import (
	"encoding/binary"
	"strings"
	"time"

	"tidewater/internal/object"
	"tidewater/internal/roster"
)

type askFlags uint8

const (
	askSums     askFlags = 1 << iota // for the version's Sums
	askLead                          // from a site-mate: fetch it if you lack it
	askReferred                      // someone has just sent it to you, so wait if it is on its way
	askInsist                        // don't point me elsewhere again
	askFollow                        // to a lead: I am fetching it myself, so if you lack it, take it from me
	askWhere                         // with KindHave: if you lack it, say who you think has a floor copy
)

// A request asks for the chunks from first up to end: one to send, or several to vouch for.
type request struct {
	flags      askFlags
	version    object.Version
	first, end int
	// otherwise is how long the asker would wait for the next best copy: what this one is worth to it.
	otherwise time.Duration
}

const requestBytes = 14

func (r request) encode() []byte {
	out := append(make([]byte, 0, requestBytes), byte(r.flags), byte(min(r.otherwise, farthest).Milliseconds()))
	out = binary.BigEndian.AppendUint64(out, uint64(r.version))
	out = binary.BigEndian.AppendUint16(out, uint16(r.first))
	return binary.BigEndian.AppendUint16(out, uint16(r.end))
}

func parseRequest(in []byte) (request, error) {
	if len(in) != requestBytes {
		return request{}, object.Refuse(object.Malformed, "a request for chunks has %d bytes, not %d", requestBytes, len(in))
	}
	return request{
		flags:     askFlags(in[0]),
		otherwise: min(time.Duration(in[1])*time.Millisecond, farthest),
		version:   object.Version(binary.BigEndian.Uint64(in[2:])),
		first:     int(binary.BigEndian.Uint16(in[10:])),
		end:       int(binary.BigEndian.Uint16(in[12:])),
	}, nil
}

// A reply is a status byte, then the bytes or a list of boxes.
type status byte

const (
	statusHeld    status = iota + 1 // the bytes, which were in this site
	statusFetched                   // the bytes, which a lead brought from another site
	statusAbsent                    // not here; the floor holders, if this box was lately one
	statusBusy                      // the boxes that were just sent this chunk
	statusLost                      // a lead could reach no copy
)

// maxBoxesInReply bounds what one reply can add to a hunt.
const maxBoxesInReply = 6

func encodeBytes(s status, data []byte) []byte {
	return append(append(make([]byte, 0, 1+len(data)), byte(s)), data...)
}

func encodeBoxes(s status, boxes []roster.Box) []byte {
	out := []byte{byte(s)}
	for _, box := range boxes[:min(len(boxes), maxBoxesInReply)] {
		out = append(append(out, box...), '\n')
	}
	return out
}

func parseReply(in []byte) (status, []byte) {
	if len(in) == 0 {
		return 0, nil
	}
	return status(in[0]), in[1:]
}

func parseBoxes(in []byte) []roster.Box {
	var boxes []roster.Box
	for name := range strings.Lines(string(in)) {
		if len(boxes) == maxBoxesInReply {
			break
		}
		boxes = append(boxes, roster.Box(strings.Clone(strings.TrimSuffix(name, "\n"))))
	}
	return boxes
}
