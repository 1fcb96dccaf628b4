package mesh

import (
	"context"
	"net"
	"time"

	"golang.org/x/net/proxy"
)

// keepAliveIdle is just under the five minutes after which many firewalls forget a connection.
const keepAliveIdle = 4 * time.Minute

// A DialFunc opens a connection to another box's peer address.
type DialFunc func(ctx context.Context, addr string) (net.Conn, error)

// Listen opens a box's peer port.
func Listen(ctx context.Context, addr string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: keepAliveIdle}
	config.SetMultipathTCP(false)
	return config.Listen(ctx, "tcp", addr)
}

// Dialer dials over TCP, through the SOCKS5 proxy at socks unless that is empty.
func Dialer(socks string) (DialFunc, error) {
	direct := &net.Dialer{KeepAlive: keepAliveIdle}
	if socks == "" {
		return func(ctx context.Context, addr string) (net.Conn, error) { return direct.DialContext(ctx, "tcp", addr) }, nil
	}
	if _, _, err := net.SplitHostPort(socks); err != nil {
		return nil, err
	}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		first := &firstHop{Dialer: direct}
		through, err := proxy.SOCKS5("tcp", socks, nil, first)
		if err == nil {
			_, err = through.(proxy.ContextDialer).DialContext(ctx, "tcp", addr)
		}
		if err != nil {
			return nil, err
		}
		return first.conn, nil
	}, nil
}

// A firstHop keeps its connection to the proxy, because the SOCKS library returns it wrapped, and no longer as TCP.
type firstHop struct {
	*net.Dialer
	conn net.Conn
}

func (f *firstHop) DialContext(ctx context.Context, network, addr string) (_ net.Conn, err error) {
	f.conn, err = f.Dialer.DialContext(ctx, network, addr)
	return f.conn, err
}
