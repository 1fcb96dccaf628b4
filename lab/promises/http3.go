//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
)

const (
	// handshakePatience is how long a client tries QUIC before it falls back to TCP, as a browser does.
	handshakePatience = 3 * time.Second
	// quicLifetime is how long a connection takes new requests.
	quicLifetime = 15 * time.Second
)

// http3Buckets each have a host name, at which HTTP/3 is offered.
var http3Buckets = []string{plainBucket, appBucket, paidBucket}

func hostOf(name string) string {
	bucket, _, _ := strings.Cut(name, "/")
	return bucket + ".test"
}

func (t *trial) offerHTTP3() error {
	for _, bucket := range http3Buckets {
		if t.net.ask(t.trustedBoxes[0], "PATCH", "/v1/buckets/"+bucket, map[string]any{"hosts": []string{hostOf(bucket)}, "http3": true}, nil) != 200 {
			return errors.New("a calm network refused to turn HTTP/3 on")
		}
	}
	return nil
}

// startHTTP3Clients adds riders who each keep to one host name, and a publisher.
func (t *trial) startHTTP3Clients() {
	const riders = 12
	for i := range riders {
		bucket := []string{plainBucket, appBucket, plainBucket, paidBucket}[i%4]
		style := []string{"header", "etag", "cookie"}[i%3]
		d := t.dice()
		names := slices.Concat(hotNames, sample(d, slowNames, 20), sample(d, coldNames, 8), deletedNames[:5], appNames)
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, bucket+"/") })
		r := t.newRider(fmt.Sprint("quic", i), style, names)
		r.atHost = true
		t.loop(riders/(0.15*t.rate), r.step)
	}
	t.loop(1, func(d dice) {
		op := t.put(pick(d, slices.Concat(hotNames[:8], slowNames[:4])), d)
		op.AtHost = true
		b := t.publisherBox(d)
		t.briefly(func() { t.do(op, b, extras{}) })
	})
}

// A quicRoute is a host name at a box, in one spell of its running. No connection outlives a spell:
// nothing would tell a client that its box had gone, and the next process would be blamed for the silence.
type quicRoute struct {
	box   *box
	spell int64
	host  string
}

// quicConnections has, for each route, a function that gives its connection once it has been dialled, or nil if that failed.
type quicConnections struct{ sync.Map }

// transportTo gives HTTP/3, or else the fallback. It gives that for a box with a wrong clock too: the check can't make the kernel's
// clock as wrong as the process's, so such a box would take every datagram for one that had lain unread.
func (all *quicConnections) transportTo(b *box, host string, fallback http.RoundTripper) http.RoundTripper {
	if b.isSkewed.Load() {
		return fallback
	}
	route := quicRoute{box: b, spell: b.spells.Load(), host: host}
	dial, _ := all.LoadOrStore(route, sync.OnceValue(func() *http3.ClientConn { return all.dial(route) }))
	if conn := dial.(func() *http3.ClientConn)(); conn != nil && conn.Context().Err() == nil {
		return conn
	}
	all.Delete(route)
	return fallback
}

func (all *quicConnections) dial(route quicRoute) *http3.ClientConn {
	ctx, cancel := context.WithTimeout(context.Background(), handshakePatience)
	defer cancel()
	_, address := route.box.address()
	conn, err := quic.DialAddr(ctx, address, &tls.Config{ServerName: route.host, NextProtos: []string{http3.NextProtoH3}},
		&quic.Config{MaxIdleTimeout: 2 * patience, KeepAlivePeriod: 5 * time.Second})
	if err != nil {
		return nil
	}
	time.AfterFunc(quicLifetime, func() { all.Delete(route) })
	time.AfterFunc(quicLifetime+2*patience, func() { conn.CloseWithError(quic.ApplicationErrorCode(http3.ErrCodeNoError), "") })
	return (&http3.Transport{DisableCompression: true}).NewClientConn(conn)
}
