package fetch

import (
	"context"
	"encoding/binary"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A box of the first protocol asks for each chunk in a call. While a network is being upgraded, boxes of the two
// kinds hand each other what they hold, and neither leads for the other. This file can go when none of those is left.

const (
	oldRequestBytes = 14
	// The flags of a request: for the Sums, and not to be pointed elsewhere.
	oldSums, oldInsist = 1, 8
	// oldAbsent begins an answer that has no bytes. An answer that has them is known by its length.
	oldAbsent = 3
	// oldCallLimit ends a call that the machine has long since given up on.
	oldCallLimit = 10 * time.Second
)

func (f *Fetcher) serveOld(ctx context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
	if len(m.Body) != oldRequestBytes {
		return nil, errMalformed
	}
	rec, chunk := f.record(ctx, object.Version(binary.BigEndian.Uint64(m.Body[2:]))), int(binary.BigEndian.Uint16(m.Body[10:]))
	if chunk >= rec.Chunks() {
		return nil, nil
	} else if m.Body[0]&oldSums != 0 {
		chunk = machine.Sums
	}
	data, _ := f.local(rec, chunk, false) // an empty answer says that it is absent
	return data, nil
}

func (f *Fetcher) askOld(ask machine.Ask) {
	flags := byte(oldInsist)
	if ask.Chunk == machine.Sums {
		flags |= oldSums
	}
	body := binary.BigEndian.AppendUint64([]byte{flags, 0}, uint64(ask.Version))
	body = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(body, uint16(ask.Near)), uint16(ask.Near+1))
	ctx, cancel := context.WithTimeout(f.life, oldCallLimit)
	defer cancel()
	reply, err := f.Net.Call(ctx, ask.To.Box, peer.Message{Kind: peer.KindChunk, Class: classOf(ask.Priority), Body: body})
	from, answer := roster.Member{Box: ask.To.Box}, peer.Message{Tag: tag(ask.Version, ask.Chunk, 0), Body: reply.Body}
	rec, _ := f.Catalog.Lookup(ask.Version)
	switch {
	case err != nil:
	case len(reply.Body) == machine.Bytes(rec, ask.Chunk):
		f.arrived(from, answer)
	case len(reply.Body) > 0 && reply.Body[0] == oldAbsent:
		answer.Body = reply.Body[1:]
		f.refused(from, answer)
	default:
		answer.Body = nil
		f.refused(from, answer)
	}
}
