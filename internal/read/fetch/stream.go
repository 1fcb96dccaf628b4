package fetch

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/buffer"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// A long stream asks for firstChunks at first: just over 1 MiB.
	firstChunks = 17
	// While its chunks come from other sites, it reads ahead by up to readAheadChunks, which fills 400 Mbit/s at the longest round trip.
	readAheadChunks = 64
	// While they are in the site, siteAheadChunks fill a gigabit. A site-mate sends at once all that it is asked for,
	// so more would only queue on the two boxes' links, in front of every small read that either has a part in.
	siteAheadChunks = 8
	// shallowChunks is 2 MiB, and covers most reads, which are asked for whole. What lies beyond gives way to them.
	shallowChunks = 32 + object.PieceChunks
	// retryPause is the least time between a patient read's tries for a chunk, and busyPause the time if no event can say when to try.
	retryPause = 250 * time.Millisecond
	busyPause  = time.Second
	// longestCopyPatience is how long a copy that is well under way waits for holders that have gone out of reach.
	longestCopyPatience = time.Minute
)

// A stream is a span's verified bytes, fetched ahead of the reader. It implements api.Body.
type stream struct {
	f    *Fetcher
	ctx  context.Context
	rec  object.Record
	span object.Span
	// A client's read goes through its site's leads, and is demand.
	client bool
	// copyPriority is that of every chunk, if there is no client.
	copyPriority machine.Priority
	// from are boxes that are said to have the bytes, besides those that every read knows of.
	from []machine.Source
	// late is set if the start must come from those, and not through a lead, which doesn't know that they have answered.
	late     bool
	patience time.Duration
	// The chunks run from first to end. Those before next have been yielded, and those before asked have slots.
	first, next, asked, end int
	ready                   chan struct{} // signals that the next chunk's slot has been filled
	// remoteUntil is the chunk until which the stream counts as coming from other sites.
	remoteUntil int
	// remoteBytes have come from them.
	remoteBytes int64
	// lent is the chunk that Next last yielded, which lasts until the next call.
	lent buffer.Bytes

	// mu guards the rest, and changes of next and asked.
	mu    sync.Mutex
	slots []slot // for the chunks from next on
	err   error  // why the ChunkHashes didn't come
	// atHand is the Want's.
	atHand func()
	share
}

// A slot is a chunk that is about to be yielded. If it is neither pending nor has a result, it is on the disk, or was dropped.
type slot struct {
	pending, isDropped bool
	result             machine.Result
}

// Read starts a client's read of a span that is not empty. It returns the first bytes, where they were, and the rest if
// there is any, which the caller must close. The caller has a reference to the first bytes.
// The rest waits out a loss of every copy for as long as patience.
func (f *Fetcher) Read(ctx context.Context, want locate.Want, patience time.Duration) (buffer.Bytes, api.Source, api.Body, error) {
	rec := want.Record
	span := want.Span
	first, end := span.Chunks()
	if end == first+1 {
		// Most reads end here, having allocated nothing.
		if data, ok := f.Hit(&rec, span); ok {
			return data, api.FromBox, nil, nil
		}
	}
	s := f.newStream(ctx, rec, span, true)
	s.from = f.describe(nil, want.Also, machine.Holder)
	s.late = want.Late
	s.atHand = want.AtHand
	for i := range s.from {
		s.from[i].Answered = want.Late
	}
	data, source, err := s.take()
	if err != nil || s.next == s.end {
		s.Close()
		return data, source, nil, err
	}
	s.patience = patience
	return data, source, s, nil
}

// Hit is Read for a span that lies in one chunk, if the box has that.
func (f *Fetcher) Hit(rec *object.Record, span object.Span) (buffer.Bytes, bool) {
	chunk, _ := span.Chunks()
	data, ok := f.Cache.Chunk(*rec, chunk, true)
	if !ok {
		return data, false
	}
	f.Placement.Read(*rec, placement.Reading{Piece: rec.PieceOf(chunk), Chunks: object.Only(chunk), Start: object.Only(chunk), Short: true, ByClient: true})
	if next := f.nextRange(*rec, span); len(next) > 0 {
		b := f.newBatch()
		b.expect(rec, next)
		b.send()
	}
	return clip(data, chunk, span), true
}

// Has reports whether the box has all of a span.
func (f *Fetcher) Has(rec *object.Record, span object.Span) bool { return f.Locator.OnBox(*rec, span) }

