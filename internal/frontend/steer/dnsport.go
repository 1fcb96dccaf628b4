package steer

import (
	"context"
	"net"
	"net/netip"

	"github.com/miekg/dns"
	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// maxDNSConnections is few, since no answer with a box's address needs TCP.
	maxDNSConnections = 64
	// maxQueries by UDP may wait for a look at the boxes. Any more are dropped, and their resolvers ask again.
	maxQueries = 4096
)

// A DNSPort is one address, listened on by both UDP and TCP.
type DNSPort struct {
	udp net.PacketConn
	tcp net.Listener
}

// ListenDNS takes the port. Queries wait there until Serve.
func ListenDNS(addr string) (*DNSPort, error) {
	udp, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, err
	}
	tcp, err := net.Listen("tcp", udp.LocalAddr().String())
	if err != nil {
		udp.Close()
		return nil, err
	}
	return &DNSPort{udp, netutil.LimitListener(tcp, maxDNSConnections)}, nil
}

// Serve answers queries until ctx ends.
func (p *DNSPort) Serve(ctx context.Context, r Responder) error {
	servers, serving := errgroup.WithContext(ctx)
	context.AfterFunc(serving, p.Close)
	servers.Go((&dns.Server{PacketConn: p.udp, Handler: r.overUDP(), UDPSize: maxUDPBytes}).ActivateAndServe)
	servers.Go((&dns.Server{Listener: p.tcp, Handler: dns.HandlerFunc(r.overTCP)}).ActivateAndServe)
	err := servers.Wait()
	if ctx.Err() == nil {
		return err
	}
	return nil
}

// Close gives up the port.
func (p *DNSPort) Close() {
	p.udp.Close()
	p.tcp.Close()
}

func (r Responder) overUDP() dns.HandlerFunc {
	waiting := semaphore.NewWeighted(maxQueries)
	return func(w dns.ResponseWriter, query *dns.Msg) {
		if !waiting.TryAcquire(1) {
			return
		}
		defer waiting.Release(1)
		m := r.answer(query, resolverOf(w))
		m.Truncate(datagramBytes(query))
		m.Compress = true // which Truncate turns off for an answer that fits without
		w.WriteMsg(m)
	}
}

func (r Responder) overTCP(w dns.ResponseWriter, query *dns.Msg) {
	w.WriteMsg(r.answer(query, resolverOf(w)))
}

func resolverOf(w dns.ResponseWriter) netip.Addr {
	from, _ := netip.ParseAddrPort(w.RemoteAddr().String())
	return from.Addr()
}
