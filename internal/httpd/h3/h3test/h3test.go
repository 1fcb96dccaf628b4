// Package h3test is a client of HTTP/3 for tests, on quic-go's own, which shares no framing with a box's.
package h3test

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/qpack"
	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/quic-go/quicvarint"
)

// A Rider keeps its tickets from one box to the next. It checks no certificate.
type Rider struct {
	Host string
	// From is the address that it dials from, or is empty for any.
	From    string
	tickets tickets
}

// tickets is a tls.ClientSessionCache that keeps the last.
type tickets struct {
	last atomic.Pointer[tls.ClientSessionState]
}

func (t *tickets) Put(_ string, ticket *tls.ClientSessionState) { t.last.Store(ticket) }

func (t *tickets) Get(string) (*tls.ClientSessionState, bool) {
	ticket := t.last.Load()
	return ticket, ticket != nil
}

// HasTicket reports whether any box has given the rider one.
func (r *Rider) HasTicket() bool { return r.tickets.last.Load() != nil }

// A Conn is one connection, with a socket of its own.
type Conn struct {
	*quic.Conn
	host   string
	client func() *http3.ClientConn
	socket *mutable
}

// A mutable is a socket that can stop sending, as when its program has been killed.
type mutable struct {
	net.PacketConn
	isMute atomic.Bool
	// It reads nothing until hear has closed deaf.
	deaf chan struct{}
	hear func()
	// repeats counts the datagrams that were the same as the last.
	repeats atomic.Int64
	last    []byte
	// pace is the nanoseconds that each datagram takes to read.
	pace atomic.Int64
}

func (m *mutable) ReadFrom(p []byte) (int, net.Addr, error) {
	<-m.deaf
	time.Sleep(time.Duration(m.pace.Load()))
	n, from, err := m.PacketConn.ReadFrom(p)
	if err == nil && bytes.Equal(p[:n], m.last) {
		m.repeats.Add(1)
	}
	m.last = append(m.last[:0], p[:n]...)
	return n, from, err
}

// SetReadDeadline is how quic-go stops its reader.
func (m *mutable) SetReadDeadline(t time.Time) error {
	defer m.hear()
	return m.PacketConn.SetReadDeadline(t)
}

func (m *mutable) WriteTo(p []byte, to net.Addr) (int, error) {
	if m.isMute.Load() {
		return len(p), nil
	}
	return m.PacketConn.WriteTo(p, to)
}

// These spare each connection megabytes of the kernel's buffers, and a warning.
func (m *mutable) SetReadBuffer(int) error  { return nil }
func (m *mutable) SetWriteBuffer(int) error { return nil }

// Dial connects to a box. With a ticket it returns at once, and its first requests are early data.
func (r *Rider) Dial(ctx context.Context, addr string) (*Conn, error) {
	return r.dial(ctx, addr, false)
}

// DialDeaf is Dial for a rider with a ticket, who hears nothing until Hear. So its handshake does not end.
func (r *Rider) DialDeaf(ctx context.Context, addr string) (*Conn, error) {
	return r.dial(ctx, addr, true)
}

func (r *Rider) dial(ctx context.Context, addr string, isDeaf bool) (*Conn, error) {
	to, err := net.ResolveUDPAddr("udp", addr)
	if err != nil {
		return nil, err
	}
	udp, err := net.ListenPacket("udp", r.From+":0")
	if err != nil {
		return nil, err
	}
	socket := &mutable{PacketConn: udp, deaf: make(chan struct{})}
	socket.hear = sync.OnceFunc(func() { close(socket.deaf) })
	if !isDeaf {
		socket.hear()
	}
	secure := &tls.Config{ServerName: r.Host, NextProtos: []string{"h3"}, InsecureSkipVerify: true, ClientSessionCache: &r.tickets}
	config := &quic.Config{HandshakeIdleTimeout: time.Minute, MaxIdleTimeout: 2 * time.Minute, KeepAlivePeriod: 10 * time.Second}
	conn, err := quic.DialEarly(ctx, socket, to, secure, config)
	if err != nil {
		udp.Close()
		return nil, err
	}
	context.AfterFunc(conn.Context(), func() { udp.Close() })
	client := sync.OnceValue(func() *http3.ClientConn { return (&http3.Transport{DisableCompression: true}).NewClientConn(conn) })
	select {
	case <-conn.HandshakeComplete():
		client() // which also answers a box that asks whether it is there
	default:
	}
	return &Conn{Conn: conn, host: r.Host, client: client, socket: socket}, nil
}

// RoundTrip sends a request to the rider's host name, unless it has another. Only a method of http3.MethodGet0RTT goes as early data.
// That is not for the race detector: quic-go's client has a race between opening a stream and the end of such a handshake.
func (c *Conn) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Host == r.URL.Host {
		r = r.Clone(r.Context())
		r.Host = c.host
	}
	if r.Method != http3.MethodGet0RTT {
		select {
		case <-c.HandshakeComplete():
		case <-c.Context().Done():
			return nil, context.Cause(c.Context())
		case <-r.Context().Done():
			return nil, r.Context().Err()
		}
	}
	return c.client().RoundTrip(r)
}

// Repeats counts the datagrams that have come twice running.
func (c *Conn) Repeats() int64 { return c.socket.repeats.Load() }

// Pace has the connection read only one datagram in each interval, as on a slow link.
func (c *Conn) Pace(interval time.Duration) { c.socket.pace.Store(int64(interval)) }

// Mute has the connection send nothing more, not even a goodbye.
func (c *Conn) Mute() { c.socket.isMute.Store(true) }

// Hear ends the deafness of DialDeaf.
func (c *Conn) Hear() { c.socket.hear() }

// Close ends the connection.
func (c *Conn) Close() error {
	return c.CloseWithError(quic.ApplicationErrorCode(http3.ErrCodeNoError), "")
}

// Send opens a stream and writes some frames, which may be early data.
func (c *Conn) Send(ctx context.Context, frames []byte, isLast bool) (*quic.Stream, error) {
	stream, err := c.OpenStreamSync(ctx)
	if err != nil {
		return nil, err
	}
	_, err = stream.Write(frames)
	if err == nil && isLast {
		err = stream.Close()
	}
	return stream, err
}

// Frame makes one of any kind.
func Frame(kind uint64, payload []byte) []byte {
	return append(quicvarint.Append(quicvarint.Append(nil, kind), uint64(len(payload))), payload...)
}

// Header makes a request's first frame. fields alternates names and values.
func Header(method, host, path string, fields ...string) []byte {
	const headersFrame = 1
	var block bytes.Buffer
	encoder := qpack.NewEncoder(&block)
	fields = append([]string{":method", method, ":scheme", "https", ":authority", host, ":path", path}, fields...)
	for i := 0; i < len(fields); i += 2 {
		_ = encoder.WriteField(qpack.HeaderField{Name: fields[i], Value: fields[i+1]}) // a buffer takes it all
	}
	return Frame(headersFrame, block.Bytes())
}
