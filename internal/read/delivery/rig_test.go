package delivery_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/read/delivery"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// A rig is a line of sites named a, b, c…, 10 ms apart, whose boxes are a0, a1… Their read
// paths are real. The ledger and custody are played by the rig, which every box hears at once.
type rig struct {
	t       *testing.T
	world   *peertest.World
	members *roster.Roster
	boxes   map[roster.Box]*box

	mu      sync.Mutex
	records []object.Record // version 1 first; an erased one is zero
	bodies  map[object.Version][]byte
	changed chan struct{} // closed by the next publish
	moves   []string
	carried map[[2]roster.Site]int // chunks that one site has had from another
}

type box struct {
	*delivery.Delivery
	floor  *store.Floor
	budget *store.Budget
	dir    string
}

type layout struct {
	sites, boxes int
	diskBytes    int64
	idle         time.Duration
	// wrap, if set, stands between each box and the network.
	wrap func(peer.Network) peer.Network
	// liveness, if set, gives each box its detector.
	liveness func(roster.Box) *liveness.Detector
	// ledger, if set, stands between each box and the rig's ledger.
	ledger func(roster.Box, delivery.Catalog) delivery.Catalog
	// trustedHolder, if set, is trusted, and has kept as its kept copy of the first version.
	trustedHolder roster.Box
	kept          []byte
}

func scenario(t *testing.T, l layout, play func(*rig)) {
	t.Parallel()
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, world: peertest.New(1), boxes: map[roster.Box]*box{}, bodies: map[object.Version][]byte{}, carried: map[[2]roster.Site]int{}}
		r.changed = make(chan struct{})
		r.world.SetRTT(func(a, b roster.Site) time.Duration {
			return max(2*time.Millisecond, (time.Duration(a[0])-time.Duration(b[0])).Abs()*10*time.Millisecond)
		})
		r.world.SetFilter(r.observe)
		var nets []*peertest.Box
		for s := range l.sites {
			for b := range l.boxes {
				site := string(rune('a' + s))
				name := roster.Box(site + strconv.Itoa(b))
				nets = append(nets, r.world.Add(roster.Member{Box: name, Site: roster.Site(site), Trusted: name == l.trustedHolder}))
			}
		}
		r.members = r.world.Roster()
		var running sync.WaitGroup
		for _, net := range nets {
			b := r.open(net, dir+"/"+string(net.Self().Box), l)
			running.Go(func() { _ = b.Run(net.Context()) })
		}
		defer time.Sleep(time.Minute) // for the last timers
		defer running.Wait()
		defer r.world.Close()
		play(r)
	})
}

func (r *rig) open(net *peertest.Box, dir string, l layout) *box {
	_ = os.Mkdir(dir, 0o700)
	b := &box{dir: dir, budget: store.NewBudget(l.diskBytes)}
	var err error
	b.floor, err = store.OpenFloor(storetest.Dir(r.t, dir), b.budget)
	if err != nil {
		r.t.Fatal(err)
	}
	var seen peer.Network = net
	if l.wrap != nil {
		seen = l.wrap(net)
	}
	var catalog delivery.Catalog = r
	if l.ledger != nil {
		catalog = l.ledger(net.Self().Box, r)
	}
	var detector *liveness.Detector
	if l.liveness != nil {
		detector = l.liveness(net.Self().Box)
	}
	b.Delivery = delivery.Open(delivery.Config{Net: seen, Liveness: detector, Catalog: catalog, Disk: storetest.Dir(r.t, dir), Notes: storetest.Dir(r.t, dir), Budget: b.budget, Floor: b.floor, Kept: r.shelfOf(net.Self(), b, l.kept), IdleAfter: l.idle})
	b.Attach(r)
	r.boxes[net.Self().Box] = b
	return b
}

func (r *rig) observe(from, to roster.Box, m peer.Message) bool {
	if m.Kind == peer.KindChunkData && from[0] != to[0] {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.carried[[2]roster.Site{roster.Site(to[:1]), roster.Site(from[:1])}]++
	}
	return true
}

// asked is how many chunks one site has had from another.
func (r *rig) asked(from, to roster.Site) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.carried[[2]roster.Site{from, to}]
}

