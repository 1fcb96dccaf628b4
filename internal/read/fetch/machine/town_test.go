package machine

import (
	"bytes"
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A town is several sites' machines, joined by first-in, first-out uplinks and by connections that open up as TCP's do.
// Every chunk in it has the same hash, so it shows only when things happen.
type town struct {
	now    time.Duration
	events timeline
	random *rand.Rand
	sites  []*townSite
	boxes  map[roster.Box]*townBox
	// holders has the boxes with each version.
	holders  map[object.Version][]*townBox
	messages struct{ asks, bookings int }
}

type townSite struct {
	speed float64
	// place is how far along the railway it is.
	place time.Duration
	boxes []*townBox
	// in and out are when each way of its uplink will be free.
	in, out time.Duration
}

type townBox struct {
	*box
	town        *town
	site        *townSite
	name        roster.Box
	wake        time.Duration
	connections map[*townBox]*connection
}

type event struct {
	at time.Duration
	do func()
}

type timeline []event

func (t timeline) Len() int           { return len(t) }
func (t timeline) Less(i, j int) bool { return t[i].at < t[j].at }
func (t timeline) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *timeline) Push(e any)        { *t = append(*t, e.(event)) }

func (t *timeline) Pop() any {
	last := (*t)[len(*t)-1]
	*t = (*t)[:len(*t)-1]
	return last
}

func newTown(seed uint64) *town {
	return &town{now: time.Second, random: rand.New(rand.NewPCG(seed, 0)), boxes: map[roster.Box]*townBox{}, holders: map[object.Version][]*townBox{}}
}

func (t *town) addSite(boxes int, speed float64, place time.Duration) *townSite {
	s := &townSite{speed: speed, place: place}
	for i := range boxes {
		b := &townBox{town: t, site: s, name: roster.Box(fmt.Sprint(len(t.sites), "-", i)), connections: map[*townBox]*connection{}}
		b.box = newBox(b)
		s.boxes = append(s.boxes, b)
		t.boxes[b.name] = b
	}
	t.sites = append(t.sites, s)
	return s
}

func (t *town) after(d time.Duration, do func()) { heap.Push(&t.events, event{at: t.now + d, do: do}) }

// run lets time pass until nothing is left to happen.
func (t *town) run() {
	for len(t.events) > 0 {
		next := heap.Pop(&t.events).(event)
		t.now = max(t.now, next.at)
		next.do()
	}
}

func (s *townSite) rtt(other *townSite) time.Duration { return 5*ms + (s.place - other.place).Abs() }

func (b *townBox) BoxesInSite() int                      { return len(b.site.boxes) }
func (b *townBox) TrustedHolders(object.Record) []Source { return nil }
func (b *townBox) Starved() bool                         { return false }
func (b *townBox) Arriving(roster.Box) time.Duration     { return 0 }
func (b *townBox) Contact(roster.Box) Contact            { return Contact{MayAnswer: true} }

func (b *townBox) Lag() time.Duration  { return 0 }
func (b *townBox) SpeedLimit() float64 { return 0 }

func (b *townBox) Near(to []Source, _ *object.Record, _ int) []Source { return to }

func (b *townBox) Far(sources []Source, rec *object.Record, _ int) []Source {
	for _, h := range b.town.holders[rec.Version] {
		sources = append(sources, Source{Box: h.name, Site: roster.Site(h.name[:len(h.name)-2]), RTT: b.site.rtt(h.site)})
	}
	return sources
}

// A townRead waits for all of a version.
type townRead struct {
	left int
	done func()
}

// fetch has the box get a new version from some holders. A reader's first piece is its Start, and so on, as in a stream.
func (b *townBox) fetch(size int64, p Priority, holders []*townBox, done func(took time.Duration)) {
	t := b.town
	rec := object.Record{Version: object.Version(len(t.holders) + 1), Size: size}
	t.holders[rec.Version] = holders
	began := t.now
	read := &townRead{left: rec.Chunks(), done: func() { done(t.now - began) }}
	hashes := bytes.Repeat(make([]byte, object.HashBytes), rec.Chunks())
	for chunk := range rec.Chunks() {
		if p == Start && chunk == object.PieceChunks {
			p = Rest
		} else if p == Rest && chunk == 9*object.PieceChunks {
			p = Deep
		}
		b.Want(Want{Waiter: read, Record: rec, Chunk: chunk, Priority: p, Optional: p.isPrefetch()}, hashes, t.now)
	}
	b.flush()
}

