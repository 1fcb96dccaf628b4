package mesh

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// overLoopback runs boxes on real sockets, each of which answers kindEcho with reply.
func overLoopback(tb testing.TB, reply []byte, names ...roster.Box) []*Mesh {
	var boxes []roster.Member
	for _, name := range names {
		boxes = append(boxes, roster.Member{Box: name, Site: roster.Site(name)})
	}
	return runOverLoopback(tb, boxes, func(m *Mesh) {
		m.Handle(kindEcho, func(context.Context, roster.Member, peer.Message) ([]byte, error) { return reply, nil })
	})
}

func runOverLoopback(tb testing.TB, boxes []roster.Member, prepare func(*Mesh)) (meshes []*Mesh) {
	w := newWorld(tb)
	dial, _ := Dialer("")
	var members []roster.Member
	for _, box := range boxes {
		listener, err := Listen(tb.Context(), "127.0.0.1:0")
		if err != nil {
			tb.Fatal(err)
		}
		credentials := w.certify(box.Box, box.Site)
		self := credentials.Self()
		self.Addr = listener.Addr().String()
		members = append(members, self)
		m := New(Config{
			Credentials: credentials, Self: self, Listener: listener, Dial: dial, Log: slog.New(slog.DiscardHandler),
			Roster: w.members.Load, Revoked: func(roster.Box) bool { return false },
		})
		prepare(m)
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

// BenchmarkAskAndAnswer counts every box on the way: two, or four if it is relayed.
func BenchmarkAskAndAnswer(b *testing.B) {
	for _, way := range []string{"direct", "relayed"} {
		for _, size := range []int{2000, 23_000, 370_000} {
			b.Run(fmt.Sprint(way, "/", size), func(b *testing.B) {
				chunks := slices.Collect(slices.Chunk(make([]byte, size), object.ChunkBytes))
				arrived := make(chan struct{}, len(chunks))
				asker, holder := readOverLoopback(b, way == "relayed", chunks, arrived)
				b.ReportAllocs()
				for b.Loop() {
					asker.Send(holder, peer.Message{Kind: peer.KindAskChunks, Body: make([]byte, 20)})
					for range chunks {
						<-arrived
					}
				}
			})
		}
	}
}

func readOverLoopback(b *testing.B, isRelayed bool, chunks [][]byte, arrived chan struct{}) (asker *Mesh, holder roster.Box) {
	members := []roster.Member{{Box: "n0", Site: "north"}, {Box: "n1", Site: "north"}, {Box: "s0", Site: "south"}, {Box: "s1", Site: "south"}}
	meshes := runOverLoopback(b, members, func(m *Mesh) {
		m.cfg.WarmBoxes = 2
		m.Handle(peer.KindAskChunks, func(_ context.Context, from roster.Member, _ peer.Message) ([]byte, error) {
			for _, chunk := range chunks {
				m.Send(from.Box, peer.Message{Kind: peer.KindChunkData, Tag: [16]byte{1}, Body: chunk})
			}
			return nil, nil
		})
		m.HandleInline(peer.KindChunkData, func(_ roster.Member, chunk peer.Message) {
			chunk.Ref.Release()
			arrived <- struct{}{}
		})
	})
	if !isRelayed {
		return meshes[0], "n1"
	}
	north := gatewayIndex("north", 2, "south")
	south := gatewayIndex("south", 2, "north")
	hostOf := func(i int) *host { return &host{Mesh: meshes[i], member: members[i]} }
	hostOf(1 - north).part(hostOf(3 - south))
	hostOf(1 - north).part(hostOf(2 + south))
	hostOf(north).part(hostOf(3 - south))
	time.Sleep(100 * time.Millisecond)
	return meshes[1-north], members[3-south].Box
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
