package fetch

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/buffer"
	"harborline.example/tidewater/internal/transport/peer"
)

// recordWait is how long a request waits, in all, for the ledger to bring records that the asker already has.
const recordWait = 500 * time.Millisecond

// serve answers another box's request: with what is here, and for a site-mate with what this box then fetches.
func (f *Fetcher) serve(ctx context.Context, from roster.Member, m peer.Message) ([]byte, error) {
	runs, err := parseRuns(m.Body)
	if err != nil {
		return nil, err
	}
	mate := from.Site == f.self.Site
	var rec object.Record
	var lacking []machine.Want
	demand := pieceRead{Reading: placement.Reading{ByNeighbour: !mate}}
	waitUntil := time.Now().Add(recordWait)
	for _, r := range runs {
		if rec.Version != r.version {
			rec = f.record(ctx, r.version, waitUntil)
			demand.flush(f.Placement)
			demand.Short = isShort(runs, r.version)
		}
		if r.role == machine.Lead && !mate {
			r.role = machine.Holder // no box fetches on another site's behalf
		}
		if r.first == machine.ChunkHashes {
			r.priority = machine.Start // as they are for any chunk that needs them, so that they are sent once
		}
		relay := machine.Relay{To: from.Box, Priority: r.priority}
		known := max(r.near+1, r.first+r.count) <= rec.Chunks()
		for chunk := r.first; chunk < r.first+r.count; chunk++ {
			w := machine.Want{Waiter: relay, Record: rec, Chunk: chunk, Near: r.near, Priority: r.priority, Direct: true}
			if known && f.isDemand(w, r.role) {
				demand.add(f.Placement, rec, chunk, r.priority)
			}
			if !known {
				f.refuse(from.Box, r.version, chunk, machine.Absent, nil)
			} else if !f.serveChunk(w, r.role, mate) {
				lacking = append(lacking, w)
			}
		}
	}
	demand.flush(f.Placement)
	f.relay(lacking)
	return nil, nil
}

// record finds the version that a request names. It is the zero Record if this box doesn't know it.
func (f *Fetcher) record(ctx context.Context, v object.Version, waitUntil time.Time) object.Record {
	rec, ok := f.Catalog.Lookup(v)
	if !ok {
		ctx, cancel := context.WithDeadline(ctx, waitUntil)
		defer cancel()
		_ = f.Catalog.Await(ctx, v)
		rec, _ = f.Catalog.Lookup(v)
	}
	if rec.IsLarge() {
		return object.Record{} // it has no chunks of its own
	}
	return rec
}

// serveChunk sends a chunk or a refusal, unless the chunk is to be waited for.
func (f *Fetcher) serveChunk(w machine.Want, role machine.Role, mate bool) (answered bool) {
	relay := w.Waiter.(machine.Relay)
	v := w.Record.Version
	coming := role == machine.Lead || role == machine.Referred && f.fetching(v, w.Chunk)
	if !mate && w.Chunk != machine.ChunkHashes && (coming || f.Cache.Has(w.Record, w.Chunk)) {
		if others := f.crowd.admit(w, relay.To, role == machine.NoReferral); others != nil {
			f.refuse(relay.To, v, w.Chunk, machine.Crowded, others)
			return true
		}
	}
	data, ok := f.local(w.Record, w.Chunk, w.Priority < machine.Deep)
	if !ok && !coming {
		data, ok = f.kept(w.Record, w.Chunk)
	}
	if ok {
		f.answer(relay, machine.Result{Version: v, Chunk: w.Chunk, Data: data.Data, Ref: data.Ref})
		data.Release()
	} else if coming {
		return false
	} else {
		f.refuse(relay.To, v, w.Chunk, machine.Absent, f.Locator.Holders(w.Record))
	}
	return true
}

func (f *Fetcher) fetching(v object.Version, chunk int) (isFetching bool) {
	f.step(v, func(step *machine.Step) { isFetching = step.Fetching(chunk) })
	return isFetching
}

// relay has chunks passed on as they arrive.
func (f *Fetcher) relay(wants []machine.Want) {
	if len(wants) == 0 {
		return
	}
	b := f.newBatch()
	for len(wants) > 0 {
		same := 1
		for same < len(wants) && wants[same].Record.Version == wants[0].Record.Version {
			same++
		}
		b.relay(wants[:same])
		wants = wants[same:]
	}
	b.send()
}

// relay is for chunks of one version.
func (b *batch) relay(wants []machine.Want) {
	hashes, _ := b.f.Cache.ChunkHashes(wants[0].Record)
	b.on(wants[0].Record.Version, func() {
		lacking := slices.DeleteFunc(wants, b.f.answerIfArrived)
		for i := range lacking {
			b.want(&lacking[i], hashes)
		}
	})
}

