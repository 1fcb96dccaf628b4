package packets

import (
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	rivalWriteBytes = 256 << 10
	// rivalRedial is the pause after a download has been broken off, which takes a cut of many minutes.
	rivalRedial = time.Second
)

// startRivals starts the endless downloads. Even after an error, stop must be called.
func startRivals(n Network, rivals []rival) (stop func(), err error) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	stop = func() {
		cancel()
		running.Wait()
	}
	for _, r := range rivals {
		var listener net.Listener
		if err := n.Within(r.server, func() (err error) {
			listener, err = net.Listen("tcp", netip.AddrPortFrom(n.IP(r.server), 0).String())
			return err
		}); err != nil {
			return stop, err
		}
		context.AfterFunc(ctx, func() { listener.Close() })
		running.Go(func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				running.Go(func() { upload(ctx, conn) })
			}
		})
		for range r.flows {
			running.Go(func() {
				for ; ctx.Err() == nil; sleep.For(ctx, rivalRedial) {
					download(ctx, n, r.client, listener.Addr().String())
				}
			})
		}
	}
	return stop, nil
}

func upload(ctx context.Context, conn net.Conn) {
	defer closeWith(ctx, conn)()
	for zeros := make([]byte, rivalWriteBytes); ; {
		if _, err := conn.Write(zeros); err != nil {
			return
		}
	}
}

func download(ctx context.Context, n Network, host, server string) {
	var conn net.Conn
	if n.Within(host, func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp", server)
		return err
	}) == nil {
		defer closeWith(ctx, conn)()
		io.Copy(io.Discard, conn)
	}
}

// closeWith closes conn when ctx ends, or at the call of the result. What is unsent is dropped, or it would hold the link a while longer.
func closeWith(ctx context.Context, conn net.Conn) (closeNow func()) {
	conn.(*net.TCPConn).SetLinger(0)
	forget := context.AfterFunc(ctx, func() { conn.Close() })
	return func() {
		forget()
		conn.Close()
	}
}
