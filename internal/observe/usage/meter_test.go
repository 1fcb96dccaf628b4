package usage

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

var noon = time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)

// A disk outlasts the Meters that run on it.
type disk struct {
	dir string
	now time.Time
}

func newDisk(t testing.TB) *disk { return &disk{dir: filepath.Join(t.TempDir(), "usage"), now: noon} }

func (d *disk) start() *Meter {
	return NewMeter(d.dir, func() time.Time { return d.now }, slog.New(slog.DiscardHandler))
}

func (m *Meter) read(name string, times int) {
	for range times {
		m.Add(Read{Name: object.Name(name), Source: api.FromBox, Bytes: 10})
	}
}

func (m *Meter) stop() {
	ended, end := context.WithCancel(context.Background())
	end()
	m.Run(ended)
}

func (m *Meter) last(t testing.TB, hours int, bucket string) summary {
	s, err := m.summarise(question{From: hourOf(m.now()) - hour(hours), Hours: hours + 1, Bucket: bucket, NamesBytes: keptNamesBytes})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestEachReadIsCountedOnceThroughStopsKillsAndChangesOfHour(t *testing.T) {
	d := newDisk(t)
	m := d.start()
	random := rand.New(rand.NewPCG(1, 2))
	var want uint64
	for range 300 {
		m.read("maps/north", 7)
		want += 7
		m.saveLocked()
		switch random.IntN(10) {
		case 0:
			m.stop()
			m = d.start()
		case 1: // killed
			m = d.start()
		case 2: // back too, as when a clock is corrected
			d.now = noon.Add(time.Duration(random.IntN(4)) * time.Hour)
		}
	}
	d.now = noon.Add(5 * time.Hour)
	s := m.last(t, 24, "")
	if sumOf(s.Hours).Reads != want || s.Sheet.Buckets["maps"].Bytes != 10*want || s.Sheet.Names["maps/north"].Hits != want {
		t.Errorf("%d reads gave %+v", want, s)
	}
}

func TestReadsThatRaceWithSavingAreAllCounted(t *testing.T) {
	m := newDisk(t).start()
	var reading sync.WaitGroup
	for i := range 4 {
		reading.Go(func() { m.read(fmt.Sprint("maps/", i%2), 20_000) })
	}
	for range 50 {
		m.last(t, 1, "")
	}
	reading.Wait()
	if got := sumOf(m.last(t, 1, "").Hours).Reads; got != 80_000 {
		t.Errorf("counted %d", got)
	}
}

func TestAUsageFileThatIsCutOrSpoiltAnywhereLosesOnlyWhatFollows(t *testing.T) {
	d := newDisk(t)
	m := d.start()
	for range 3 {
		m.read("maps/north", 1)
		m.saveLocked()
	}
	path := m.files.path(hourOf(noon))
	whole, _ := os.ReadFile(path)
	for at := range whole {
		spoilt := []byte(string(whole))
		spoilt[at] ^= 0x55
		for _, damaged := range [][]byte{whole[:at], spoilt} {
			os.WriteFile(path, damaged, 0o600)
			m = d.start()
			m.read("maps/north", 100)
			m.saveLocked()
			if got, want := sumOf(d.start().last(t, 1, "").Hours).Reads, uint64(100+3*at/len(whole)); got != want {
				t.Fatalf("with damage at byte %d of %d, %d reads are left, not %d", at, len(whole), got, want)
			}
		}
	}
}

func TestBusyNamesAndQuietBucketsAreCountedExactlyInAFloodOfOtherNames(t *testing.T) {
	d := newDisk(t)
	m := d.start()
	const (
		seconds = 10
		each    = 3 * maxNames
	)
	for second := range seconds {
		m.read("menus/north", 1)
		for i := range each {
			m.read(fmt.Sprint("tiles/", second, "/", i), 2)
			if i%1024 == 0 {
				m.read("tiles/centre", 1)
			}
		}
		if rows := len(m.recent.rows); rows > maxNames+1 {
			t.Fatalf("one second has %d rows", rows)
		}
		m.saveLocked()
		if names := len(m.sheet.Names); names > maxNames {
			t.Fatalf("the hour has %d names", names)
		}
	}
	m.stop()
	const centre = seconds * each / 1024
	all := d.start().last(t, 24, "")
	if all.Sheet.Names["tiles/centre"].Reads != centre || all.Sheet.Buckets["tiles"].Reads != centre+2*seconds*each {
		t.Errorf("tiles/centre has %+v of %+v", all.Sheet.Names["tiles/centre"], all.Sheet.Buckets)
	}
	menus := d.start().last(t, 24, "menus")
	if len(menus.Sheet.Names) != 1 || menus.Sheet.Names["menus/north"].Reads != seconds || sumOf(menus.Hours).Reads != seconds {
		t.Errorf("the quiet bucket has %+v", menus)
	}
}

func TestAWeekOfUsageIsBoundedOnDiskAndInASummaryAndOutlastsAWrongClock(t *testing.T) {
	d := newDisk(t)
	m := d.start()
	const buckets = 250
	for range keptFiles + 10 {
		d.now = d.now.Add(time.Hour)
		for i := range buckets {
			m.read(fmt.Sprintf("%030d%030d/a", d.now.Unix(), i), 1)
		}
		m.saveLocked()
	}
	right := d.now
	d.now = right.AddDate(10, 0, 0)
	m.read("maps/north", 1)
	m.saveLocked()
	d.now = right

	week := m.last(t, MaxHours, "")
	var inBuckets figures
	for _, f := range week.Sheet.Buckets {
		inBuckets.add(f)
	}
	if want := uint64(buckets * (MaxHours + 1)); sumOf(week.Hours).Reads != want || inBuckets.Reads != want {
		t.Errorf("the hours have %d reads, and the buckets %d, of %d", sumOf(week.Hours).Reads, inBuckets.Reads, want)
	}
	files, _ := os.ReadDir(d.dir)
	if bytes := len(wire.Encode(week)); len(files) != keptFiles || bytes > maxSummaryBytes/2 {
		t.Errorf("there are %d files, and a summary has %d bytes", len(files), bytes)
	}
}

// zipfReads are drawn from 5 million names.
func zipfReads(n int) []Read {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, 5_000_000)
	reads := make([]Read, n)
	for i := range reads {
		reads[i] = Read{Name: object.Name(fmt.Sprintf("tiles/harbor/%d.png", zipf.Uint64())), Source: api.FromBox, Bytes: 60_000}
	}
	return reads
}

func BenchmarkCountingAHit(b *testing.B) {
	m := newDisk(b).start()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			m.Add(Read{Name: "boards/central/departures.json", Source: api.FromBox, Bytes: 1000})
		}
	})
}

func BenchmarkCountingAndSavingARead(b *testing.B) {
	reads := zipfReads(1 << 20)
	for _, perSecond := range []int{100, 5000, 100_000} {
		b.Run(fmt.Sprint(perSecond, " a second"), func(b *testing.B) {
			m := newDisk(b).start()
			for i := 1; b.Loop(); i++ {
				m.Add(reads[i%len(reads)])
				if i%perSecond == 0 {
					m.saveLocked()
				}
			}
		})
	}
}

func BenchmarkSummarisingABusyWeek(b *testing.B) {
	d := newDisk(b)
	m := d.start()
	for range MaxHours {
		d.now = d.now.Add(time.Hour)
		for _, read := range zipfReads(5000) {
			m.Add(read)
		}
		m.saveLocked()
	}
	for b.Loop() {
		b.ReportMetric(float64(len(wire.Encode(m.last(b, MaxHours, "")))), "bytes")
	}
}
