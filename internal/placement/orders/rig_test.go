package orders

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	segmentBytes = 150_000
	thinSpeed    = 6e6
	// commitTime is from a dispatch until every box has the record.
	commitTime = 400 * time.Millisecond
)

// A town is some boxes' Orders, with a ledger that is the same everywhere. The first box publishes.
type town struct {
	*peertest.World
	t       *testing.T
	members *roster.Roster
	boxes   []*box

	mu       sync.Mutex
	position object.Version
	// Each segment has size bytes, and is in folder.
	size   int
	folder string
	signed map[string]bool
	// into counts the bytes of parcels that have crossed each site's uplink, and handled each box's messages in and out.
	into    map[roster.Site]int
	handled map[roster.Box]int
}

// A box is a Ledger and a Host.
type box struct {
	*town
	orders  *StandingOrders
	net     *peertest.Box
	watcher func(ledger.Change)

	speed       float64
	expeditedAt time.Time
	shortenings int
	leastChance float64
	isStarved   atomic.Bool
	delivered   map[object.Version]int64
	fetched     []object.Version
}

func newTown(t *testing.T, sites, boxesPerSite int) *town {
	w := &town{World: peertest.New(1), t: t, size: segmentBytes, folder: "live/match", signed: map[string]bool{}, into: map[roster.Site]int{}, handled: map[roster.Box]int{}}
	t.Cleanup(w.Close)
	for i := range sites * boxesPerSite {
		site := roster.Site(fmt.Sprint("s", i/boxesPerSite))
		m := roster.Member{Box: roster.Box(fmt.Sprintf("%s-%d", site, i%boxesPerSite)), Site: site, Trusted: i < 2}
		w.boxes = append(w.boxes, &box{town: w, net: w.Add(m), speed: thinSpeed, delivered: map[object.Version]int64{}})
	}
	w.members = w.World.Roster()
	w.SetFilter(w.count)
	for _, b := range w.boxes {
		b.start()
	}
	return w
}

func (b *box) start() {
	b.orders = New(b.net, b)
	b.orders.Attach(b)
	go b.orders.Run(b.net.Context())
}

func (w *town) count(from, to roster.Box, m peer.Message) bool {
	sender, _ := w.members.Lookup(from)
	receiver, _ := w.members.Lookup(to)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.handled[from]++
	w.handled[to]++
	if m.Kind == peer.KindParcel && sender.Site != receiver.Site {
		w.into[receiver.Site] += len(m.Body)
	}
	return true
}

// takeCounts returns into and handled, and begins them again.
func (w *town) takeCounts() (map[roster.Site]int, map[roster.Box]int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	into := w.into
	handled := w.handled
	w.into = map[roster.Site]int{}
	w.handled = map[roster.Box]int{}
	return into, handled
}

func (b *box) name() roster.Box                       { return b.net.Self().Box }
func (b *box) Roster() *roster.Roster                 { return b.members }
func (b *box) WatchApart(watcher func(ledger.Change)) { b.watcher = watcher }
func (*box) Newest(object.Name) (object.Record, bool) { return object.Record{}, false }
func (b *box) IsShortOfCPU() bool                     { return b.isStarved.Load() }
func (*box) Note(placement.Decision)                  {}

func (*box) Ticket(lifetime time.Duration) ledger.Ticket {
	return ledger.Ticket{Until: uint64(time.Now().Add(lifetime).Unix())}
}

func (b *box) ReadIntent(data []byte) (ledger.Intent, bool) {
	intent, _ := wire.Decode[ledger.Intent](data)
	return intent, locked(b, func() bool { return b.signed[string(data)] })
}

func locked[T any](b *box, get func() T) T {
	b.mu.Lock()
	defer b.mu.Unlock()
	return get()
}

func (b *box) change(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do()
}

func (b *box) ExpediteSeries(object.Series) { b.change(func() { b.expeditedAt = time.Now() }) }

func (b *box) ShortenBatches() { b.change(func() { b.shortenings++ }) }

