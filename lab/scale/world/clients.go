package world

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/lab/scale/machine"
)

const (
	// giveUp is how long a reader waits in all, and boxesTried how many of its site's boxes it asks, one after another.
	giveUp         = 30 * time.Second
	boxesTried     = 3
	usualPublishes = 2
	// probesPerPublish boxes, with readers or without, are asked for each version as it falls due.
	probesPerPublish = 2
)

var errDown = errors.New("the box is down")

// A load is what each box that has readers is asked.
type load struct {
	readsPerSecond float64
	// coldShare of the reads are for any object at all, and so nearly always miss. The rest are for popular ones.
	coldShare float64
}

// A reader is the clients of one box. They remember the versions that they have seen.
type reader struct {
	mu   sync.Mutex
	seen map[*named]object.Version
}

func (r *reader) recall(o *named) object.Version {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.seen[o]
}

func (r *reader) remember(o *named, v object.Version) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.seen[o] = max(r.seen[o], v)
}

// keepReading makes a box's reads as they fall due, whatever has become of the earlier ones.
func (w *world) keepReading(b *box, random *rand.Rand) {
	clients := &reader{seen: map[*named]object.Version{}}
	for due := time.Now(); ; {
		now := w.load.Load()
		if now.readsPerSecond == 0 {
			time.Sleep(time.Second)
			due = time.Now()
			continue
		}
		due = due.Add(time.Duration(random.ExpFloat64() / now.readsPerSecond * float64(time.Second)))
		time.Sleep(time.Until(due))
		o := popular(random, w.objects)
		if random.Float64() < now.coldShare {
			o = w.objects[random.IntN(len(w.objects))]
		}
		go w.read(b, o, clients)
	}
}

// read is one client's read. It is live if its box, and a copy of the newest version, were in reach throughout.
func (w *world) read(first *box, o *named, clients *reader) {
	began := time.Now()
	period := w.tally.begin()
	q := api.Query{Name: o.name, MinVersion: clients.recall(o), Patience: w.Patience}
	ctx, cancel := context.WithTimeout(context.Background(), giveUp)
	defer cancel()

	mates := first.site.boxes
	served, err := w.askForDue(ctx, first, o, q)
	for i := 1; err != nil && ctx.Err() == nil && i < min(boxesTried, len(mates)); i++ {
		served, err = w.ask(ctx, mates[(slices.Index(mates, first)+i)%len(mates)], q)
	}
	if err == nil {
		clients.remember(o, served)
	}
	wait := time.Since(began)
	w.tally.end(period, wait, w.promises.isLive(first, o, wait), err)
}

// askForDue is ask, and holds the box to what is due there. It may refuse that only while it is overloaded.
func (w *world) askForDue(ctx context.Context, b *box, o *named, q api.Query) (object.Version, error) {
	due := w.promises.due(b, o)
	served, err := w.ask(ctx, b, q)
	excused := b.run.Load() == nil || err != nil && (q.MinVersion > due || b.isOverloaded())
	if !excused {
		w.promises.answered(b, o, due, served, err)
	}
	return served, err
}

func (b *box) isOverloaded() bool {
	r := b.run.Load()
	return r != nil && r.delivery.Reader.Gate.IsShortOfCPU()
}

