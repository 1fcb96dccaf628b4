package delivery_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/delivery"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// A borrowingLedger has nothing beyond a position, has heard that there is more, and is lent any name's record.
type borrowingLedger struct {
	delivery.Catalog
	stuckAt *atomic.Uint64
	// isCutOff is set once it hears nothing more.
	isCutOff *atomic.Bool
	kept     *sync.Map
}

func (l borrowingLedger) Keep(name object.Name, loan *object.Loan) error {
	if name == "b/no-room" {
		return errors.New("the disk is full")
	}
	l.kept.Store(name, []object.Loan{*loan})
	return nil
}

func (l borrowingLedger) Kept(name object.Name) ([]object.Loan, error) {
	value, _ := l.kept.Load(name)
	loans, _ := value.([]object.Loan)
	return loans, nil
}

func (l borrowingLedger) Position() object.Version {
	return min(l.Catalog.Position(), object.Version(l.stuckAt.Load()))
}

func (l borrowingLedger) Fresh(context.Context) bool { return l.Position() == l.Catalog.Position() }

func (l borrowingLedger) Advertised() object.Version {
	if l.isCutOff.Load() {
		return 0
	}
	return l.Catalog.Position()
}

func (l borrowingLedger) Lookup(v object.Version) (object.Record, bool) {
	if v > l.Position() {
		return object.Record{}, false
	}
	return l.Catalog.Lookup(v)
}

func (l borrowingLedger) At(name object.Name, v object.Version) (object.Record, bool) {
	if v > l.Position() {
		return object.Record{}, false
	}
	return l.Catalog.At(name, v)
}

func (l borrowingLedger) Newest(name object.Name) (object.Record, bool) {
	return l.Before(name, l.Position()+1)
}

