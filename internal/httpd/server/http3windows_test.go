package server

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/h3/h3test"
)

func TestAnHTTP3ClientWhoseWindowIsFullIsStillAsked(t *testing.T) {
	t.Parallel()
	p := newQUICPort(t, ampleRoom)
	peers := make(chan api.Peer)
	var sentBytes atomic.Int64
	p.handle = func(ctx context.Context, w http.ResponseWriter, path string, _ io.Reader) {
		if path == "/score" {
			peers <- api.ClientOf(ctx)
			<-ctx.Done()
			return
		}
		for piece := make([]byte, 16<<10); ctx.Err() == nil; {
			n, err := w.Write(piece)
			if err != nil {
				return
			}
			sentBytes.Add(int64(n))
		}
	}
	p.serve()
	// A client that is very late passes for one that has left, which is safe.
	until(t, "a client that takes its videos slowly is found waiting", func() bool {
		conn := p.dial(newRider())
		defer conn.Close()
		send := func(method, path string) *quic.Stream {
			stream, err := conn.Send(t.Context(), h3test.Header(method, offeredHost, path), true)
			must(t, err)
			return stream
		}
		before := sentBytes.Load()
		videos := []*quic.Stream{send("GET", "/video"), send("GET", "/video"), send("GET", "/video")}
		send("DELETE", "/score")
		peer := <-peers
		for last := before; last == before || last != sentBytes.Load(); time.Sleep(200 * time.Millisecond) { // until the window is full
			last = sentBytes.Load()
		}
		time.AfterFunc(200*time.Millisecond, func() {
			for _, video := range videos {
				go io.Copy(io.Discard, video)
			}
		})
		return peer.IsWaitingAt(7)
	})
}

func TestAnHTTP3UploadMovesThoughAllItsConnectionsOthersWaitUnread(t *testing.T) {
	t.Parallel()
	const waiting = 99
	p := newQUICPort(t, ampleRoom)
	var arrived atomic.Int64
	var isWhole atomic.Bool
	p.handle = func(ctx context.Context, _ http.ResponseWriter, path string, body io.Reader) {
		if path == "/admitted" {
			_, err := io.Copy(io.Discard, body)
			isWhole.Store(err == nil)
			return
		}
		arrived.Add(1)
		<-ctx.Done()
	}
	conn := p.serve().dial(newRider())
	begin := func(path string) *quic.Stream {
		stream, err := conn.Send(t.Context(), h3test.Header("PUT", offeredHost, path, "content-length", "10000000"), false)
		must(t, err)
		return stream
	}
	var others []*quic.Stream
	for range waiting {
		others = append(others, begin("/waiting"))
	}
	until(t, "the others wait", func() bool { return arrived.Load() == waiting })
	for _, other := range others { // only now, so that none of a body is read with its header
		go other.Write(h3test.Frame(0, make([]byte, 100_000)))
	}
	time.Sleep(500 * time.Millisecond) // for their windows to fill
	admitted := begin("/admitted")
	go func() {
		admitted.Write(h3test.Frame(0, make([]byte, 10_000_000)))
		admitted.Close()
	}()
	until(t, "the upload is whole", isWhole.Load)
}
