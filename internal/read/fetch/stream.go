package fetch

import (
	"context"
	"errors"
	"io"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// readAheadChunks is 4 MiB, which fills 400 Mbit/s at the longest round trip.
	readAheadChunks = 64
	// boxReadAheadChunks bounds what slow clients can pin in memory, at 64 MiB. Past that, a
	// stream goes on with just a piece ahead.
	boxReadAheadChunks = 1024
	// shallowChunks is 2 MiB, which covers most reads. What lies beyond gives way to them.
	shallowChunks = 32
	// RetryPause is how often a patient read looks again for a copy that it couldn't reach.
	RetryPause = 250 * time.Millisecond
	// stallLimit is how long a client waits in the middle of a read before its next chunk jumps the queue.
	stallLimit = 3 * time.Second
	// headStart is long enough for the requests for a read's start to be charged to the link.
	headStart = 2 * time.Millisecond
)

// A Stream is a span's verified bytes, fetched ahead of the reader. It implements door.Body.
type Stream struct {
	f    *Fetcher
	ctx  context.Context
	rec  object.Record
	span object.Span
	// class is that of the chunks from urgentEnd on. A client's read goes through its site's leads, and is demand.
	class     peer.Class
	urgentEnd int
	client    bool
	patience  time.Duration

	next, end int     // chunks still to yield
	ahead     []ahead // for the chunks from next on
}

// ahead is a chunk that has been asked for. It has no flight if it was on the disk.
type ahead struct {
	flight *flight
	token  bool
}

// Read starts a client's read of a span that is not empty. It returns the first bytes, where
// they were, and a stream of the rest if there is any, which the caller must close. The rest
// waits out a loss of every copy for as long as patience.
func (f *Fetcher) Read(ctx context.Context, rec object.Record, span object.Span, patience time.Duration) ([]byte, api.Source, api.Body, error) {
	first, end := span.Chunks()
	if end == first+1 {
		// Most reads end here, having allocated nothing.
		if data, ok := f.Cache.Chunk(rec, first, true); ok {
			f.Placement.Used(rec, first, want{rec: rec}.use(placement.FromClient))
			return clip(data, first, span), api.FromBox, nil, nil
		}
	}
	// One chunk that is here costs no more to serve than to refuse. Anything else waits its turn.
	if err := f.Gate.Enter(ctx); err != nil {
		return nil, "", nil, err
	}
	defer f.Gate.Leave()
	_, urgentEnd := object.Span{Offset: span.Offset, Length: object.PieceBytes}.Chunks()
	s := &Stream{f: f, ctx: ctx, rec: rec, span: span, class: peer.Bulk, urgentEnd: urgentEnd, client: true, next: first, end: end}
	s.leadOff()
	data, source, err := s.take()
	if err != nil || s.next == s.end {
		s.Close()
		return data, source, nil, err
	}
	s.patience = patience
	return data, source, s, nil
}

// Copy writes a span's bytes to w, from the nearest copies, for a purpose that is not demand.
// from may name boxes that are known to have them.
func (f *Fetcher) Copy(ctx context.Context, rec object.Record, span object.Span, from []roster.Box, class peer.Class, w io.Writer) error {
	f.Locator.Moved(rec, "", from)
	first, end := span.Chunks()
	s := &Stream{f: f, ctx: ctx, rec: rec, span: span, class: class, next: first, end: end}
	defer s.Close()
	for s.next < s.end {
		data, err := s.Next()
		if err == nil {
			_, err = w.Write(data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Next implements door.Body.
func (s *Stream) Next() ([]byte, error) {
	if s.next == s.end {
		return nil, io.EOF
	}
	data, _, err := s.take()
	return data, err
}

// Close implements door.Body. Chunks that nobody else waits for are called off.
func (s *Stream) Close() {
	for len(s.ahead) > 0 {
		s.pop()
	}
}

func (s *Stream) take() ([]byte, api.Source, error) {
	s.fill(s.end)
	w, fl := s.want(s.next), s.ahead[0].flight
	defer s.pop()
	s.next++
	if fl == nil {
		if data, ok := s.f.Cache.Chunk(s.rec, w.chunk, w.class == peer.Urgent); ok {
			return clip(data, w.chunk, s.span), api.FromBox, nil
		}
		fl = s.join(w) // it was corrupt, or has just dissolved
		defer fl.leave()
	}
	got, err := s.await(w, fl)
	for began := time.Now(); (errors.Is(err, ErrUnreachable) || errors.Is(err, errSlow)) && time.Since(began) < s.patience; {
		time.Sleep(RetryPause)
		got, err = s.join(w).await(s.ctx)
	}
	if err != nil {
		return nil, "", err
	}
	return clip(got.data, w.chunk, s.span), got.source, nil
}

// await waits for the next chunk. If a client is kept too long, the chunk becomes as urgent as a
// start: behind a queue of starts and of other streams' read-ahead, it might not come before the client gave up.
func (s *Stream) await(w want, fl *flight) (result, error) {
	if !s.client || w.class == peer.Urgent || fl.hasLanded() {
		return fl.wait(s.ctx)
	}
	select {
	case <-fl.done:
	case <-s.ctx.Done():
	case <-time.After(stallLimit):
		w.class = peer.Urgent
		return s.join(w).await(s.ctx)
	}
	return fl.wait(s.ctx)
}

// leadOff asks for the start of the read, and gives it a head start. Asked for together, a
// later chunk would often reach the link first, and the start would wait for it.
func (s *Stream) leadOff() {
	if s.urgentEnd >= s.end {
		return
	}
	s.fill(s.urgentEnd)
	if fl := s.ahead[0].flight; fl != nil {
		select {
		case <-fl.done:
		case <-time.After(headStart):
		}
	}
}

// fill asks for the chunks that come next, as far as end.
func (s *Stream) fill(end int) {
	for chunk := s.next + len(s.ahead); chunk < end && len(s.ahead) < readAheadChunks; chunk++ {
		var a ahead
		w, missing := s.want(chunk), !s.f.Cache.Has(s.rec, chunk)
		if missing && len(s.ahead) > object.PieceChunks {
			if s.f.Gate.Limited() {
				return
			}
			select {
			case s.f.readAhead <- struct{}{}:
				a.token = true
			default:
				return
			}
		}
		if s.client {
			s.f.Placement.Used(s.rec, chunk, w.use(placement.FromClient))
		}
		if missing {
			a.flight = s.join(w)
		}
		s.ahead = append(s.ahead, a)
	}
}

func (s *Stream) pop() {
	a := s.ahead[0]
	s.ahead[0], s.ahead = ahead{}, s.ahead[1:]
	if a.flight != nil {
		a.flight.leave()
	}
	if a.token {
		<-s.f.readAhead
	}
}

func (s *Stream) want(chunk int) want {
	if chunk < s.urgentEnd {
		return want{rec: s.rec, chunk: chunk, class: peer.Urgent}
	}
	return want{rec: s.rec, chunk: chunk, class: s.class, deep: chunk >= s.urgentEnd+shallowChunks}
}

func (s *Stream) join(w want) *flight {
	if s.client {
		return s.f.viaSite(w)
	}
	return s.f.fromAfar(w)
}

// clip cuts a chunk down to its part in a span.
func clip(data []byte, chunk int, span object.Span) []byte {
	offset := int64(chunk) * object.ChunkBytes
	return data[max(0, span.Offset-offset):min(int64(len(data)), span.End()-offset)]
}