// Copy writes all of a version to w, from the nearest copies, for a purpose that is not demand. from may name boxes that have it.
// It waits out a loss of every copy for as long as it has taken so far, which is what starting again would cost.
func (f *Fetcher) Copy(ctx context.Context, rec object.Record, from []roster.Box, priority machine.Priority, w io.Writer) (remoteBytes int64, _ error) {
	s := f.newStream(ctx, rec, object.Span{Length: rec.Size}, false)
	s.copyPriority = priority
	s.from = f.describe(nil, from, machine.Holder)
	defer s.Close()
	for began := time.Now(); s.next < s.end; s.patience = min(time.Since(began), longestCopyPatience) {
		data, err := s.Next()
		if err == nil {
			_, err = w.Write(data)
		}
		if err != nil {
			return s.remoteBytes, err
		}
	}
	s.lent.Release()
	return s.remoteBytes, nil
}

func (f *Fetcher) newStream(ctx context.Context, rec object.Record, span object.Span, client bool) *stream {
	first, end := span.Chunks()
	return &stream{f: f, ctx: ctx, rec: rec, span: span, client: client, copyPriority: machine.Background,
		first: first, next: first, asked: first, end: end, ready: make(chan struct{}, 1)}
}

// Next implements api.Body.
func (s *stream) Next() ([]byte, error) {
	s.lent.Release()
	if s.next == s.end {
		return nil, io.EOF
	}
	data, _, err := s.take()
	s.lent = data
	return data.Data, err
}

// Close implements api.Body. Chunks that nobody else waits for are called off.
func (s *stream) Close() {
	if s.next == s.asked {
		return
	}
	s.f.step(s.rec.Version, func(step *machine.Step) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.dropLocked(step)
		s.slots = nil
		s.asked = s.next
	})
}

func (s *stream) deliver(r machine.Result) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.Chunk == machine.ChunkHashes {
		s.err = r.Err
	} else if i := r.Chunk - s.next; i >= 0 && i < len(s.slots) && s.slots[i].pending {
		r.Ref = r.Ref.Hold() // which take passes on
		s.setLocked(i, slot{result: r})
		s.tellIfAtHandLocked()
	}
	if r.Chunk == s.next || s.err != nil {
		select {
		case s.ready <- struct{}{}:
		default:
		}
	}
}

func (s *stream) tellIfAtHandLocked() {
	isAway := func(slot slot) bool { return slot.pending || slot.isDropped || slot.result.Err != nil }
	if s.atHand != nil && s.asked == s.end && !slices.ContainsFunc(s.slots, isAway) {
		s.atHand()
	}
}

// take yields the next chunk, with a reference.
func (s *stream) take() (buffer.Bytes, api.Source, error) {
	s.fill()
	for began := time.Now(); ; {
		got, err := s.await()
		source := api.FromSite
		if got.Remote {
			source = api.FromRemote
			s.remoteBytes += int64(len(got.Data))
			s.remoteUntil = s.next + readAheadChunks
		}
		data := buffer.Bytes{Data: got.Data, Ref: got.Ref}
		if err == nil && got.Data == nil {
			data, _ = s.f.Cache.Chunk(s.rec, s.next, s.client)
			source = api.FromBox
		}
		if err != nil && s.ctx.Err() == nil {
			data, _ = s.f.kept(s.rec, s.next)
			source = api.FromBox
		}
		if data.Data != nil {
			defer s.pop()
			return clip(data, s.next, s.span), source, nil
		}
		// With no error, the chunk was dropped, or the copy that was here is corrupt or has just dissolved.
		if err != nil && !s.outwait(err, began.Add(s.patience)) {
			return buffer.Bytes{}, "", err
		}
		s.askAgain()
	}
}

// askAgain asks for the next chunk, and for any others that have failed or were dropped.
func (s *stream) askAgain() {
	hashes, _ := s.f.Cache.ChunkHashes(s.rec)
	s.f.reclaim()
	b := s.f.newBatch()
	b.on(s.rec.Version, func() { s.want(b, s.retried(), hashes) })
	b.send()
}

// retried makes those chunks' slots pending, and lists them.
func (s *stream) retried() (chunks []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = nil
	for i, old := range s.slots {
		if i == 0 && old.result.Data == nil || old.result.Err != nil || old.isDropped && s.mayRegainLocked(i) {
			s.setLocked(i, slot{pending: true})
			chunks = append(chunks, s.next+i)
		}
	}
	return chunks
}

// outwait reports true when a chunk that failed is worth another try, or false at the deadline.
func (s *stream) outwait(failure error, deadline time.Time) bool {
	if !time.Now().Before(deadline) {
		return false
	}
	ctx, cancel := context.WithDeadline(s.ctx, deadline)
	defer cancel()
	if lost, ok := errors.AsType[*locate.Unreachable](failure); ok && len(lost.Silent) > 0 {
		return sleep.For(ctx, retryPause) && s.f.Net.Await(ctx, lost.Silent...) == nil
	}
	return sleep.For(ctx, busyPause)
}

