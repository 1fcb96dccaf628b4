package links

import "golang.org/x/sys/unix"

const (
	// initialWindowBytes is what TCP may have on its way without waiting for anything. A
	// sender that wants no more joins even a full queue, so its messages wait for that queue
	// alone, however many other senders are being held back.
	initialWindowBytes = 14600
	// windowBytes bounds what one stream has on its way. The caps bind first: this is
	// 5 Gbit/s for 100 ms.
	windowBytes = 64 << 20
	// uncappedWindowBytes is the bound while nothing else holds a sender back.
	uncappedWindowBytes = 4 << 20
)

// A stream is one direction of a connection. It reads packets from one socket, flies them
// along its path, and writes them in order to the other.
type stream struct {
	conn     *conn
	path     path
	src, dst *socket

	first, last *packet // read and not yet written
	bytes       int     // in those packets
	written     int     // of the first

	queued   bool // in the shard's runnable list
	heldBack bool // its last packet is still waiting
	blocked  bool // the receiver is not reading
	drained  bool // the sender's end has been read
	finished bool // nothing more will be written
}

func (st *stream) cut() bool {
	side := st.conn.shard.side
	return side[st.path.from] != side[st.path.to]
}

func (st *stream) mayRead() bool {
	window := uncappedWindowBytes
	if st.conn.shard.capped && len(st.path.hops) > 0 {
		window = windowBytes
	}
	return st.conn.state == established && st.src.readable && st.bytes < window &&
		!st.heldBack && !st.blocked && !st.drained && !st.finished
}

// wake gives the stream a turn to read, if it can use one.
func (st *stream) wake() {
	s := st.conn.shard
	if !st.queued && st.mayRead() {
		st.queued = true
		s.runnable = append(s.runnable, st)
	}
}

// read takes one packet from the sender.
func (st *stream) read() {
	s := st.conn.shard
	st.queued = false
	if !st.mayRead() {
		return
	}
	if st.cut() {
		s.stalled[st] = struct{}{}
		return
	}
	size := maxPacketBytes
	if s.capped {
		size = st.path.packetBytes
	}
	p := s.spare.get(size)
	n, err := readNow(st.src.fd, p.data)
	if err == nil && n > 0 {
		// A short read emptied the socket, and more bytes will be announced. Its end won't be, twice.
		st.src.readable = n == size || st.src.hungUp
		st.send(s.spare.shrink(p, n))
		st.wake()
		return
	}
	s.spare.put(p)
	switch err {
	case unix.EAGAIN:
		st.src.readable = false
	case nil:
		st.drained = true
		st.signal(fin)
	default:
		st.drained = true
		st.signal(reset)
	}
}

func (st *stream) signal(kind packetKind) {
	p := st.conn.shard.spare.get(0)
	p.kind = kind
	st.send(p)
}

func (st *stream) send(p *packet) {
	s := st.conn.shard
	quiet := st.first == nil
	if quiet {
		st.first = p
	} else {
		st.last.behind = p
	}
	p.stream = st
	p.unread = s.deaf
	st.last = p
	st.bytes += len(p.data)

	now := s.now()
	if !s.capped {
		p.stage = flying
		p.flight = st.path.direct(now)
		st.move(p, now)
		return
	}
	leave := st.path.admit(now, len(p.data))
	if backlogged := !quiet && st.src.readable; !backlogged && st.bytes <= initialWindowBytes {
		leave = now
	}
	p.flight = st.path.depart(leave)
	st.heldBack = true
	if leave > now {
		s.eventQueue.push(leave, p)
		return
	}
	st.move(p, now)
}

// move takes a packet as far as it is due to go.
func (st *stream) move(p *packet, now instant) {
	s := st.conn.shard
	if st.finished {
		return
	}
	if p.stage == waiting {
		p.stage = flying
		st.heldBack = false
		st.wake()
	}
	for !st.path.landed(p.flight) && p.head <= now+tick {
		p.flight = st.path.cross(p.flight, len(p.data))
	}
	st.passCables(p)
	if due := st.path.due(p.flight); due > now {
		s.eventQueue.push(due, p)
		return
	}
	if st.cut() {
		p.stage = lost
		s.stalled[st] = struct{}{}
		return
	}
	p.stage = arrived
	s.tally.Late.Add(now - p.tail + p.unread)
	if st.path.countsOut {
		s.tally.Out[st.path.from] += int64(len(p.data))
	}
	if st.path.countsIn {
		s.tally.In[st.path.to] += int64(len(p.data))
	}
	st.flush()
}

// resume sends again what a cut swallowed. The links have been paid for it once already.
func (st *stream) resume() {
	s := st.conn.shard
	again := st.path.direct(s.now())
	for p := st.first; p != nil; p = p.behind {
		if p.stage == lost {
			p.stage = flying
			p.flight = again
			s.eventQueue.push(again.tail, p)
		}
	}
	st.wake()
}

// flush hands over the packets that have arrived, in order.
func (st *stream) flush() {
	for !st.blocked && st.first != nil && st.first.stage == arrived {
		p := st.first
		if p.kind == payload && !st.write(p) {
			return
		}
		kind := p.kind
		st.first = p.behind
		st.written = 0
		if st.first == nil {
			st.last = nil
		}
		st.bytes -= len(p.data)
		st.conn.shard.spare.put(p)
		if kind != payload {
			st.conn.signalled(st, kind)
		}
	}
	st.wake()
}

// write reports whether all of a packet has been written.
func (st *stream) write(p *packet) bool {
	for st.written < len(p.data) {
		n, err := writeNow(st.dst.fd, p.data[st.written:])
		if err == unix.EAGAIN {
			st.blocked = true
			return false
		}
		if err != nil {
			// The receiver is gone. The sender hears of it through the opposite stream.
			st.dst.readable = true
			st.dst.hungUp = true
			st.dst.reader.wake()
			st.conn.finish(st)
			return false
		}
		st.written += n
	}
	return true
}

// abandon drops whatever is still on its way.
func (st *stream) abandon() {
	st.finished = true
	st.first = nil
	st.last = nil
	delete(st.conn.shard.stalled, st)
}
