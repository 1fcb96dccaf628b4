package mesh

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// overLoopback runs boxes on real sockets, each of which answers kindEcho with reply.
func overLoopback(tb testing.TB, reply []byte, names ...roster.Box) (meshes []*Mesh) {
	w := newWorld(tb)
	dial, _ := Dialer("")
	var members []roster.Member
	for _, name := range names {
		listener, err := Listen(tb.Context(), "127.0.0.1:0")
		if err != nil {
			tb.Fatal(err)
		}
		credentials := w.certify(name, roster.Site(name))
		self := credentials.Self()
		self.Addr = listener.Addr().String()
		members = append(members, self)
		m := New(Config{
			Credentials: credentials, Self: self, Listener: listener, Dial: dial, Log: slog.New(slog.DiscardHandler),
			Roster: w.members.Load, Revoked: func(roster.Box) bool { return false },
		})
		m.Handle(kindEcho, func(context.Context, roster.Member, peer.Message) ([]byte, error) { return reply, nil })
		meshes = append(meshes, m)
	}
	w.members.Store(roster.New(members))
	var running sync.WaitGroup
	tb.Cleanup(running.Wait)
	for _, m := range meshes {
		running.Go(func() { m.Run(tb.Context()) })
	}
	for _, m := range meshes {
		m.Settle(tb.Context())
	}
	return meshes
}

func TestManyCallsAtOnceOverRealSockets(t *testing.T) {
	meshes := overLoopback(t, make([]byte, object.ChunkBytes), "a", "b")
	var calls sync.WaitGroup
	for i := range 200 {
		calls.Go(func() {
			from := meshes[i%2]
			to := meshes[1-i%2].Self().Box
			reply, err := from.Call(t.Context(), to, peer.Message{Kind: kindEcho, Class: peer.Class(i % 3), Body: make([]byte, i*500)})
			if err != nil || len(reply.Body) != object.ChunkBytes {
				t.Errorf("got %d bytes: %v", len(reply.Body), err)
			}
		})
	}
	calls.Wait()
}

func BenchmarkCall(b *testing.B) {
	for name, size := range map[string]int{"empty": 0, "chunk": object.ChunkBytes} {
		b.Run(name, func(b *testing.B) {
			from := overLoopback(b, make([]byte, size), "a", "b")[0]
			b.ReportAllocs()
			for b.Loop() {
				if _, err := from.Call(b.Context(), "b", peer.Message{Kind: kindEcho}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkIdleConnections reports the memory at one end of a connection, fresh and after it has carried a chunk.
func BenchmarkIdleConnections(b *testing.B) {
	var names []roster.Box
	for c := 'a'; c <= 'z'; c++ {
		names = append(names, roster.Box(c), roster.Box(c)+"2")
	}
	inUse := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc+stats.StackInuse) / float64(len(names)*(len(names)-1))
	}
	before := inUse()
	meshes := overLoopback(b, make([]byte, object.ChunkBytes), names...)
	b.ReportMetric(inUse()-before, "B/fresh")
	for _, from := range meshes {
		for _, to := range names {
			from.Call(b.Context(), to, peer.Message{Kind: kindEcho})
		}
	}
	b.ReportMetric(inUse()-before, "B/used")
}