func (r *rig) publish(name object.Name, size int, holders ...roster.Box) object.Record {
	body := make([]byte, size)
	var seed [32]byte
	copy(seed[:], fmt.Sprint(r.Position()+1))
	_, _ = rand.NewChaCha8(seed).Read(body)
	return r.publishBytes(name, body, object.Encoded{}, holders...)
}

func (r *rig) publishBytes(name object.Name, body []byte, variants object.Encoded, holders ...roster.Box) object.Record {
	previous, _ := r.Newest(name)
	rec := object.Record{
		Name: name, Version: r.Position() + 1, Previous: previous.Version, Size: int64(len(body)),
		Holders: holders, Encoded: variants, PublishedUnixMs: time.Now().UnixMilli(),
	}
	copy(rec.Upload[:], fmt.Sprint(rec.Version))
	var hashes object.ChunkHashes
	for chunk := range slices.Chunk(body, object.ChunkBytes) {
		hashes = hashes.Add(chunk)
	}
	rec.Root = hashes.Root()
	for _, holder := range holders {
		stage, err := r.boxes[holder].floor.Stage(rec.Size)
		if err == nil {
			_, _ = stage.WriteAt(body, 0)
			err = stage.Seal(store.Label{Upload: rec.Upload, Version: rec.Version}, rec.Size, rec.Root)
		}
		if err != nil {
			r.t.Fatal(err)
		}
	}
	r.mu.Lock()
	r.records = append(r.records, rec)
	r.bodies[rec.Version] = body
	close(r.changed)
	r.changed = make(chan struct{})
	r.mu.Unlock()
	for _, b := range r.boxes {
		b.Engine.Published(rec, previous)
	}
	return rec
}

// An outcome is a read whose bytes were checked.
type outcome struct {
	api.Answer
	wait time.Duration // to the first bytes
	err  error
}

