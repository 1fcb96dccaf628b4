package links

import "golang.org/x/sys/unix"

// A conn is one relayed connection: a socket to the box that dialled, a socket to the box
// that it dialled, and a stream each way.
type conn struct {
	shard     *shard
	ingress   *ingress
	to        destination
	state     connState
	heard     []byte // of a SOCKS message, so far
	near, far socket
	out, back stream
}

type connState uint8

const (
	greeting   connState = iota // SOCKS: awaiting the client's methods
	requesting                  // SOCKS: awaiting its destination
	calling                     // a syn, or the answer to it, is on its way
	connecting                  // the syn has arrived, and the real connection is being made
	established
	closed
)

// A socket is one of a conn's two.
type socket struct {
	conn             *conn
	fd               int
	reader, writer   *stream
	readable, hungUp bool
}

const noSocket = -1

func (s *shard) adopt(fd int, e *ingress) {
	c := &conn{shard: s, ingress: e}
	c.near = socket{conn: c, fd: fd, reader: &c.out, writer: &c.back}
	c.far = socket{conn: c, fd: noSocket, reader: &c.back, writer: &c.out}
	c.out = stream{conn: c, src: &c.near, dst: &c.far}
	c.back = stream{conn: c, src: &c.far, dst: &c.near}
	s.tally.Connections++
	if e.From != outside {
		s.tally.Dials[e.From]++
	}
	if err := s.watch(fd, &c.near); err != nil {
		s.trouble("watching a socket", err)
		c.abort()
	} else if !e.SOCKS {
		c.call(e.To)
	}
}

func (k *socket) notice(r readiness) {
	c := k.conn
	k.readable = k.readable || r.readable
	k.hungUp = k.hungUp || r.hungUp
	switch {
	case c.state == closed:
	case c.state == established:
		if r.writable && k.writer.blocked {
			k.writer.blocked = false
			k.writer.flush()
		}
		k.reader.wake()
	case c.state < calling:
		c.negotiate()
	case k == &c.far:
		if c.state == connecting {
			c.connected(connectError(k.fd))
		}
	case k.hungUp && (c.ingress.SOCKS || c.out.cut()):
		// The dialler gave up. Its socket must not be kept for as long as a cut lasts. At
		// a plain port it may only have finished sending, so there it is otherwise heard out.
		c.abort()
	}
}

// call begins the handshake.
func (c *conn) call(to destination) {
	s := c.shard
	to.Addr = s.plan.route(c.ingress.From, to)
	c.state = calling
	c.to = to
	c.out.path = s.plan.path(s.links, c.ingress.From, to.Host)
	c.back.path = s.plan.path(s.links, to.Host, c.ingress.From)
	c.out.signal(syn)
}

// signalled acts on a signal that has reached the end of a stream.
func (c *conn) signalled(st *stream, kind packetKind) {
	switch kind {
	case syn:
		c.connect()
	case synAck:
		c.answer(socksGranted)
		c.state = established
		c.out.wake()
		c.back.wake()
	case refusal:
		c.refuse(socksRefused)
	case fin:
		unix.Shutdown(st.dst.fd, unix.SHUT_WR)
		c.finish(st)
	case reset:
		c.abort()
	}
}

func (c *conn) connect() {
	c.state = connecting
	fd, err := dialSocket(c.to.Addr)
	if err == nil {
		c.far.fd = fd
		err = c.shard.watch(fd, &c.far)
	}
	if err != nil {
		c.connected(err)
	}
}

func (c *conn) connected(err error) {
	c.state = calling
	switch err {
	case nil:
		c.back.signal(synAck)
		return
	case unix.EMFILE, unix.ENFILE, unix.EADDRNOTAVAIL, unix.ENOBUFS, unix.ENOMEM, unix.ENOSPC:
		c.shard.trouble("dialling "+c.to.Addr.String(), err)
	}
	c.back.signal(refusal)
}

// finish ends one direction, and the connection with the second.
func (c *conn) finish(st *stream) {
	st.abandon()
	if c.out.finished && c.back.finished {
		c.close()
	}
}

// abort closes with a reset, so that neither box takes it for an orderly end.
func (c *conn) abort() {
	for _, fd := range []int{c.near.fd, c.far.fd} {
		if fd != noSocket {
			unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
		}
	}
	c.close()
}

func (c *conn) close() {
	c.state = closed
	c.out.abandon()
	c.back.abandon()
	c.shard.closeSocket(c.near.fd)
	if c.far.fd != noSocket {
		c.shard.closeSocket(c.far.fd)
	}
	c.shard.tally.Connections--
}
