package fetch

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A request is a list of runs. The answer is a notice for each chunk, whose tag says which it is: KindChunkData
// with its bytes, or KindNoChunks with the names of boxes to try in this one's place. A KindCallOff is a list of runs too.

// A run is consecutive chunks of a version.
type run struct {
	version object.Version
	// first may be machine.ChunkHashes, and near is then a chunk whose sources have them.
	first, count, near int
	priority           machine.Priority
	role               machine.Role
}

const (
	runBytes = 16
	// maxRunChunks is the longest that a stream reads ahead. It bounds what one request can make a box queue.
	maxRunChunks = 2 * readAheadChunks
	// maxBoxesInReply bounds what one refusal can add to a job.
	maxBoxesInReply = 6

	flagHashes = 1
)

func (r run) append(out []byte) []byte {
	first := r.first
	flags := byte(0)
	if first == machine.ChunkHashes {
		first = r.near
		flags = flagHashes
	}
	out = binary.BigEndian.AppendUint64(out, uint64(r.version))
	out = binary.BigEndian.AppendUint32(out, uint32(first))
	return append(out, byte(r.count), byte(r.priority), byte(r.role), flags)
}

func parseRuns(in []byte) (runs []run, err error) {
	total := 0
	for b := range slices.Chunk(in, runBytes) {
		if len(b) < runBytes {
			return nil, errMalformed
		}
		near := int(binary.BigEndian.Uint32(b[8:]) & (1<<31 - 1))
		r := run{
			version:  object.Version(binary.BigEndian.Uint64(b)),
			first:    near,
			count:    int(b[12]),
			near:     near,
			priority: machine.Priority(b[13]),
			role:     machine.Role(b[14]),
		}
		if b[15] == flagHashes {
			r.first = machine.ChunkHashes
			r.count = 1
		}
		total += r.count
		if r.count == 0 || total > maxRunChunks || r.priority > machine.Background || r.role > machine.Lead {
			return nil, errMalformed
		}
		runs = append(runs, r)
	}
	return runs, nil
}

var errMalformed = object.Refuse(object.Malformed, "malformed request for chunks")

// requests gathers one batch's runs, so that each box gets one message.
type requests []request

type request struct {
	to roster.Box
	// mayTurnBack is set for a box in another site that is not being insisted on.
	mayTurnBack bool
	runs        []run
	chunks      int
}

func (rs *requests) add(ask machine.Ask) {
	to := ask.To
	r := run{version: ask.Version, first: ask.Chunk, count: 1, near: ask.Near, priority: ask.Priority, role: to.Role}
	mayTurnBack := !to.Mate && to.Role != machine.NoReferral
	at := slices.IndexFunc(*rs, func(q request) bool {
		return q.to == to.Box && q.mayTurnBack == mayTurnBack && q.chunks+r.count <= maxRunChunks
	})
	if at < 0 {
		at = len(*rs)
		*rs = append(*rs, request{to: to.Box, mayTurnBack: mayTurnBack})
	}
	q := &(*rs)[at]
	q.chunks += r.count
	if n := len(q.runs); n > 0 {
		last := &q.runs[n-1]
		if last.first != machine.ChunkHashes && last.first+last.count == r.first && last.version == r.version && last.priority == r.priority && last.role == r.role {
			last.count += r.count
			return
		}
	}
	q.runs = append(q.runs, r)
}

func (q *request) body() []byte {
	body := make([]byte, 0, len(q.runs)*runBytes)
	for _, r := range q.runs {
		body = r.append(body)
	}
	return body
}

// ask sends the requests, and empties the list.
func (rs *requests) ask(net peer.Network) {
	for _, q := range *rs {
		ask := peer.Message{Kind: peer.KindAskChunks, Body: q.body()}
		if q.mayTurnBack {
			ask.Tag = peer.MayTurnBack()
		}
		net.Send(q.to, ask)
	}
	*rs = (*rs)[:0]
}

// callOff is ask for requests that are no longer wanted. None is worth a dial.
func (rs *requests) callOff(net peer.Network) {
	for _, q := range *rs {
		if link := net.Link(q.to); link.Warm || link.Shared {
			net.Send(q.to, peer.Message{Kind: peer.KindCallOff, Body: q.body()})
		}
	}
	*rs = (*rs)[:0]
}

func classOf(p machine.Priority) peer.Class {
	return [...]peer.Class{peer.Urgent, peer.Bulk, peer.Bulk, peer.Bulk, peer.Background}[p]
}

// tag names a chunk. code is a machine.Refusal, or with bytes 1 if a lead had to fetch them.
func tag(v object.Version, chunk int, code byte) (t [16]byte) {
	binary.BigEndian.PutUint64(t[:], uint64(v))
	binary.BigEndian.PutUint32(t[8:], uint32(chunk))
	t[12] = code
	return t
}

func parseTag(t [16]byte) (v object.Version, chunk int, code byte) {
	return object.Version(binary.BigEndian.Uint64(t[:])), int(int32(binary.BigEndian.Uint32(t[8:]))), t[12]
}

func encodeBoxes(boxes []roster.Box) (out []byte) {
	for _, box := range boxes[:min(len(boxes), maxBoxesInReply)] {
		out = append(append(out, box...), '\n')
	}
	return out
}

func parseBoxes(in []byte) (boxes []roster.Box) {
	for name := range strings.Lines(string(in)) {
		if len(boxes) == maxBoxesInReply {
			break
		}
		name = strings.TrimSuffix(name, "\n")
		if name != "" {
			boxes = append(boxes, roster.Box(strings.Clone(name)))
		}
	}
	return boxes
}

// A report is all in its tag: four bytes of milliseconds, and one that is not zero if it is proven.
func reportTag(r *machine.Report) (t [16]byte) {
	binary.BigEndian.PutUint32(t[:], uint32(r.Took.Milliseconds()))
	if r.Proven {
		t[4] = 1
	}
	return t
}

func parseReport(t [16]byte) machine.Report {
	return machine.Report{Took: time.Duration(binary.BigEndian.Uint32(t[:])) * time.Millisecond, Proven: t[4] != 0}
}