func (r *rig) try(at roster.Box, q api.Query) outcome {
	began := time.Now()
	answer, err := r.boxes[at].Reader.Open(context.Background(), q)
	o := outcome{Answer: answer, wait: time.Since(began), err: err}
	if err != nil || q.Peek {
		return o
	}
	got := slices.Clone(answer.First)
	if answer.Rest != nil {
		defer answer.Rest.Close()
		for data, err := answer.Rest.Next(); err != io.EOF; data, err = answer.Rest.Next() {
			o.err = err
			if err != nil {
				return o
			}
			got = append(got, data...)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !bytes.Equal(got, r.bodies[answer.Record.Variant(answer.Encoding)][answer.Span.Offset:answer.Span.End()]) {
		r.t.Errorf("%s served wrong bytes of %s", at, q.Name)
	}
	return o
}

func (r *rig) get(at roster.Box, name object.Name) outcome {
	r.t.Helper()
	o := r.try(at, api.Query{Name: name})
	if o.err != nil {
		r.t.Errorf("reading %s at %s: %v", name, at, o.err)
	}
	return o
}

func only(offset, length int64) func(object.Record) object.Span {
	return func(object.Record) object.Span { return object.Span{Offset: offset, Length: length} }
}

// held is the bytes of a version in a site's demand copies.
func (r *rig) held(site roster.Site, rec object.Record) (total int64) {
	synctest.Wait()
	for _, m := range r.members.In(site) {
		bytes, _ := r.boxes[m.Box].Engine.Explain(rec)
		total += bytes
	}
	return total
}

// fetched is the bytes that a site has brought over its uplink.
func (r *rig) fetched(site roster.Site) (total int64) {
	for _, m := range r.members.In(site) {
		total += r.boxes[m.Box].Fetcher.Stats().RemoteBytes
	}
	return total
}

// roles finds the box of a site that leads a name's start, and one that doesn't.
func (r *rig) roles(site roster.Site, name object.Name) (lead, other roster.Box) {
	first, _ := placement.Lead(r.members.In(site), name.LeadKey(0), nil)
	second, _ := placement.Lead(r.members.In(site), name.LeadKey(0), func(box roster.Box) bool { return box == first.Box })
	return first.Box, second.Box
}

func (r *rig) Roster() *roster.Roster         { return r.members }
func (r *rig) CaughtUp(context.Context) error { return nil }

func (r *rig) Forgotten(object.Name) object.Version { return 0 }

func (r *rig) GivenUp(object.Version) bool { return false }

func (r *rig) Fresh(context.Context) bool { return true }

func (r *rig) LastPeerAhead() time.Time { return time.Now() }

func (r *rig) Excerpt(object.Topic, object.Urgency) *object.Excerpt { return nil }

func (r *rig) ToldParts(*object.Record, int) []object.Record { return nil }

func (r *rig) AskForParts(context.Context, *object.Record, int) {}

func (r *rig) Shown(string, object.Version) object.Shown { return object.Shown{} }

func (r *rig) Overruling(object.Topic, *object.Excerpt) object.Version { return 0 }

func (r *rig) IsAnswered() bool { return false }

func (r *rig) Terms(object.Topic) object.Terms { return object.Terms{} }

func (r *rig) Bucket(string) object.Bucket { return object.Bucket{} }

func (r *rig) Rejoined() time.Time { return time.Time{} }

func (r *rig) WithCatchUpTime(ctx context.Context, allowed time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, allowed)
}

func (r *rig) Advertised() object.Version { return 0 }

func (r *rig) Awake() time.Duration { return time.Hour }

func (r *rig) Confirm(context.Context, func() bool) error { return nil }

func (r *rig) Position() object.Version {
	r.mu.Lock()
	defer r.mu.Unlock()
	return object.Version(len(r.records))
}

func (r *rig) Await(ctx context.Context, v object.Version) error {
	if v > r.Position() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (r *rig) Lookup(v object.Version) (object.Record, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if v == 0 || v > object.Version(len(r.records)) {
		return object.Record{}, false
	}
	return r.records[v-1], r.records[v-1].Version != 0
}

func (r *rig) At(name object.Name, v object.Version) (object.Record, bool) {
	rec, ok := r.Lookup(v)
	return rec, ok && rec.Name == name
}

func (r *rig) Newest(name object.Name) (object.Record, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, rec := range slices.Backward(r.records) {
		if rec.Name == name {
			return rec, true
		}
	}
	return object.Record{}, false
}

func (r *rig) Names(after object.Name, limit int) (names []object.Name) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, rec := range r.records {
		if rec.Name > after {
			names = append(names, rec.Name)
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return names[:min(len(names), limit)]
}

func (r *rig) Before(name object.Name, below object.Version) (newest object.Record, found bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, rec := range r.records {
		if rec.Name == name && rec.Version < below && rec.Version > newest.Version {
			newest = rec
		}
	}
	return newest, newest.Version != 0
}

func (r *rig) release(v object.Version) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, rec := range r.records {
		r.records[i] = rec.Over(r.records[v-1])
	}
	r.records[v-1] = object.Record{}
}

func (r *rig) Holders(v object.Version) []roster.Box {
	rec, _ := r.Lookup(v)
	return rec.Holders
}

func (r *rig) FloorHolders(rec object.Record) []roster.Box {
	return slices.DeleteFunc(slices.Clone(r.Holders(rec.Version)), func(box roster.Box) bool {
		_, enrolled := r.Roster().Lookup(box)
		return !enrolled
	})
}

// name has the ledger name other holders of a version than those that were given it.
func (r *rig) name(rec object.Record, holders ...roster.Box) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.records[rec.Version-1].Holders = holders
}

func (r *rig) Changed() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.changed
}

func (r *rig) HandOn(_ context.Context, rec object.Record, to roster.Box) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.moves = append(r.moves, string(rec.Name)+" to "+string(to))
	return nil
}

// recordMove changes a record as the ledger does for a move.
func (r *rig) recordMove(rec *object.Record, from, to roster.Box) {
	rec.Holders = slices.Clone(rec.Holders)
	rec.Holders[slices.Index(rec.Holders, from)] = to
	r.name(*rec, rec.Holders...)
}

// ignoreClaims has a box keep its copy, as a thief would.
func (r *rig) ignoreClaims(box roster.Box) {
	r.world.SetFilter(func(_, to roster.Box, m peer.Message) bool { return to != box || m.Kind != peer.KindClaim })
}

func (r *rig) moved() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.moves)
}

func (r *rig) Expedite() (done func()) { return func() {} }

func (r *rig) IsUnconfirmed(object.Version) bool { return false }
