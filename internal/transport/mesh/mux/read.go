package mux

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
	"harborline.example/tidewater/internal/transport/peer"
)

// readAheadBytes is enough for headers. Bodies bypass the buffer, and TLS has its own.
const readAheadBytes = 128

// An incoming message is whole when filled reaches its length. claimed also counts the pieces that are being read.
type incoming struct {
	header
	body            buffer.Bytes
	claimed, filled int
}

// A request is one of the other box's calls.
type request struct {
	cancel context.CancelFunc
	held   *account
	answer outgoing
}

// read takes frames from one lane. It returns io.EOF only if the lane ends between two.
func (c *Conn) read(wire *Wire, stream io.Reader) error {
	defer c.beginReading(wire)()
	r := bufio.NewReaderSize(stream, readAheadBytes)
	for {
		h, err := readHeader(r)
		if err != nil {
			return err
		}
		if !h.typ.hasBody() {
			c.control(h)
			continue
		}
		var in *incoming
		var body buffer.Bytes
		var into []byte
		if h.size == h.length {
			body = newBody(h)
			into = body.Data
		} else {
			in, into, err = c.claim(h)
			if err != nil {
				return err
			}
		}
		for wire.awaited = len(into); wire.awaited > 0; {
			n, err := r.Read(into[len(into)-wire.awaited:])
			wire.awaited -= n
			if err != nil && wire.awaited > 0 {
				return fmt.Errorf("in the middle of a frame: %w", err)
			}
		}
		now := time.Now()
		c.owner.Heard(now)
		if in != nil {
			if !c.fill(in, len(into)) {
				continue
			}
			h = in.header
			body = in.body
		}
		if h.typ.isAnswer() {
			c.answered(h, body.Data, now)
		} else if err := c.asked(h, body, now); err != nil {
			return err
		}
	}
}

func (c *Conn) beginReading(wire *Wire) (end func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reading = append(c.reading, wire)
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.reading = slices.DeleteFunc(c.reading, func(other *Wire) bool { return other == wire })
	}
}

// Arriving is when bytes last came of a message that is not yet whole. It is zero if there is none.
func (c *Conn) Arriving() (last time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, wire := range c.reading {
		if !wire.midway.Load() && len(c.unfinished) == 0 {
			continue
		}
		if at := wire.lastBytes(); at.After(last) {
			last = at
		}
	}
	return last
}

// newBody reuses memory only for chunks. A hostile box can leave holes in a body by overlapping its pieces, and have it
// relayed. What shows through is then another chunk, which any box may ask for.
func newBody(h header) buffer.Bytes {
	if h.typ == typeTagged && h.kind == peer.KindChunkData {
		return buffer.Get(h.length)
	}
	return buffer.Bytes{Data: make([]byte, h.length)}
}

// claim finds the place for a piece. No more is ever claimed than the message's length,
// so nothing is written to a body once its handler has it, whatever offsets a hostile box gives.
func (c *Conn) claim(h header) (*incoming, []byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	in := c.unfinished[h.serial]
	if in == nil && c.unfinishedBytes < maxQueuedBytes {
		in = &incoming{header: h, body: newBody(h)}
		c.unfinished[h.serial] = in
		c.unfinishedBytes += h.length + FrameOverheadBytes
	}
	if in == nil || h.length != in.length || h.size == 0 || in.claimed+h.size > in.length {
		return nil, nil, fmt.Errorf("%w: a piece is out of place", errProtocol)
	}
	in.claimed += h.size
	return in, in.body.Data[h.offset : h.offset+h.size], nil
}

// fill reports whether a piece has made its message whole.
func (c *Conn) fill(in *incoming, size int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	in.filled += size
	if in.filled < in.length {
		return false
	}
	delete(c.unfinished, in.serial)
	c.unfinishedBytes -= in.length + FrameOverheadBytes
	return true
}

func (c *Conn) control(h header) {
	now := time.Now()
	c.owner.Heard(now)
	if h.typ == typeGoodbye || h.typ == typeCrowded {
		c.owner.Leaving(h.typ == typeCrowded)
	}
	var rtt time.Duration
	c.mu.Lock()
	switch h.typ {
	case typePing:
		c.controlLocked(header{typ: typePong})
	case typePong:
		if !c.pingedAt.IsZero() {
			rtt = max(now.Sub(c.pingedAt), time.Microsecond)
			c.pingedAt = time.Time{}
		}
	case typeCancel:
		if r := c.requests[h.id]; r != nil {
			delete(c.requests, h.id)
			r.cancel()
			c.queue.withdraw(&r.answer)
		}
	case typeGoodbye, typeCrowded:
		c.theyBid = true
		c.retireLocked(false)
		c.closeIfAgreedLocked()
	}
	c.mu.Unlock()
	if rtt > 0 {
		c.owner.Measured(rtt)
	}
}