// answerIfArrived sends a chunk that has come since this box looked for it, and so is still in memory.
func (f *Fetcher) answerIfArrived(w machine.Want) (hasArrived bool) {
	data := f.Cache.InMemory(w.Record, w.Chunk)
	if data.Data == nil {
		return false
	}
	f.answer(w.Waiter.(machine.Relay), machine.Result{Version: w.Record.Version, Chunk: w.Chunk, Data: data.Data, Ref: data.Ref, Remote: true})
	data.Release()
	return true
}

// calledOff refuses the chunks that another box no longer wants, if they are still to come or still wait for its connection.
func (f *Fetcher) calledOff(from roster.Member, m peer.Message) {
	isUnsent := map[chunkKey]bool{} // has each chunk that is named
	f.stepForEachChunk(m.Body, func(step *machine.Step, v object.Version, chunk int) {
		key := chunkKey{version: v, chunk: chunk}
		isUnsent[key] = step.CallOff(from.Box, chunk) || isUnsent[key]
	})
	isNamed := func(tag [16]byte) bool {
		_, ok := isUnsent[keyOf(tag)]
		return ok
	}
	for _, tag := range f.Net.Withdraw(from.Box, peer.KindChunkData, isNamed) {
		isUnsent[keyOf(tag)] = true
	}
	for key, isRefused := range isUnsent {
		if isRefused {
			f.refuse(from.Box, key.version, key.chunk, machine.CalledOff, nil)
		}
	}
}

func keyOf(tag [16]byte) chunkKey {
	v, chunk, _ := parseTag(tag)
	return chunkKey{version: v, chunk: chunk}
}

// local is a chunk, or the ChunkHashes, if this box has them. The caller releases it.
func (f *Fetcher) local(rec object.Record, chunk int, forReader bool) (buffer.Bytes, bool) {
	if chunk == machine.ChunkHashes {
		hashes, ok := f.Cache.ChunkHashes(rec)
		return buffer.Bytes{Data: hashes}, ok
	}
	return f.Cache.Chunk(rec, chunk, forReader)
}

func (f *Fetcher) answer(to machine.Relay, r machine.Result) {
	if r.Err != nil {
		f.refuse(to.To, r.Version, r.Chunk, machine.Lost, nil)
		return
	}
	var fetched byte
	if r.Remote {
		fetched = 1
	}
	f.Net.Send(to.To, peer.Message{
		Kind:  peer.KindChunkData,
		Class: classOf(to.Priority),
		Tag:   tag(r.Version, r.Chunk, fetched),
		Body:  r.Data,
		Ref:   r.Ref.Hold(),
	})
}

func (f *Fetcher) refuse(to roster.Box, v object.Version, chunk int, why machine.Refusal, instead []roster.Box) {
	f.Net.Send(to, peer.Message{Kind: peer.KindNoChunks, Tag: tag(v, chunk, byte(why)), Body: encodeBoxes(instead)})
}

// isDemand reports whether another box's request counts as a read here. It does if this box leads the chunk for it,
// or if its reader is waiting on a demand copy here, which is then worth more to the neighbourhood than to this site alone.
func (f *Fetcher) isDemand(w machine.Want, role machine.Role) bool {
	switch {
	case w.Chunk == machine.ChunkHashes:
		return false
	case role == machine.Lead:
		return true
	}
	return w.Priority == machine.Start && !f.Cache.OnFloor(w.Record) && f.Cache.Has(w.Record, w.Chunk)
}

// isShort reports whether all that a request's readers want of a version is as little as a short range.
func isShort(runs []run, v object.Version) bool {
	chunks := 0
	for _, r := range runs {
		if r.version == v && r.first != machine.ChunkHashes && r.priority != machine.Soon {
			chunks += r.count
		}
	}
	return chunks > 0 && chunks <= object.ShortChunks
}

// A pieceRead gathers consecutive chunks into one read of their piece.
type pieceRead struct {
	placement.Reading
	rec  object.Record
	open bool
}

func (p *pieceRead) add(to Placement, rec object.Record, chunk int, priority machine.Priority) {
	if piece := rec.PieceOf(chunk); !p.open || piece != p.Piece {
		p.flush(to)
		p.rec = rec
		p.Piece = piece
		p.Chunks = 0
		p.Start = 0
		p.Ahead = 0
		p.open = true
	}
	p.Chunks |= object.Only(chunk)
	switch priority {
	case machine.Start:
		p.Start |= object.Only(chunk)
	case machine.Soon:
		p.Ahead |= object.Only(chunk)
	}
}

func (p *pieceRead) flush(to Placement) {
	if p.open {
		to.Read(p.rec, p.Reading)
	}
	p.open = false
}
