package express

import (
	"net"
	"time"

	tcp "harborline.example/tidewater/internal/sys/socket"
)

// A socket is a TCP connection as the lane writes to it.
type socket struct {
	*tcp.Conn
	// stallTimeout, unless zero, bounds each send.
	stallTimeout time.Duration
	// gathered, unless nil, takes what is written in place of the network.
	gathered *[]byte
}

func newSocket(conn *net.TCPConn) (*socket, error) {
	cheap, err := tcp.New(conn)
	return &socket{Conn: cheap}, err
}

func (s *socket) Write(p []byte) (int, error) {
	if s.gathered != nil {
		*s.gathered = append(*s.gathered, p...)
	} else if err := s.send(p, nil); err != nil {
		return 0, err
	}
	return len(p), nil
}

// send writes head and then body. Nearly always they fit the kernel's buffer, and need no deadline.
func (s *socket) send(head, body []byte) error {
	n := s.Offer(head, body)
	if n == len(head)+len(body) {
		return nil
	}
	if s.stallTimeout != 0 {
		s.SetWriteDeadline(time.Now().Add(s.stallTimeout))
		defer s.SetWriteDeadline(time.Time{})
	}
	rest := net.Buffers{head[min(n, len(head)):], body[max(0, n-len(head)):]}
	_, err := rest.WriteTo(s.TCPConn)
	return err
}

// NetConn is the connection underneath.
func (s *socket) NetConn() net.Conn { return s.TCPConn }