// flush carries out the machine's effects.
func (b *townBox) flush() {
	t := b.town
	e := b.Flush(t.now)
	asked := map[roster.Box]bool{}
	for _, a := range e.Asks {
		asked[a.To.Box] = true
		from := t.boxes[a.To.Box]
		size := b.transfers[a.Version].job(a.Chunk).bytes()
		queues := max(0, b.site.out-t.now) + max(0, from.site.in-t.now)
		t.after(a.To.RTT/2+queues+300*time.Microsecond, func() { from.connection(b).add(a, size) })
	}
	t.messages.asks += len(asked)
	for _, booking := range e.Bookings {
		for _, mate := range b.site.boxes {
			if mate != b {
				t.messages.bookings++
				t.after(ms, func() { mate.Booked(booking, t.now) })
			}
		}
	}
	for _, r := range e.Results {
		read := r.Waiter.(*townRead)
		read.left--
		if read.left == 0 {
			t.after(0, read.done)
		}
	}
	if wake := e.Wake; wake != 0 && wake != b.wake {
		b.wake = wake
		t.after(wake-t.now, func() {
			if b.wake == wake {
				b.wake = 0
				b.Tick(t.now)
				b.flush()
			}
		})
	}
}

// segmentBytes is how much of a chunk crosses a link at once.
const segmentBytes = 16 << 10

// A connection sends the most urgent chunk first, and has at most twice its path's capacity in flight.
type connection struct {
	from, to         *townBox
	window, inFlight int
	waiting          []*sending
	// next is when its pacing lets another segment go.
	next time.Duration
}

type sending struct {
	Ask
	size, unsent int
}

func (b *townBox) connection(to *townBox) *connection {
	if b.connections[to] == nil {
		b.connections[to] = &connection{from: b, to: to, window: segmentBytes}
	}
	return b.connections[to]
}

func (c *connection) add(a Ask, size int) {
	c.waiting = append(c.waiting, &sending{Ask: a, size: size, unsent: size})
	slices.SortStableFunc(c.waiting, func(a, b *sending) int { return min(int(a.Priority), 1) - min(int(b.Priority), 1) })
	c.send()
}

var zeros = make([]byte, object.ChunkBytes)

func (c *connection) send() {
	t := c.from.town
	source := c.from.site
	sink := c.to.site
	rtt := source.rtt(sink)
	speed := min(source.speed, sink.speed)
	for len(c.waiting) > 0 && c.inFlight < c.window {
		s := c.waiting[0]
		size := min(s.unsent, segmentBytes)
		s.unsent -= size
		c.inFlight += size
		isLast := s.unsent == 0
		if isLast {
			c.waiting = c.waiting[1:]
		}
		arrived := func() {
			t.after(rtt/2, func() {
				c.inFlight -= size
				c.window = min(c.window+size, max(c.window, int(2*speed*rtt.Seconds())))
				c.send()
			})
			if isLast {
				c.to.on(s.Version, t.now).Arrived(Chunk{From: c.from.name, Chunk: s.Chunk, Data: zeros[:s.size]})
				c.to.flush()
			}
		}
		c.next = max(c.next, t.now) + seconds(float64(size)/(2*speed))
		t.after(c.next-t.now, func() {
			source.out = max(source.out, t.now) + seconds(float64(size)/source.speed)
			t.after(source.out-t.now+rtt/2, func() {
				sink.in = max(sink.in, t.now) + seconds(float64(size)/sink.speed)
				t.after(sink.in-t.now, arrived)
			})
		})
	}
}

// every has something done at random times, at a mean rate, for a while.
func (t *town) every(perSecond float64, length time.Duration, do func()) {
	for at := 0.0; at < length.Seconds(); at += t.random.ExpFloat64() / perSecond {
		t.after(seconds(at+t.random.Float64()), do)
	}
}

func (t *town) size(median, sigma, most float64) int64 {
	return int64(min(most, median*math.Exp(sigma*t.random.NormFloat64()))) + 1
}

// BenchmarkATownsWaits reports how long starts and large reads take, among guesses, in the first minute of towns of unequal uplinks.
func BenchmarkATownsWaits(b *testing.B) {
	for _, load := range []float64{1, 2} {
		b.Run(fmt.Sprint("load ", load), func(b *testing.B) {
			var starts, finishes, soon []time.Duration
			var asks, bookings int
			for seed := range uint64(8) {
				t := newTown(seed)
				var all []*townBox
				for _, speed := range []float64{1000, 1000, 500, 400, 300, 200, 200, 150, 100} {
					site := t.addSite(2+int(speed)/300, speed*mbit, time.Duration(t.random.IntN(60))*ms)
					all = append(all, site.boxes...)
				}
				for _, box := range all {
					holders := func() (holders []*townBox) {
						for len(holders) < 3 {
							h := all[t.random.IntN(len(all))]
							if h.site != box.site && !slices.ContainsFunc(holders, func(other *townBox) bool { return other.site == h.site }) {
								holders = append(holders, h)
							}
						}
						return holders
					}
					into := func(times *[]time.Duration) func(time.Duration) {
						return func(took time.Duration) {
							if t.now > 20*time.Second {
								*times = append(*times, took)
							}
						}
					}
					t.every(3*load, time.Minute, func() { box.fetch(t.size(30e3, 1.2, 256e3), Start, holders(), into(&starts)) })
					t.every(0.1*load, time.Minute, func() { box.fetch(256e3+t.size(1.5e6, 0.8, 8e6), Start, holders(), into(&finishes)) })
					t.every(0.1*load, time.Minute, func() { box.fetch(1e6, Soon, holders(), into(&soon)) })
					t.every(3*load, time.Minute, func() { box.fetch(t.size(30e3, 1.2, 256e3), Background, holders(), func(time.Duration) {}) })
				}
				t.run()
				asks += t.messages.asks
				bookings += t.messages.bookings
			}
			report := func(name string, times []time.Duration, percentiles ...int) {
				slices.Sort(times)
				for _, p := range percentiles {
					b.ReportMetric(times[len(times)*p/100].Seconds()*1e3, fmt.Sprint(name, "-p", p))
				}
			}
			report("start", starts, 75, 90, 99)
			report("finish", finishes, 50, 90, 99)
			report("soon", soon, 90)
			b.ReportMetric(float64(asks), "asks")
			b.ReportMetric(float64(bookings), "bookings")
		})
	}
}