// ask reads an object from one box, and checks the answer.
func (w *world) ask(ctx context.Context, b *box, q api.Query) (object.Version, error) {
	r := b.run.Load()
	if r == nil {
		return 0, errDown
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	sent := time.Now()
	defer b.machine.Enter()()
	r.delivery.Reader.Gate.TakeUp()
	b.machine.Spend(machine.RequestCost)
	if ctx.Err() != nil { // the fast path drops a request whose client left while it waited, but has read it by then
		return 0, ctx.Err()
	}
	answer, err := r.open(&request{Context: ctx, unread: time.Since(sent)}, q)
	if err != nil {
		if ctx.Err() == nil && object.AsRefusal(err).Reason != object.NotNow {
			w.promises.broken(exact, "%s refused %s: %v", b.Box, q.Name, err)
		}
		return 0, err
	}
	if answer.Record.Version < q.MinVersion {
		w.promises.broken(forward, "%s served version %d of %s to a client that had seen %d", b.Box, answer.Record.Version, q.Name, q.MinVersion)
	}
	b.machine.Spend(machine.AnswerCost + time.Duration(answer.Record.Size)*machine.ByteCost)
	right, err := matches(answer, w.pool.of(answer.Record))
	if !right || answer.Record.Name != q.Name {
		w.promises.broken(exact, "%s served the wrong bytes for version %d of %s", b.Box, answer.Record.Version, q.Name)
	}
	return answer.Record.Version, err
}

// A request tells the gate how long it lay unread, but only once, as a real one does: a held read's later tries lay nowhere.
type request struct {
	context.Context
	unread time.Duration
	told   atomic.Bool
}

func (r *request) Value(key any) any {
	if key == (admission.Unread{}) && !r.told.Swap(true) {
		return r.unread
	}
	return r.Context.Value(key)
}

// open does what the web frontend does around a read: in an overload, it screens all but a small hit.
func (r *run) open(ctx context.Context, q api.Query) (api.Answer, error) {
	gate := r.delivery.Reader.Gate
	if gate.Shedding() && q.MinVersion == 0 {
		newest, _ := r.delivery.Reader.Catalog.Newest(q.Name)
		read, isCostly := admission.ReadOf(&newest, object.Span{Length: newest.Size}, r.delivery.Fetcher.Has)
		if isCostly {
			if err := gate.Screen(ctx, read); err != nil {
				return api.Answer{}, err
			}
		}
	}
	return r.delivery.Reader.Open(ctx, q)
}

// matches reads an answer to its end, or until it is broken off, and reports whether what came was right.
func matches(answer api.Answer, want []byte) (bool, error) {
	want, right := bytes.CutPrefix(want, answer.First)
	if answer.Rest == nil {
		return right && len(want) == 0, nil
	}
	defer answer.Rest.Close()
	for right {
		next, err := answer.Rest.Next()
		if err == io.EOF {
			return len(want) == 0, nil
		}
		if err != nil {
			return true, err
		}
		want, right = bytes.CutPrefix(want, next)
	}
	return false, nil
}

// keepPublishing makes new versions of popular objects and of others, through the busiest trusted box or each in turn.
func (w *world) keepPublishing(random *rand.Rand) {
	for turn := 0; w.Publishes > 0; turn++ {
		time.Sleep(time.Duration(random.ExpFloat64() / w.Publishes * float64(time.Second)))
		o := popular(random, w.objects)
		if turn%2 == 0 {
			o = w.objects[random.IntN(len(w.objects))]
		}
		var probed []*box
		for range probesPerPublish {
			probed = append(probed, w.boxes[random.IntN(len(w.boxes))])
		}
		through := w.publishers[turn%len(w.publishers)]
		if w.Busiest > 0 && random.Float64() < w.Busiest {
			through = w.publishers[0]
		}
		go w.publish(through, o, w.pool.draw(random), probed)
	}
}

// save publishes a version, and reports whether that was acknowledged.
func (w *world) save(through *box, o *named, c content) bool {
	r := through.run.Load()
	if r == nil {
		return false
	}
	began := time.Now()
	period := w.tally.beginPublish()
	leave := through.machine.Enter()
	rec, err := r.publisher.Publish(r.ctx, api.Upload{Name: o.name, Size: c.size, ContentType: c.label(), Body: bytes.NewReader(w.pool.at(c))})
	leave()
	w.tally.endPublish(period, time.Since(began), err)
	if err == nil {
		w.promises.acknowledged(o, rec)
	}
	return err == nil
}

func (w *world) publish(through *box, o *named, c content, probed []*box) {
	if !w.save(through, o, c) {
		return
	}
	time.Sleep(visibleIn)
	for _, b := range probed {
		go w.probe(b, o)
	}
}

// probe asks a box for a version that is due there.
func (w *world) probe(b *box, o *named) {
	if w.promises.due(b, o) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), giveUp)
	defer cancel()
	_, _ = w.askForDue(ctx, b, o, api.Query{Name: o.name}) // which judges the answer
}