func (c *Conn) answered(h header, body []byte, now time.Time) {
	a := answer{body: body, handling: h.handling, at: now}
	if h.typ == typeRefusal {
		a.body = nil
		a.err = decodeRefusal(body)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if pending := c.calls[h.id]; pending != nil { // otherwise the caller has given up
		pending.done <- a
		c.forgetLocked(h.id)
	}
}

// asked deals with a request or a notice, and waits for nothing.
func (c *Conn) asked(h header, body buffer.Bytes, now time.Time) error {
	m := peer.Message{Kind: h.kind, Class: h.class, Tag: h.tag, Body: body.Data, Ref: body.Ref}
	switch {
	case h.typ == typeRequest:
	case c.owner.TakeMayWait(h.kind, h.route):
		c.takeInTurn(h, m)
		return nil
	case c.owner.Take(m, h.route):
		return nil
	}
	return c.startHandler(h, m, now)
}

// takeInTurn drops a notice if too many are waiting already.
func (c *Conn) takeInTurn(h header, m peer.Message) {
	held := c.loads.admit(inTurnLoad, len(m.Body))
	if held == nil {
		return
	}
	c.inTurn.Add(func() {
		isTaken := c.owner.Take(m, h.route)
		held.close()
		if !isTaken {
			_ = c.startHandler(h, m, time.Time{}) // only a request can fail
		}
	}, c.owner.Go)
}

func (c *Conn) startHandler(h header, m peer.Message, now time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if h.typ == typeRequest && c.requests[h.id] != nil {
		return fmt.Errorf("%w: two requests have the id %d", errProtocol, h.id)
	}
	held := c.loads.admit(loadOf(m), len(m.Body))
	if held == nil {
		if h.typ == typeRequest {
			c.refuseBusyLocked(h)
		}
		return nil
	}
	m.Account = held
	if h.typ != typeRequest {
		route := h.route
		c.owner.Go(func() {
			defer held.close()
			_, _ = c.owner.Serve(c.boxLife, m, route) // nobody is waiting for an answer
		})
		return nil
	}
	ctx, cancel := context.WithCancel(c.life)
	r := &request{cancel: cancel, held: held}
	c.requests[h.id] = r
	c.owner.Go(func() { c.serveRequest(ctx, r, h, m, now) })
	return nil
}

func (c *Conn) refuseBusyLocked(h header) {
	body := encodeRefusal(object.AsRefusal(peer.ErrBusy))
	if !c.queue.push(&outgoing{header: header{typ: typeRefusal, class: h.class, id: h.id}, body: body}, controlLimitBytes) {
		c.Close(errNotReading)
	}
	c.wakeWriterLocked()
}

func (c *Conn) serveRequest(ctx context.Context, r *request, h header, m peer.Message, arrived time.Time) {
	var body []byte
	err := ctx.Err() // in a backlog, a request and its cancel are read together
	if err == nil {
		body, err = c.owner.Serve(ctx, m, nil)
	}
	r.cancel()
	reply := header{typ: typeReply, class: h.class, id: h.id, handling: time.Since(arrived)}
	if err != nil {
		reply.typ = typeRefusal
		body = encodeRefusal(object.AsRefusal(err))
	}
	c.mu.Lock()
	r.held.close()
	queued := false
	if c.requests[h.id] == r { // otherwise it was cancelled
		r.answer = outgoing{header: reply, body: body, rank: rankOf(h.kind, body)}
		queued = c.queue.push(&r.answer, maxQueuedBytes)
		if !queued {
			delete(c.requests, h.id)
			c.refuseBusyLocked(h)
		}
	}
	// This goroutine has nothing else to do, so it writes the answer itself and saves a hand-over.
	write := queued && !c.writing
	c.writing = c.writing || write
	// But a short one may get company: the other handlers' answers or, after a bare status, a request in return.
	company := len(body) <= 1 || len(body) < recordBytes && r.held.sender.handlers.Load() > 0
	c.mu.Unlock()
	if queued {
		c.owner.Sending(m.Kind, len(body))
	}
	if write && company {
		c.gather()
	} else if write {
		c.drain()
	}
}
