package fetch

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

type askFlags uint8

const (
	askSums     askFlags = 1 << iota // for the version's Sums
	askLead                          // from a site-mate: fetch it if you lack it
	askReferred                      // someone has just sent it to you, so wait if it is on its way
	askInsist                        // don't point me elsewhere again
	askFollow                        // to a lead: I am fetching it myself, so if you lack it, take it from me
	askWhere                         // with KindHave: if you lack it, say who you think has a floor copy
	askDeep                          // it lies far into a long read, so let short reads go first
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

// A reply is a status byte, then the bytes or a list of boxes. But the commonest, bytes that were held, has no
// status, so that they needn't be copied to make room for one. It is known by its length, which no other may have.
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

func encodeFetched(data []byte) []byte { return slices.Concat([]byte{byte(statusFetched)}, data) }

// encodeInstead is a reply that has boxes in place of a want's bytes.
func (w want) encodeInstead(s status, boxes []roster.Box) []byte {
	out := encodeBoxes(s, boxes)
	if len(out) == w.bytes() {
		out = append(out, '\n')
	}
	return out
}

func (w want) parseReply(in []byte) (status, []byte) {
	if len(in) == w.bytes() {
		return statusHeld, in
	} else if len(in) == 0 { // from a box that doesn't know the version, and so can't know the length
		return statusAbsent, nil
	}
	return parseReply(in)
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
		if name = strings.TrimSuffix(name, "\n"); name != "" {
			boxes = append(boxes, roster.Box(strings.Clone(name)))
		}
	}
	return boxes
}