func (l borrowingLedger) Await(ctx context.Context, v object.Version) error {
	if v > l.Position() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (l borrowingLedger) Opinion(name object.Name) object.Opinion {
	if newest, _ := l.Catalog.Newest(name); newest.Version > l.Position() {
		return object.Changed
	}
	return object.Unchanged
}

func (l borrowingLedger) Loan(name object.Name) *object.Loan {
	if l.isCutOff.Load() {
		return nil
	}
	loan := &object.Loan{AsOf: l.Catalog.Position()}
	loan.Newest, _ = l.Catalog.Newest(name)
	for rec := range version.Candidates(version.Query{}, l.Catalog, loan.Newest) {
		loan.Unbroken = rec.Version
	}
	if variant, ok := l.Catalog.Lookup(loan.Newest.Encoded.Gzip); ok {
		loan.Staged = append(loan.Staged, variant)
	}
	for _, other := range l.Catalog.Names("", 100) {
		loan.ListName(other)
	}
	if len(loan.BucketNames) > mostListed {
		loan.BucketNames = nil
	}
	loan.HasRival = name == "b/has-rival"
	return loan
}

// mostListed is as many names as a borrowingLedger's loans list.
const mostListed = 2

// behindAt plays a scenario in which every box of site c has only the first version, which is of b/map.
func behindAt(t *testing.T, play func(r *rig, catchUp func())) {
	behindUntil(t, new(atomic.Bool), play)
}

func behindUntil(t *testing.T, isCutOff *atomic.Bool, play func(r *rig, catchUp func())) {
	l := line(3, 2)
	stuckAt := new(atomic.Uint64)
	stuckAt.Store(1)
	l.ledger = func(box roster.Box, whole delivery.Catalog) delivery.Catalog {
		if box[0] != 'c' {
			return whole
		}
		return borrowingLedger{Catalog: whole, stuckAt: stuckAt, isCutOff: isCutOff, kept: new(sync.Map)}
	}
	scenario(t, l, func(r *rig) {
		r.publish("b/map", kb, "a0", "b0", "c0")
		play(r, func() { stuckAt.Store(uint64(r.Position())) })
	})
}

func TestANameThatHasChangedIsServedWhileTheCatalogueIsOnItsWay(t *testing.T) {
	behindAt(t, func(r *rig, _ func()) {
		changed := r.publish("b/map", kb, "a0", "b0", "b1")
		clip := r.publish("b/clip", 6*mb, "a0", "b0", "b1")
		text := r.publishText("b/times", "a0", "a0", "b0")
		for _, box := range []roster.Box{"c0", "c1"} {
			for _, rec := range []object.Record{changed, clip, text} {
				o := r.try(box, api.Query{Name: rec.Name, MinPosition: text.Version, Encoding: object.Gzip})
				if o.err != nil || o.Record.Version != rec.Version || !o.Stale || o.wait > version.VisibleIn/2 {
					t.Errorf("%s at %s: version %d after %v (stale %v, %v)", rec.Name, box, o.Record.Version, o.wait, o.Stale, o.err)
				}
			}
		}
		if o := r.try("c0", api.Query{Name: clip.Name, Version: clip.Version, Span: only(5*mb, kb)}); o.err != nil {
			t.Errorf("a client that resumes by the version's number got %v", o.err)
		}
	})
}

func TestAReadWhoseLentVersionIsOutOfReachGoesOnWaitingForTheLedger(t *testing.T) {
	behindAt(t, func(r *rig, catchUp func()) {
		r.publish("b/map", kb, "a0")
		r.cutOff("a")
		if o := r.try("c0", api.Query{Name: "b/map"}); !refusedFor(o, object.NotNow) || o.wait > version.VisibleIn {
			t.Errorf("it got version %d after %v (%v)", o.Record.Version, o.wait, o.err)
		}
		time.AfterFunc(4*time.Second, catchUp)
		if o := r.get("c0", "b/map"); o.Record.Version != 1 || !o.Stale {
			t.Errorf("once the box had caught up, it got version %d (stale %v)", o.Record.Version, o.Stale)
		}
	})
}

func TestALentFallbackStandsOnlyForANameThatIsStillMissing(t *testing.T) {
	behindAt(t, func(r *rig, _ func()) {
		index := r.publish("b/index.html", kb, "a0")
		page := r.publish("b/new-page", kb, "a0")
		if o := r.try("c0", api.Query{Name: index.Name, StandsFor: []object.Name{"b/route"}}); o.Record.Version != index.Version {
			t.Errorf("a route got version %d (%v)", o.Record.Version, o.err)
		}
		o := r.try("c0", api.Query{Name: index.Name, StandsFor: []object.Name{page.Name}, Patience: time.Minute})
		if !errors.As(o.err, new(*api.PublishedError)) || o.wait > 0 {
			t.Errorf("the new page got version %d after %v (%v)", o.Record.Version, o.wait, o.err)
		}
	})
}

func TestABoxThatIsCutOffAgainDoesNotGoBackFromWhatItWasLent(t *testing.T) {
	isCutOff := new(atomic.Bool)
	behindUntil(t, isCutOff, func(r *rig, _ func()) {
		changed := r.publish("b/map", kb, "a0")
		text := r.publishText("b/times", "a0", "a0", "b0")
		reads := map[object.Version]api.Query{
			changed.Version: {Name: changed.Name},
			text.Version:    {Name: text.Name, MinPosition: text.Version, Encoding: object.Gzip},
		}
		readAll := func(when string) {
			for want, q := range reads {
				if o := r.try("c0", q); o.err != nil || o.Record.Version != want || !o.Stale {
					t.Errorf("%s, %s is version %d (stale %v, %v)", when, q.Name, o.Record.Version, o.Stale, o.err)
				}
			}
		}
		readAll("while it is lent")
		r.cutOff("c")
		isCutOff.Store(true)
		readAll("in the cut")
		if o := r.try("c0", api.Query{Name: changed.Name, StandsFor: []object.Name{text.Name}}); !errors.As(o.err, new(*api.PublishedError)) {
			t.Errorf("a page that it has served got its fallback (%v)", o.err)
		}
	})
}

func TestNothingIsAnsweredByALoanThatCannotBeKept(t *testing.T) {
	behindAt(t, func(r *rig, _ func()) {
		r.publish("b/no-room", kb, "a0")
		if o := r.try("c0", api.Query{Name: "b/no-room"}); !refusedFor(o, object.NotNow) {
			t.Errorf("it got version %d (%v)", o.Record.Version, o.err)
		}
	})
}

// A deletingLedger is lent the deletion of b/map.
type deletingLedger struct{ borrowingLedger }

func (l deletingLedger) Opinion(object.Name) object.Opinion { return object.Changed }

func (l deletingLedger) Loan(name object.Name) *object.Loan {
	loan := l.borrowingLedger.Loan(name)
	loan.Newest.Deleted = name == "b/map"
	return loan
}

func TestALentDeletionIsEnoughForTheFallback(t *testing.T) {
	l := line(3, 2)
	stuckAt := new(atomic.Uint64)
	stuckAt.Store(2)
	l.ledger = func(box roster.Box, whole delivery.Catalog) delivery.Catalog {
		if box != "c0" {
			return whole
		}
		return deletingLedger{borrowingLedger{Catalog: whole, stuckAt: stuckAt, isCutOff: new(atomic.Bool), kept: new(sync.Map)}}
	}
	scenario(t, l, func(r *rig) {
		index := r.publish("b/index.html", kb, "c0")
		r.publish("b/map", kb, "c0")
		r.publish("b/map", kb, "a0")
		if o := r.try("c0", api.Query{Name: index.Name, StandsFor: []object.Name{"b/map"}}); o.Record.Version != index.Version {
			t.Errorf("the deleted page got version %d (%v)", o.Record.Version, o.err)
		}
	})
}

// A patientLedger, like the real one, asks about a name only when it is wanted again after half a second.
type patientLedger struct {
	borrowingLedger
	firstWanted *atomic.Pointer[time.Time]
	hasAsked    *atomic.Bool
}

func (l patientLedger) Opinion(name object.Name) object.Opinion {
	l.firstWanted.CompareAndSwap(nil, new(time.Now()))
	if time.Since(*l.firstWanted.Load()) < 500*time.Millisecond {
		return object.NoOpinion
	}
	l.hasAsked.Store(true)
	return l.borrowingLedger.Opinion(name)
}

func (l patientLedger) Loan(name object.Name) *object.Loan {
	if !l.hasAsked.Load() {
		return nil
	}
	return l.borrowingLedger.Loan(name)
}

func TestTheFirstReadOfALentVersionByItsNumberIsServed(t *testing.T) {
	l := line(3, 2)
	l.ledger = func(box roster.Box, whole delivery.Catalog) delivery.Catalog {
		if box != "c0" {
			return whole
		}
		behind := borrowingLedger{Catalog: whole, stuckAt: new(atomic.Uint64), isCutOff: new(atomic.Bool), kept: new(sync.Map)}
		return patientLedger{borrowingLedger: behind, firstWanted: new(atomic.Pointer[time.Time]), hasAsked: new(atomic.Bool)}
	}
	scenario(t, l, func(r *rig) {
		lent := r.publish("b/map", kb, "a0")
		if o := r.try("c0", api.Query{Name: lent.Name, Version: lent.Version}); o.err != nil {
			t.Error(o.err)
		}
	})
}

// reloadInACut publishes some names and then a fallback, which is lent. In a cut, it reads that at the route b/cart twice, and gives the reload's error.
func reloadInACut(t *testing.T, others ...object.Name) (reload error) {
	isCutOff := new(atomic.Bool)
	behindUntil(t, isCutOff, func(r *rig, _ func()) {
		for _, name := range others {
			r.publish(name, kb, "a0")
		}
		index := r.publish("b/map", kb, "a0")
		r.get("c0", index.Name)
		r.cutOff("c")
		isCutOff.Store(true)
		route := api.Query{Name: index.Name, StandsFor: []object.Name{"b/cart"}}
		if o := r.try("c0", route); o.err != nil || o.Record.Version != index.Version {
			t.Errorf("the first visit got version %d (%v)", o.Record.Version, o.err)
		}
		route.MinPosition = index.Version
		o := r.try("c0", route)
		reload = o.err
		isBehind := refusedFor(o, object.NotNow) && strings.Contains(o.err.Error(), "has not yet heard of version")
		if !isBehind && (o.err != nil || o.Record.Version != index.Version) {
			t.Errorf("the reload got version %d (%v)", o.Record.Version, o.err)
		}
	})
	return reload
}

func TestALentFallbackIsServedAgainToTheClientThatSawIt(t *testing.T) {
	if err := reloadInACut(t, "b/app.js"); err != nil {
		t.Error(err)
	}
}

func TestALentFallbackIsRefusedToAClientThatMayHaveSeenANewPageAtItsRoute(t *testing.T) {
	if reloadInACut(t, "b/cart") == nil {
		t.Error("it was served")
	}
}

// This is expected to fail: see journal/bugs/lent-fallback-refuses-a-reload.md.
func TestALentFallbackIsServedAgainInASiteThatIsTooLargeToList(t *testing.T) {
	knownbug.Expect(t, "lent-fallback-refuses-a-reload", reloadInACut(t, "b/app.js", "b/style.css"))
}

func TestALoanWhoseBytesNeverCameLeavesTheOldCopyServed(t *testing.T) {
	isCutOff := new(atomic.Bool)
	behindUntil(t, isCutOff, func(r *rig, _ func()) {
		r.publish("b/map", kb, "a0")
		newest := r.publish("b/map", 6*mb, "a0")
		if o := r.try("c0", api.Query{Name: newest.Name, Span: only(5*mb, kb)}); o.err != nil || o.Record.Version != newest.Version {
			t.Errorf("the range got version %d (%v)", o.Record.Version, o.err)
		}
		r.cutOff("c")
		isCutOff.Store(true)
		if o := r.try("c0", api.Query{Name: newest.Name}); o.Record.Version != 1 || !o.Stale {
			t.Errorf("got version %d (%v)", o.Record.Version, o.err)
		}
	})
}

func TestALoanOfANameThatDoesNotExistVouchesForItsBucketsSettings(t *testing.T) {
	isCutOff := new(atomic.Bool)
	behindUntil(t, isCutOff, func(r *rig, _ func()) {
		seen := r.publish("b/index", kb, "a0").Version
		q := api.Query{Name: "b/moved", MinPosition: seen, OnlySettings: true, Peek: true}
		for _, when := range []string{"as it catches up", "in the next cut"} {
			if o := r.try("c0", q); !refusedFor(o, object.NotFound) || o.wait > 0 {
				t.Errorf("%s, after %v: %v", when, o.wait, o.err)
			}
			isCutOff.Store(true)
		}
		if o := r.try("c0", api.Query{Name: q.Name}); !refusedFor(o, object.NotNow) {
			t.Errorf("a read of the name itself got %v", o.err)
		}
		q.MinPosition++
		if o := r.try("c0", q); !refusedFor(o, object.NotNow) {
			t.Errorf("a client from beyond the loan got %v", o.err)
		}
	})
}
