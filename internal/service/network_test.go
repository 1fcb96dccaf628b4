package service_test

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service"
	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

const secret = "thirty-two bytes of shared secret"

// A network is the real services of several boxes, over links in memory and a pretend ledger.
type network struct {
	t     *testing.T
	world *peertest.World
	boxes map[roster.Box]*service.Services
	// dateAhead is how far the network's date is ahead of the machine's clock.
	dateAhead atomic.Int64
	// beforeRead, if set, may hold a read up.
	beforeRead atomic.Pointer[func(context.Context, object.Name)]

	mu        sync.Mutex
	records   []object.Record // a version is its place here, from 1
	bytes     [][]byte
	decisions map[placement.Rule]int
	read      map[roster.Box][]object.Name
	frozen    map[roster.Box]int  // how many records a box that has stopped following knows
	lagging   map[roster.Box]bool // the frozen boxes that catch up if they wait
	unsure    map[roster.Box]bool // the frozen boxes that can't have a name's absence confirmed
	givenUp   object.Version      // by a recovery, if any was
}

// newNetwork starts boxes named like "north-0". Those of the site "kiosk" are ordinary.
func newNetwork(t *testing.T, idleAfter time.Duration, boxes ...roster.Box) *network {
	t.Parallel()
	n := &network{t: t, world: peertest.New(1), boxes: map[roster.Box]*service.Services{}, frozen: map[roster.Box]int{}}
	n.lagging = map[roster.Box]bool{}
	n.decisions = map[placement.Rule]int{}
	n.read = map[roster.Box][]object.Name{}
	worker := servicetest.Worker(t)
	dir := t.TempDir()
	var running sync.WaitGroup
	t.Cleanup(func() {
		n.world.Close()
		running.Wait()
	})
	for _, box := range boxes {
		site, _, _ := strings.Cut(string(box), "-")
		net := n.world.Add(roster.Member{Box: box, Site: roster.Site(site), Trusted: site != "kiosk"})
		keyring := access.New(view{n, box}, []byte(secret))
		cookies := session.NetworkOf("test")
		cookies.History = view{n, box}
		s := service.New(service.Config{
			Net: net, Reader: view{n, box}, Catalog: view{n, box}, Keyring: keyring,
			Gate:    private.New(private.Config{IsPrivate: view{n, box}.isPrivate, Keyring: keyring}),
			Network: cookies, Worker: worker, Dir: dir + "/" + string(box), IdleAfter: idleAfter,
			Decided: n.decided, Log: slog.New(slog.DiscardHandler),
		})
		n.boxes[box] = s
		running.Go(func() { s.Run(net.Context()) })
	}
	return n
}

func (n *network) decided(d placement.Decision) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.decisions[d.Rule]++
}

func (n *network) timesDecided(rule placement.Rule) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.decisions[rule]
}

func (n *network) hasRead(box roster.Box, name object.Name) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Contains(n.read[box], name)
}

// publish adds a version, or a deletion if content is nil.
func (n *network) publish(name object.Name, content []byte) object.Version {
	n.mu.Lock()
	defer n.mu.Unlock()
	record := object.Record{Name: name, Version: object.Version(len(n.records) + 1), Size: int64(len(content)), Deleted: content == nil}
	record.Previous = view{n, ""}.newestLocked()[name].Version
	n.records = append(n.records, record)
	n.bytes = append(n.bytes, content)
	return record.Version
}

func (n *network) freeze(box roster.Box) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.frozen[box] = len(n.records)
}

// cutOff freezes a box that also knows that it is out of touch.
func (n *network) cutOff(box roster.Box) {
	n.freeze(box)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.unsure = map[roster.Box]bool{box: true}
}

// lag freezes a box until it waits for the ledger, as one is between two batches.
func (n *network) lag(box roster.Box) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.frozen[box] = cmp.Or(n.frozen[box], len(n.records))
	n.lagging[box] = true
}

// A view is one box's reader and catalogue.
type view struct {
	*network
	box roster.Box
}

// BucketAt takes a host name such as "shop.site" for that bucket's.
func (view) BucketAt(host string) (string, bool) {
	bucket, isSite := strings.CutSuffix(host, ".site")
	if !isSite {
		return "", false
	}
	return bucket, true
}

func (view) IsUnconfirmed(object.Version) bool { return false }

func (view) CaughtUp(context.Context) error { return nil }

func (view) WithCatchUpTime(ctx context.Context, allowed time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, allowed)
}

func (v view) Confirm(context.Context, func() bool) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.unsure[v.box] {
		return context.DeadlineExceeded
	}
	return nil
}

// writableBucket is the only one whose services have powers.
const writableBucket = "till"

func (view) Bucket(name string) object.Bucket {
	if name == writableBucket {
		return object.Bucket{Powers: &object.Powers{Writable: []string{"s/"}}}
	}
	return object.Bucket{}
}

func (view) Receipt(object.ReceiptID) (object.Receipt, bool) { return object.Receipt{}, false }

func (v view) PrivateChanges(string) (closed, changed object.Version) { return 0, v.Position() }

func (view) Recovered() bool { return true }

func (view) HistoryID(object.Version) (object.Version, uint64) { return 1, 1 }

func (view) Foreseen() []object.HistorySpan { return nil }

func (view) Opening(object.Version) object.Version { return 1 }

func (v view) GivenUp(version object.Version) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return version != 0 && version == v.givenUp
}

// giveUp takes a version out of the ledger, as a recovery does.
func (n *network) giveUp(version object.Version) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.givenUp = version
	n.records[version-1].Name = "nowhere/nothing"
}

func (v view) Roster() *roster.Roster { return v.world.Roster() }