func (s *stream) await() (machine.Result, error) {
	for {
		s.mu.Lock()
		s.returnLocked()
		slot := s.slots[0]
		err := s.err
		s.mu.Unlock()
		if !slot.pending && slot.result.Err == nil {
			return slot.result, nil
		} else if err != nil {
			return machine.Result{}, err
		} else if !slot.pending {
			return machine.Result{}, slot.result.Err
		}
		select {
		case <-s.ready:
		case <-s.ctx.Done():
			return machine.Result{}, s.ctx.Err()
		}
	}
}

func (s *stream) pop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.setLocked(0, slot{})
	s.slots = s.slots[1:]
	s.next++
	s.goToClientLocked()
}

// window is how many chunks to have asked for, beyond those that have been yielded.
func (s *stream) window() int {
	switch {
	case s.end-s.first <= shallowChunks:
		return shallowChunks // a second request would cost a short read a round trip
	case s.asked == s.first:
		return firstChunks
	case s.next < s.remoteUntil:
		return min(readAheadChunks, shallowChunks+s.next-s.first)
	}
	return siteAheadChunks
}

// fill asks for the chunks that come next: whole pieces, and several at a time, so that requests are few.
func (s *stream) fill() {
	window := s.window()
	from := s.asked
	to := (s.next + window + object.PieceChunks - 1) / object.PieceChunks * object.PieceChunks
	_, startEnd := s.span.Start().Chunks()
	if s.asked == s.end || s.asked-s.next > window*3/4 {
		return
	}
	if most := s.mostAhead(); most < window {
		window = most
		to = max(startEnd, s.next+most)
	}
	to = min(to, s.end)
	if to <= from || s.asked-s.next > window*3/4 {
		return
	}
	demand := pieceRead{Reading: placement.Reading{Short: s.span.IsShort(), ByClient: true}}
	lacking := false
	for chunk := from; chunk < to; chunk++ {
		lacking = lacking || !s.f.Cache.Has(s.rec, chunk)
		if s.client {
			demand.add(s.f.Placement, s.rec, chunk, s.priority(chunk))
		}
	}
	demand.flush(s.f.Placement)
	var hashes object.ChunkHashes
	var next []placement.Prefetch
	if lacking {
		hashes, _ = s.f.Cache.ChunkHashes(s.rec)
	}
	if s.client && to == s.end {
		next = s.f.nextRange(s.rec, s.span)
	}
	b := s.f.newBatch()
	b.on(s.rec.Version, func() { s.want(b, s.extend(make([]int, 0, object.PieceChunks), to), hashes) })
	b.expect(&s.rec, next)
	b.send()
}

// extend adds the slots up to a chunk. It appends to pending the chunks that the box lacks.
func (s *stream) extend(pending []int, to int) []int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.slots = append(s.slots, make([]slot, to-s.asked)...)
	for ; s.asked < to; s.asked++ {
		if !s.f.Cache.Has(s.rec, s.asked) {
			s.setLocked(s.asked-s.next, slot{pending: true})
			pending = append(pending, s.asked)
		}
	}
	s.tellIfAtHandLocked()
	return pending
}

// want has the stream wait for the chunks of some pending slots.
func (s *stream) want(b *batch, chunks []int, hashes object.ChunkHashes) {
	want := machine.Want{Waiter: s, Record: s.rec, From: s.from}
	for _, want.Chunk = range chunks {
		want.Priority = s.priority(want.Chunk)
		want.Direct = !s.client || s.late && want.Priority == machine.Start
		want.Overtakes = !s.client && want.Priority < machine.Deep // other copies may have asked for a minute of the link
		b.want(&want, hashes)
	}
}

func (s *stream) priority(chunk int) machine.Priority {
	switch _, startEnd := s.span.Start().Chunks(); {
	case !s.client:
		return s.copyPriority
	case chunk < startEnd:
		return machine.Start
	case chunk < s.first+shallowChunks:
		return machine.Rest
	}
	return machine.Deep
}

// clip cuts a chunk down to its part in a span.
func clip(b buffer.Bytes, chunk int, span object.Span) buffer.Bytes {
	offset := int64(chunk) * object.ChunkBytes
	b.Data = b.Data[max(0, span.Offset-offset):min(int64(len(b.Data)), span.End()-offset)]
	return b
}