func (b *box) Affords(chance float64, _ int64) bool {
	return locked(b, func() bool { return chance >= b.leastChance })
}

func (b *box) isEager() bool {
	return locked(b, func() bool { return time.Since(b.expeditedAt) < time.Second })
}

func (b *box) Speed() float64         { return locked(b, func() float64 { return b.speed }) }
func (b *box) Fetch(v object.Version) { b.change(func() { b.fetched = append(b.fetched, v) }) }

func (b *box) Deliver(_ roster.Box, rec object.Record, chunk int, data []byte, hashes object.ChunkHashes) {
	if rec.Version == 0 || !rec.Matches(hashes) || !hashes.Verify(chunk, data) {
		b.t.Errorf("%s was given chunk %d of %s, which no committed record vouches for", b.name(), chunk, rec.Name)
	}
	b.change(func() { b.delivered[rec.Version] += int64(len(data)) })
}

func (b *box) wasSent(rec object.Record) bool {
	return locked(b, func() bool { return b.delivered[rec.Version] == rec.Size })
}

func (b *box) parent(rec object.Record) roster.Box {
	b.orders.mu.Lock()
	defer b.orders.mu.Unlock()
	if r := b.orders.orders[rec.Series()]; r != nil {
		return r.parent()
	}
	return ""
}

// An upload is a segment that a box has signed for.
type upload struct {
	draft  object.Record
	intent []byte
	hashes object.ChunkHashes
	chunks [][]byte
}

func (b *box) sign() (u upload) {
	body := bytes.Repeat([]byte(rand.Text()), b.size)[:b.size]
	for chunk := range slices.Chunk(body, object.ChunkBytes) {
		u.chunks = append(u.chunks, chunk)
		u.hashes = u.hashes.Add(chunk)
	}
	u.draft = object.Record{Name: object.Name(b.folder + "/" + rand.Text()), Size: int64(b.size), Root: u.hashes.Root()}
	rand.Read(u.draft.Upload[:])
	u.draft.Upload = b.orders.Mark(u.draft)
	u.intent = wire.Encode(ledger.Intent{Record: u.draft, Ticket: b.Ticket(30 * time.Second)})
	b.change(func() { b.signed[string(u.intent)] = true })
	return u
}

func (w *town) commit(rec object.Record) object.Record {
	w.position++
	rec.Version = w.position
	rec.PublishedUnixMs = time.Now().UnixMilli()
	for _, b := range w.boxes {
		b.watcher(ledger.Change{Record: rec})
	}
	return rec
}

// publish sends one segment to whoever has ordered it, and commits it after a while.
func (b *box) publish(took time.Duration, holders ...*box) object.Record {
	var floor []roster.Member
	for _, holder := range holders {
		floor = append(floor, holder.net.Self())
	}
	u := b.sign()
	var label []byte
	if cost, _ := b.orders.FloorCost(u.draft); cost != nil {
		label = b.orders.Dispatch(u.draft, u.intent, u.hashes, u.chunks, floor)
	}
	for _, holder := range holders {
		for index, chunk := range u.chunks {
			holder.orders.Held(u.draft.Upload, label, index, chunk)
		}
	}
	time.Sleep(took)
	return b.commit(u.draft)
}

// stream publishes a segment each second, which the readers then read. It returns the last.
func (b *box) stream(segments int, readers []*box, holders ...*box) (rec object.Record) {
	for range segments {
		rec = b.publish(commitTime, holders...)
		time.Sleep(100 * time.Millisecond)
		for _, reader := range readers {
			reader.orders.Read(&rec)
		}
		time.Sleep(time.Second - commitTime - 100*time.Millisecond)
	}
	return rec
}

func mustHaveBeenSent(t *testing.T, rec object.Record, readers []*box) {
	t.Helper()
	for _, b := range readers {
		if !b.wasSent(rec) {
			t.Fatalf("%s, whose parent is %q, was not sent version %d", b.name(), b.parent(rec), rec.Version)
		}
	}
}