// took is how long one fetch takes in a town where nothing else happens.
func (b *townBox) took(size int64, p Priority, holders ...*townBox) (took time.Duration) {
	b.fetch(size, p, holders, func(d time.Duration) { took = d })
	b.town.run()
	return took
}

func TestDownloadsFromAThinSourceDoNotSlowTheNextFromAThickOne(t *testing.T) {
	town := newTown(1)
	reader := town.addSite(1, 1000*mbit, 0).boxes[0]
	thick := town.addSite(1, 1000*mbit, 20*ms).boxes[0]
	thin := town.addSite(1, 50*mbit, 20*ms).boxes[0]
	reader.took(20e6, Start, thick)
	before := reader.took(4e6, Start, thick)
	for range 3 {
		reader.took(4e6, Start, thin)
	}
	if after := reader.took(4e6, Start, thick); after > before*3/2 {
		t.Errorf("it took %v before them, and %v after", before, after)
	}
}

func TestADownloadIsSharedAmongThinSourcesAndFillsNoneOfTheirQueues(t *testing.T) {
	town := newTown(1)
	reader := town.addSite(1, 1000*mbit, 0).boxes[0]
	reader.took(20e6, Start, town.addSite(1, 1000*mbit, 20*ms).boxes[0])
	var holders []*townBox
	for _, place := range []time.Duration{10 * ms, 30 * ms, 40 * ms} {
		holders = append(holders, town.addSite(1, 100*mbit, place).boxes[0])
	}
	reader.took(4e6, Start, holders...)
	var queue time.Duration
	for at := range time.Duration(200) {
		town.after(at*ms, func() { queue = max(queue, holders[0].site.out-town.now) })
	}
	alone := seconds(4e6 / (100 * mbit))
	if took := reader.took(4e6, Start, holders...); took > alone*2/3 || queue > 4*ownQueue {
		t.Errorf("it took %v, where one source needs %v, and the nearest's queue reached %v", took, alone, queue)
	}
}

func TestAVersionWhoseSourceIsBusyHoldsUpNoOther(t *testing.T) {
	town := newTown(1)
	reader := town.addSite(1, 1000*mbit, 0).boxes[0]
	thick := town.addSite(1, 1000*mbit, 20*ms).boxes[0]
	thin := town.addSite(1, 20*mbit, 20*ms).boxes[0]
	reader.took(20e6, Start, thick)
	alone := reader.took(2e6, Start, thick)
	reader.took(2e6, Start, thin)
	reader.fetch(2e6, Start, []*townBox{thin}, func(time.Duration) {})
	if behind := reader.took(2e6, Start, thick); behind > 2*alone {
		t.Errorf("it took %v alone, and %v beside a read from a thin source", alone, behind)
	}
}

func TestSixSiteMatesDownloadsTakeTurnsAndKeepTheQueueShort(t *testing.T) {
	town := newTown(1)
	site := town.addSite(6, 200*mbit, 0)
	source := town.addSite(1, 1000*mbit, 35*ms).boxes[0]
	for _, box := range site.boxes {
		box.took(4e6, Start, source)
	}
	town.messages.bookings = 0
	var queues []time.Duration
	for i, box := range site.boxes {
		town.after(time.Duration(20*i)*ms, func() { box.fetch(1e6, Rest, []*townBox{source}, func(time.Duration) {}) })
	}
	for at := range time.Duration(200) {
		town.after((40+at)*ms, func() { queues = append(queues, site.in-town.now) })
	}
	town.run()
	slices.Sort(queues)
	if queue := queues[len(queues)/2]; queue > 3*ownQueue || town.messages.bookings > 6*5*3 {
		t.Errorf("the median queue was %v, for %d notices", queue, town.messages.bookings)
	}
}
