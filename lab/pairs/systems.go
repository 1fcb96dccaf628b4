package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/mesh"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/lab/bench/packets"
)

type boxes struct {
	network   packets.Network
	dir       string
	authority *identity.Credentials
	content   []byte
}

func newBoxes(network packets.Network, dir string) *boxes {
	authority, err := identity.Init(dir, "founder", "depot", "")
	check(err)
	return &boxes{network, dir, authority, make([]byte, pullChunks*object.ChunkBytes)}
}

func (b *boxes) pair(system, near, far string) reader {
	if system == "http" {
		return b.overHTTP(near, far)
	}
	return b.overMesh(near, far)
}

func (b *boxes) addr(host string) string { return b.network.IP(host).String() + ":7400" }

func (b *boxes) listen(host string) (l net.Listener) {
	check(b.network.Within(host, func() (err error) { l, err = mesh.Listen(context.Background(), b.addr(host)); return err }))
	return l
}

func (b *boxes) dialer(host string) mesh.DialFunc {
	return func(ctx context.Context, addr string) (conn net.Conn, err error) {
		err = b.network.Within(host, func() error { conn, err = new(net.Dialer).DialContext(ctx, "tcp", addr); return err })
		return conn, err
	}
}

func (b *boxes) overHTTP(near, far string) reader {
	go http.Serve(b.listen(far), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		chunks, _ := strconv.Atoi(r.URL.Path[1:])
		w.Header().Set("Content-Length", fmt.Sprint(chunks*object.ChunkBytes))
		w.Write(b.content[:chunks*object.ChunkBytes])
	}))
	dial := b.dialer(near)
	client := http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: 64,
		DialContext:         func(ctx context.Context, _, addr string) (net.Conn, error) { return dial(ctx, addr) },
	}}
	return func(ctx context.Context, chunks int, _ bool, first func()) error {
		request, _ := http.NewRequestWithContext(ctx, "GET", fmt.Sprintf("http://%s/%d", b.addr(far), chunks), nil)
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if _, err := io.CopyN(io.Discard, response.Body, object.ChunkBytes); err != nil {
			return err
		}
		first()
		_, err = io.Copy(io.Discard, response.Body)
		return err
	}
}

// overMesh asks by one notice, whose body is the class of each chunk, and is answered by one notice for each.
func (b *boxes) overMesh(near, far string) reader {
	var members *roster.Roster
	asker, holder := b.mesh(near, &members), b.mesh(far, &members)
	members = roster.New([]roster.Member{asker.Self(), holder.Self()})
	holder.HandleInline(peer.KindAskChunks, func(from roster.Member, m peer.Message) {
		for i, class := range m.Body {
			m.Tag[0] = byte(i)
			holder.Send(from.Box, peer.Message{Kind: peer.KindChunkData, Class: peer.Class(class), Tag: m.Tag, Body: b.content[:object.ChunkBytes]})
		}
	})
	var waiting sync.Map
	asker.HandleInline(peer.KindChunkData, func(_ roster.Member, m peer.Message) {
		if arrivals, ok := waiting.Load(string(m.Tag[1:])); ok {
			arrivals.(chan byte) <- m.Tag[0]
		}
	})
	go asker.Run(context.Background())
	go holder.Run(context.Background())
	asker.Call(context.Background(), roster.Box(far), peer.Message{Kind: peer.KindPing})
	return func(ctx context.Context, chunks int, urgent bool, first func()) error {
		ask, arrivals := peer.Message{Kind: peer.KindAskChunks, Body: make([]byte, chunks)}, make(chan byte, chunks)
		for i := range chunks {
			if i > 0 || !urgent {
				ask.Body[i] = byte(peer.Bulk)
			}
		}
		rand.Read(ask.Tag[:])
		waiting.Store(string(ask.Tag[1:]), arrivals)
		defer waiting.Delete(string(ask.Tag[1:]))
		asker.Send(roster.Box(far), ask)
		for range chunks {
			select {
			case i := <-arrivals:
				if i == 0 {
					first()
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	}
}

func (b *boxes) mesh(host string, members **roster.Roster) *mesh.Mesh {
	dir := filepath.Join(b.dir, host)
	check(os.Mkdir(dir, 0o700))
	key, err := identity.BoxKey(dir)
	check(err)
	grant, err := b.authority.Grant(roster.Member{Box: roster.Box(host), Site: roster.Site(host)}, key.Public().(ed25519.PublicKey), time.Now())
	check(err)
	credentials, err := identity.Accept(dir, grant, identity.Notes{})
	check(err)
	self := credentials.Self()
	self.Addr = b.addr(host)
	config := mesh.Config{
		Credentials: credentials, Self: self, Listener: b.listen(host), Dial: b.dialer(host), Log: slog.New(slog.DiscardHandler),
		Roster: func() *roster.Roster { return *members }, Revoked: func(roster.Box) bool { return false },
	}
	return mesh.New(config)
}
