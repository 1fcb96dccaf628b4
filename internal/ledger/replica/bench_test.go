package replica

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// The target's ledger. Holders change about as often as a version is published.
const (
	targetBoxes        = 4000
	targetBoxesPerSite = 8
	targetRecords      = 200_000
	publishesPerSecond = 50
	publishesPerNaming = 10
	namingsPerEntry    = 15
)

type anySigner struct{}

func (anySigner) Sign([]byte) ([]byte, error) { return make([]byte, 64), nil }
func (anySigner) Verify(_, _ []byte) bool     { return true }

// A busyLedger is a replica with the target's roster and catalogue.
type busyLedger struct {
	*Replica
	b      *testing.B
	dir    string
	random *rand.Rand
}

func newBusyLedger(b *testing.B) *busyLedger {
	l := &busyLedger{b: b, dir: b.TempDir(), random: rand.New(rand.NewPCG(1, 1))}
	l.open()
	b.Cleanup(func() { l.Close() })
	for i := range targetBoxes {
		member := roster.Member{Box: boxName(i), Site: roster.Site(fmt.Sprint("station", i/targetBoxesPerSite)), Addr: "box.example:7000", DiskBytes: 1e10}
		l.commit(catalog.Command{Op: catalog.OpEnrol, ID: catalog.NewRequestID(), Until: 1, Member: member})
	}
	for i := range targetRecords {
		l.commit(l.publish(i))
		if i%15_000 == 0 {
			l.commit(catalog.Command{Op: catalog.OpTick})
			l.flush()
		}
	}
	l.play(2 * time.Minute)
	l.flush()
	return l
}

func boxName(i int) roster.Box {
	return roster.Box(fmt.Sprintf("station%d-%d", i/targetBoxesPerSite, i%targetBoxesPerSite))
}

func (l *busyLedger) open() {
	var err error
	l.Replica, err = Open(l.dir, Progress{}, anySigner{}, slog.Default())
	if err != nil {
		l.b.Fatal(err)
	}
}

func (l *busyLedger) flush() {
	if err := l.Catalog.Flush(); err != nil {
		l.b.Fatal(err)
	}
	if err := l.log.Trim(l.Position()); err != nil {
		l.b.Fatal(err)
	}
}

func (l *busyLedger) anyBox() roster.Box { return boxName(l.random.IntN(targetBoxes)) }

func (l *busyLedger) publish(name int) catalog.Command {
	return catalog.Command{Op: catalog.OpPublish, Until: l.Catalog.Summary().Tick + 6, Record: object.Record{
		Name:            object.Name(fmt.Sprintf("images/station%d/%d.webp", name%500, name)),
		Size:            50_000,
		Root:            object.Hash{1},
		MD5:             [16]byte{1},
		Upload:          object.UploadID(catalog.NewRequestID()),
		ContentType:     "application/octet-stream",
		PublishedUnixMs: time.Now().UnixMilli(),
		Holders:         []roster.Box{l.anyBox(), l.anyBox(), l.anyBox()},
	}}
}

// moves adds holders to some old versions.
func (l *busyLedger) moves() catalog.Command {
	c := catalog.Command{Op: catalog.OpName, Until: l.Catalog.Summary().Tick + 6}
	for range namingsPerEntry {
		if r, ok := l.Catalog.Lookup(1 + object.Version(l.random.IntN(targetRecords))); ok {
			c.Namings = append(c.Namings, catalog.Naming{Version: r.Version, Box: l.anyBox(), Sponsor: r.Holders[0]})
		}
	}
	return c
}

// during is the commands of a busy spell.
func (l *busyLedger) during(spell time.Duration) (commands []catalog.Command) {
	ticks := uint64(0)
	for i := range int(spell.Seconds()) * publishesPerSecond {
		more := []catalog.Command{l.publish(l.random.IntN(2 * targetRecords))}
		if i%publishesPerNaming == 0 {
			more = append(more, l.moves())
		}
		if i%(10*publishesPerSecond) == 0 {
			more = append(more, catalog.Command{Op: catalog.OpTick})
			ticks++
		}
		for _, c := range more {
			c.Until += ticks
			commands = append(commands, c)
		}
	}
	return commands
}

func (l *busyLedger) entries(commands []catalog.Command) (entries []chain.Entry) {
	for i, c := range commands {
		entries = append(entries, chain.Entry{Position: l.Position() + object.Version(i+1), Term: 1, Command: wire.Encode(c)})
	}
	return entries
}

func (l *busyLedger) commit(commands ...catalog.Command) {
	if err := l.Commit(l.entries(commands)); err != nil {
		l.b.Fatal(err)
	}
}

// play commits a busy spell, in two batches a second.
func (l *busyLedger) play(spell time.Duration) {
	for batch := range slices.Chunk(l.during(spell), publishesPerSecond/2) {
		l.commit(batch...)
	}
}

// BenchmarkBusyLedger measures what the target's ledger costs a box all at once. Run it with -benchtime 5x -cpu 1.
func BenchmarkBusyLedger(b *testing.B) {
	l := newBusyLedger(b)
	defer runtime.KeepAlive(make([]byte, 32<<20)) // as a box has
	b.Run("a start, with two minutes unflushed", func(b *testing.B) {
		l.flush()
		l.play(2 * time.Minute)
		b.ReportAllocs()
		for b.Loop() {
			l.Close()
			l.open()
		}
	})
	b.Run("catching up after 75 s", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			b.StopTimer()
			l.flush()
			entries := l.entries(l.during(75 * time.Second))
			b.StartTimer()
			if err := l.Commit(entries); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("a flush of two minutes", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			b.StopTimer()
			l.flush()
			l.play(2 * time.Minute)
			b.StartTimer()
			l.flush()
		}
	})
	b.Run("listing every record", func(b *testing.B) {
		for b.Loop() {
			l.Catalog.List("", "", math.MaxInt)
		}
	})
	b.Run("listing every name", func(b *testing.B) {
		for b.Loop() {
			l.Catalog.Names("", math.MaxInt)
		}
	})
	for _, spell := range []time.Duration{45 * time.Second, 2 * time.Minute} {
		b.Run(fmt.Sprint("the heap in a flush of ", spell), func(b *testing.B) {
			for b.Loop() {
				l.flush()
				l.play(spell)
				b.ReportMetric(float64(heapGrowth(l.flush))/1e6, "live-MB")
			}
		})
	}
}

// heapGrowth is the most by which some work makes the live heap grow.
func heapGrowth(work func()) (most int64) {
	live := func() int64 {
		runtime.GC()
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	live() // pools last for two collections
	before := live()
	done := make(chan struct{}, 1)
	go func() {
		work()
		done <- struct{}{}
	}()
	for len(done) == 0 {
		most = max(most, live()-before)
	}
	return most
}
