package splice

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/sys/socket"
)

const (
	// A direction waits for bytes with a buffer of idleBytes, and borrows one of busyBytes while that is too small.
	idleBytes = 2 << 10
	busyBytes = 128 << 10
	// What waits here can't be passed by an urgent message. So a splice holds little more than fills a far link, and leaves the rest in the sender's queue.
	receiveBytes = 512 << 10
	unsentBytes  = 64 << 10
	// lingerTime is how long one direction may go on once the other has ended.
	lingerTime = 8 * time.Second
)

var busyBuffers = sync.Pool{New: func() any { return new([busyBytes]byte) }}

// Join copies each connection to the other until either ends, or ctx does, and then closes both. It adds what it copies to carried.
func Join(ctx context.Context, a, b net.Conn, carried *atomic.Int64) {
	closeBoth := func() {
		a.Close()
		b.Close()
	}
	defer closeBoth()
	defer context.AfterFunc(ctx, closeBoth)()
	ends := [2]net.Conn{tune(a), tune(b)}
	ended := make(chan struct{}, len(ends))
	for i, from := range ends {
		go func() {
			to := ends[1-i]
			err := pour(to, from, carried)
			// Closing at once could discard the last bytes, which are a goodbye.
			half, canHalfClose := to.(interface{ CloseWrite() error })
			if err != io.EOF || !canHalfClose || half.CloseWrite() != nil {
				closeBoth()
			}
			ended <- struct{}{}
		}()
	}
	<-ended
	defer time.AfterFunc(lingerTime, closeBoth).Stop()
	<-ended
}

func tune(conn net.Conn) net.Conn {
	conn = socket.Cheapen(conn)
	if s, isTCP := conn.(*socket.Conn); isTCP {
		s.AskForBBR()
		s.LimitUnsent(unsentBytes)
		_ = s.SetReadBuffer(receiveBytes) // without it, a splice is still correct
	}
	return conn
}

// pour is io.Copy, but an idle one holds neither a large buffer nor, as splice(2) would, a pipe.
func pour(to io.Writer, from io.Reader, carried *atomic.Int64) error {
	step := func(buffer []byte) (filled bool, err error) {
		n, err := from.Read(buffer)
		if n > 0 {
			carried.Add(int64(n))
			_, err = to.Write(buffer[:n])
		}
		return n == len(buffer) && err == nil, err
	}
	idle := make([]byte, idleBytes)
	for {
		filled, err := step(idle)
		for filled {
			busy := busyBuffers.Get().(*[busyBytes]byte)
			filled, err = step(busy[:])
			busyBuffers.Put(busy)
		}
		if err != nil {
			return err
		}
	}
}