func (v view) Position() object.Version {
	v.mu.Lock()
	defer v.mu.Unlock()
	return object.Version(cmp.Or(v.frozen[v.box], len(v.records)))
}

func (v view) Await(_ context.Context, position object.Version) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	known, frozen := v.frozen[v.box]
	if !frozen || int(position) <= known {
		return nil
	}
	if !v.lagging[v.box] {
		return context.DeadlineExceeded
	}
	delete(v.frozen, v.box)
	return nil
}

// Set keeps a setting as an object, so that it has its place in the ledger.
func (v view) Set(_ context.Context, key string, value []byte) error {
	v.publish(object.Name("settings/"+key), value)
	return nil
}

func (v view) SetIf(ctx context.Context, key string, value []byte, _ string, _ []byte) error {
	return v.Set(ctx, key, value)
}

func (view) Date() (time.Time, bool) { return time.Now(), true }

func (v view) Now() time.Time { return time.Now().Add(time.Duration(v.dateAhead.Load())) }

func (view) Latest() time.Time { return time.Now() }

func (view) IsRevokedAhead(context.Context, string) bool { return false }

func (v view) Setting(key string) ([]byte, bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	record, known := v.newestLocked()[object.Name("settings/"+key)]
	if !known {
		return nil, false
	}
	return v.bytes[record.Version-1], true
}

func (view) Settings(string) map[string][]byte { return nil }

// isPrivate takes an object with the key "private" for the setting.
func (v view) isPrivate(name object.Name) bool {
	return len(v.List(name.Bucket()+"/private", "", 1)) > 0
}

func (v view) newestLocked() map[object.Name]object.Record {
	newest := map[object.Name]object.Record{}
	for i, r := range v.records {
		if known, frozen := v.frozen[v.box]; !frozen || i < known {
			newest[r.Name] = r
		}
	}
	return newest
}

func (v view) At(name object.Name, version object.Version) (object.Record, bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	record := v.records[version-1]
	return record, record.Name == name
}

func (v view) List(prefix, after string, limit int) (page []object.Record) {
	v.mu.Lock()
	defer v.mu.Unlock()
	newest := v.newestLocked()
	for _, name := range slices.Sorted(maps.Keys(newest)) {
		if strings.HasPrefix(string(name), prefix) && string(name) > after && len(page) < limit {
			page = append(page, newest[name])
		}
	}
	return page
}

func (v view) FirstFile(prefix, after string) (first object.Record, ok bool, _ object.Version) {
	for _, first = range v.List(prefix, after, 1) {
		ok = true
	}
	return first, ok, 0
}

func (v view) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	if wait := v.beforeRead.Load(); wait != nil {
		(*wait)(ctx, q.Name)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	record := v.newestLocked()[q.Name]
	known, frozen := v.frozen[v.box]
	if q.Version != 0 {
		record = v.records[q.Version-1]
	}
	if record.Version < q.MinVersion || frozen && int(q.MinPosition) > known {
		return api.Answer{}, object.Refuse(object.NotNow, "behind")
	}
	if record.Version == 0 && v.unsure[v.box] {
		return api.Answer{}, object.Refuse(object.NotNow, "can't tell whether it exists")
	}
	if record.Version == 0 || record.Deleted {
		return api.Answer{}, &object.Refusal{Reason: object.NotFound, Detail: "absent", Version: record.Version}
	}
	answer := api.Answer{Record: record, Span: object.Span{Length: record.Size}, Stale: frozen}
	if q.Span != nil {
		answer.Span = q.Span(record)
	}
	if !q.Peek {
		v.read[v.box] = append(v.read[v.box], q.Name)
		answer.First = v.bytes[record.Version-1][answer.Span.Offset:answer.Span.End()]
	}
	return answer, nil
}

type answer struct {
	status int
	header http.Header
	body   string
}

func (a answer) source() string { return a.header.Get("Tidewater-Source") }

// do makes one request. headers are names and values in turn.
func (n *network) do(box roster.Box, method, path, body string, headers ...string) answer {
	request := httptest.NewRequest(method, path, strings.NewReader(body))
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Add(pair[0], pair[1])
	}
	recorder := httptest.NewRecorder()
	n.boxes[box].ServeHTTP(recorder, request)
	text, _ := io.ReadAll(recorder.Body)
	return answer{status: recorder.Code, header: recorder.Header(), body: string(text)}
}

func (n *network) get(box roster.Box, path string, headers ...string) answer {
	return n.do(box, http.MethodGet, "/-/run/"+path, "", headers...)
}

// start has a box run a service, however long a busy machine takes to compile it.
func (n *network) start(box roster.Box, path string) {
	n.t.Helper()
	n.eventually("the service starts", func() bool { return n.get(box, path).status == http.StatusOK })
}

func (n *network) eventually(what string, holds func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(90 * time.Second); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			n.t.Fatalf("gave up waiting until %s; it runs on %v", what, n.running())
		}
	}
}

func (n *network) running() (boxes []roster.Box) {
	for _, box := range slices.Sorted(maps.Keys(n.boxes)) {
		if _, ok := n.boxes[box].Running(hello); ok {
			boxes = append(boxes, box)
		}
	}
	return boxes
}

func (n *network) expect(a answer, status int, text string) {
	n.t.Helper()
	if a.status != status || !strings.Contains(a.body, text) {
		n.t.Errorf("got %d %.300q, want %d with %q", a.status, a.body, status, text)
	}
}

// greeter is the example, saying a word of five letters in place of "Hello".
func greeter(t *testing.T, word string) []byte {
	module, err := os.ReadFile("../../examples/greeter/greeter.wasm")
	if err != nil {
		t.Fatal(err)
	}
	return bytes.Replace(module, []byte("Hello"), []byte(word), 1)
}
