package fetch

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/read/cache"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/buffer"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

// surroundings are all of a box but its Fetcher and its cache, at no cost. Its site-mate leads
// the name "near", and answers at once. The box itself leads any other, whose holders never answer.
type surroundings struct {
	peer.Network
	Locator
	arrived peer.InlineHandler
}

var (
	busyBox   = roster.Member{Box: "self", Site: "here"}
	busyMate  = roster.Member{Box: "mate", Site: "here"}
	farBoxes  = []roster.Box{"a", "b", "c"}
	smallBody = make([]byte, 1000)
)

func (s *surroundings) Self() roster.Member                      { return busyBox }
func (s *surroundings) Handle(peer.Kind, peer.Handler)           {}
func (s *surroundings) Link(roster.Box) peer.Link                { return peer.Link{Warm: true} }
func (s *surroundings) Probe(roster.Box)                         {}
func (s *surroundings) Arriving(roster.Box) time.Time            { return time.Now() }
func (s *surroundings) RTT(roster.Site) (time.Duration, bool)    { return 2 * time.Millisecond, true }
func (s *surroundings) Holders(object.Record) []roster.Box       { return farBoxes }
func (s *surroundings) Rescuer(object.Record) (roster.Box, bool) { return "", false }
func (s *surroundings) Nearby(object.Record, int) []roster.Box   { return nil }
func (s *surroundings) Forget(object.Piece, roster.Box)          {}
func (s *surroundings) Read(object.Record, placement.Reading)    {}

func (s *surroundings) Ranged(object.Record, object.Span) []placement.Prefetch           { return nil }
func (s *surroundings) Offer(object.Record, int, buffer.Bytes, object.ChunkHashes, bool) {}

func (s *surroundings) Find(context.Context, locate.Want) ([]roster.Box, error) { return farBoxes, nil }

func (s *surroundings) Leads(name object.Name, _ int) []roster.Member {
	if name == "near" {
		return []roster.Member{busyMate, busyBox}
	}
	return []roster.Member{busyBox}
}

func (s *surroundings) HandleInline(kind peer.Kind, h peer.InlineHandler) {
	if kind == peer.KindChunkData {
		s.arrived = h
	}
}

func (s *surroundings) Send(to roster.Box, m peer.Message) {
	if to == busyMate.Box && m.Kind == peer.KindAskChunks {
		runs, _ := parseRuns(m.Body)
		go s.arrived(busyMate, peer.Message{Tag: tag(runs[0].version, 0, 0), Body: smallBody})
	}
}

// A bareCatalog has only a roster.
type bareCatalog struct {
	Catalog
	members *roster.Roster
}

func (c bareCatalog) Roster() *roster.Roster { return c.members }

func newBusyFetcher(b *testing.B) *Fetcher {
	members := []roster.Member{busyBox, busyMate}
	for _, box := range farBoxes {
		members = append(members, roster.Member{Box: box, Site: roster.Site(box)})
	}
	budget := store.NewBudget(1 << 20)
	disk := storetest.Dir(b, b.TempDir())
	floor, err := store.OpenFloor(disk, budget)
	if err != nil {
		b.Fatal(err)
	}
	s := new(surroundings)
	f := New(Config{
		Clock: new(liveness.Clock), Net: s, Catalog: bareCatalog{members: roster.New(members)}, Cache: cache.Open(disk, budget, floor),
		Locator: s, Scent: s, Placement: s, Overloaded: func() bool { return false },
	})
	b.Cleanup(f.stop)
	return f
}

// BenchmarkMissesAtABusyBox times the Fetcher's part in reads from a site-mate, on every core, beside reads that wait for a choked uplink.
// Those give up after a second or two and are made again, and ask how long the queue is, as a Reader's do.
func BenchmarkMissesAtABusyBox(b *testing.B) {
	for _, waiting := range []int{0, 4000} {
		b.Run(fmt.Sprint(waiting, " waiting"), func(b *testing.B) {
			f := newBusyFetcher(b)
			var versions atomic.Uint64
			rec := object.Record{Size: int64(len(smallBody)), Root: object.Sum(smallBody)}
			read := func(ctx context.Context, name object.Name) error {
				want := locate.Want{Record: rec, Span: object.Span{Length: rec.Size}}
				want.Record.Name = name
				want.Record.Version = object.Version(versions.Add(1))
				_, _, _, err := f.Read(ctx, want, 0)
				return err
			}
			choked, unchoke := context.WithCancel(b.Context())
			var waiters sync.WaitGroup
			for i := range waiting {
				waiters.Go(func() {
					for sleep.For(choked, time.Duration(i)*100*time.Microsecond) {
						began := time.Now()
						ctx, cancel := context.WithTimeout(choked, 2*time.Second)
						_ = read(ctx, "far")
						cancel()
						f.Backlog(began)
					}
				})
			}
			time.Sleep(time.Duration(waiting) * 200 * time.Microsecond)
			var mu sync.Mutex
			var waits []time.Duration
			b.ReportAllocs()
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				var own []time.Duration
				for pb.Next() {
					began := time.Now()
					if err := read(choked, "near"); err != nil {
						b.Error(err)
					}
					own = append(own, time.Since(began))
				}
				mu.Lock()
				defer mu.Unlock()
				waits = append(waits, own...)
			})
			b.StopTimer()
			unchoke()
			waiters.Wait()
			slices.Sort(waits)
			b.ReportMetric(float64(waits[len(waits)*999/1000].Microseconds()), "µs-p99.9")
		})
	}
}
