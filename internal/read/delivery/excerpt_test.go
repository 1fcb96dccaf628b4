package delivery_test

import (
	"context"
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

// A lag is how the boxes of site c stand to the ledger.
type lag struct {
	stuckAt atomic.Uint64
	// isCutOff is set once they hear nothing more.
	isCutOff atomic.Bool
	// isUntold is set if their questions are crowded out.
	isUntold atomic.Bool
	// settings are bucket b's in each excerpt, and not in their own catalogues.
	settings atomic.Pointer[object.Bucket]
	// origin is bucket b's in their own catalogues.
	origin   atomic.Pointer[string]
	excerpts sync.Map // the last, by name
	// pages has the parts that they have been sent, by page. losesPages is set if no more come.
	pages      sync.Map
	losesPages atomic.Bool
}

// A laggingLedger has nothing beyond a position, has heard that there is more, and is sent any excerpt.
type laggingLedger struct {
	delivery.Catalog
	*lag
}

func (l laggingLedger) Position() object.Version {
	return min(l.Catalog.Position(), object.Version(l.stuckAt.Load()))
}

func (l laggingLedger) Fresh(context.Context) bool { return l.Position() == l.Catalog.Position() }

func (l laggingLedger) Advertised() object.Version {
	if l.isCutOff.Load() {
		return 0
	}
	return l.Catalog.Position()
}

func (l laggingLedger) Lookup(v object.Version) (object.Record, bool) {
	if v > l.Position() {
		return object.Record{}, false
	}
	return l.Catalog.Lookup(v)
}

func (l laggingLedger) At(name object.Name, v object.Version) (object.Record, bool) {
	if v > l.Position() {
		return object.Record{}, false
	}
	return l.Catalog.At(name, v)
}

func (l laggingLedger) Newest(name object.Name) (object.Record, bool) {
	return l.Before(name, l.Position()+1)
}

func (l laggingLedger) Await(ctx context.Context, v object.Version) error {
	if v > l.Position() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (l laggingLedger) Terms(object.Topic) object.Terms {
	return object.Terms{Buckets: []object.BucketTerms{{Name: "b", Settings: l.Bucket("b")}}}
}

func (l laggingLedger) Bucket(string) (settings object.Bucket) {
	if origin := l.origin.Load(); origin != nil {
		settings.Origin = *origin
	}
	return settings
}

func (l laggingLedger) IsAnswered() bool { return !l.isCutOff.Load() }

func (l laggingLedger) Excerpt(topic object.Topic, urgency object.Urgency) *object.Excerpt {
	if urgency == object.AskNever || l.isUntold.Load() {
		last, _ := l.excerpts.Load(topic.Name)
		x, _ := last.(*object.Excerpt)
		return x
	}
	x := &object.Excerpt{Topic: topic, AsOf: l.Catalog.Position(), Terms: l.Terms(topic), IsOurs: true, Until: time.Now().Add(time.Second)}
	if settings := l.settings.Load(); settings != nil {
		x.Terms.Buckets[0].Settings = *settings
	}
	x.Numbered, _ = l.Catalog.Lookup(topic.Version)
	for _, name := range topic.Names() {
		var entry object.ExcerptEntry
		entry.Newest, _ = l.Catalog.Newest(name)
		for rec, ok := l.Catalog.At(name, entry.Newest.Version); ok; rec, ok = l.Catalog.At(name, rec.Previous) {
			entry.Oldest = rec.Version
		}
		if variant, ok := l.Catalog.Lookup(entry.Newest.Encoded.Gzip); ok {
			x.Staged = append(x.Staged, variant)
		}
		x.Entries = append(x.Entries, entry)
	}
	l.excerpts.Store(topic.Name, x)
	return x
}

func (l laggingLedger) ToldParts(_ *object.Record, page int) []object.Record {
	told, _ := l.pages.Load(page)
	parts, _ := told.([]object.Record)
	return parts
}

func (l laggingLedger) AskForParts(_ context.Context, rec *object.Record, page int) {
	if l.losesPages.Load() || l.isCutOff.Load() {
		return
	}
	var parts []object.Record
	for _, v := range rec.Manifest.Page(page) {
		part, _ := l.Catalog.Lookup(v)
		parts = append(parts, part)
	}
	l.pages.Store(page, parts)
}

// behind plays a scenario in which every box of site c has only the first version, which is of b/map.
func behind(t *testing.T, play func(*rig, *lag)) {
	l := line(3, 2)
	late := new(lag)
	late.stuckAt.Store(1)
	l.ledger = func(box roster.Box, whole delivery.Catalog) delivery.Catalog {
		if box[0] != 'c' {
			return whole
		}
		return laggingLedger{Catalog: whole, lag: late}
	}
	scenario(t, l, func(r *rig) {
		r.publish("b/map", kb, "a0", "b0", "c0")
		play(r, late)
	})
}

func TestANameThatHasChangedIsServedWhileTheCatalogueIsOnItsWay(t *testing.T) {
	behind(t, func(r *rig, _ *lag) {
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
		if o := r.try("c0", api.Query{Name: "b/never"}); !refusedFor(o, object.NotNow) {
			t.Errorf("a name that may have been published since the excerpt got %v", o.err)
		}
	})
}

func TestANameThatAnExcerptLacksIsDeniedOnceTheBoxHasCaughtUp(t *testing.T) {
	behind(t, func(r *rig, late *lag) {
		last := r.publish("b/other", kb, "a0")
		time.AfterFunc(3*time.Second, func() { late.stuckAt.Store(uint64(last.Version)) })
		if o := r.try("c0", api.Query{Name: "b/never"}); !refusedFor(o, object.NotFound) {
			t.Errorf("after %v it got %v", o.wait, o.err)
		}
	})
}

func TestALateBoxsOwnVersionStandsInForOneThatIsOutOfReachUnlessOneBetweenIsErased(t *testing.T) {
	behind(t, func(r *rig, _ *lag) {
		between := r.publish("b/map", kb, "a0")
		r.publish("b/map", kb, "a0")
		r.cutOff("a")
		if o := r.try("c0", api.Query{Name: "b/map"}); o.Record.Version != 1 || !o.Stale || o.wait > version.VisibleIn {
			t.Errorf("it got version %d after %v (%v)", o.Record.Version, o.wait, o.err)
		}
		if o := r.try("c0", api.Query{Name: "b/map", MinPosition: between.Version}); !refusedFor(o, object.NotNow) {
			t.Errorf("a client that may have seen the one between got version %d (%v)", o.Record.Version, o.err)
		}
		r.release(between.Version)
		if o := r.try("c0", api.Query{Name: "b/map"}); !refusedFor(o, object.NotNow) {
			t.Errorf("after an erasure it got version %d (%v)", o.Record.Version, o.err)
		}
	})
}

func TestABoxThatIsCutOffAgainDoesNotGoBackFromAnExcerpt(t *testing.T) {
	behind(t, func(r *rig, late *lag) {
		changed := r.publish("b/map", kb, "a0")
		r.get("c0", changed.Name)
		r.cutOff("c")
		late.isCutOff.Store(true)
		time.Sleep(time.Minute)
		if o := r.try("c0", api.Query{Name: changed.Name, MinPosition: changed.Version}); o.Record.Version != changed.Version || !o.Stale {
			t.Errorf("it got version %d (stale %v, %v)", o.Record.Version, o.Stale, o.err)
		}
	})
}

func TestALateBoxThatGetsNoExcerptRefusesUntilItIsCutOff(t *testing.T) {
	behind(t, func(r *rig, late *lag) {
		late.isUntold.Store(true)
		r.publish("b/map", kb, "a0")
		if o := r.try("c0", api.Query{Name: "b/map"}); !refusedFor(o, object.NotNow) {
			t.Errorf("it got version %d (%v)", o.Record.Version, o.err)
		}
		late.isCutOff.Store(true)
		if o := r.try("c0", api.Query{Name: "b/map"}); o.Record.Version != 1 || !o.Stale {
			t.Errorf("cut off, it got version %d (%v)", o.Record.Version, o.err)
		}
	})
}

func TestOnlyADoorThatCanResolveAgainGoesByAnExcerptWithOtherSettings(t *testing.T) {
	behind(t, func(r *rig, late *lag) {
		changed := r.publish("b/map", kb, "a0")
		late.settings.Store(&object.Bucket{Private: true})
		if o := r.try("c0", api.Query{Name: changed.Name}); !refusedFor(o, object.NotNow) || api.AsOutdated(o.err) != nil {
			t.Errorf("a service's read got version %d (%v)", o.Record.Version, o.err)
		}
		q := api.Query{Name: changed.Name, IsResolved: true, Patience: time.Minute}
		o := r.try("c0", q)
		outdated := api.AsOutdated(o.err)
		if outdated == nil || o.wait > 0 {
			t.Fatalf("a door's read got version %d after %v (%v)", o.Record.Version, o.wait, o.err)
		}
		q.Excerpt = outdated.Excerpt
		if o := r.try("c0", q); o.Record.Version != changed.Version || !o.Private {
			t.Errorf("resolved again, it got version %d (private %v, %v)", o.Record.Version, o.Private, o.err)
		}
		late.stuckAt.Store(uint64(changed.Version))
		if outdated := api.AsOutdated(r.try("c0", q).err); outdated == nil || outdated.Excerpt != nil {
			t.Errorf("at a box that has caught up, the door was told %+v", outdated)
		}
	})
}

func TestAnOriginsReadGoesByAnExcerptOnlyWhileTheNamesThatItRestsOnAreUnchanged(t *testing.T) {
	behind(t, func(r *rig, _ *lag) {
		alias := r.publish("b/alias", kb, "a0")
		changed := r.publish("b/changed", kb, "a0")
		if o := r.try("c0", api.Query{Name: alias.Name, RestsOn: []object.Name{"b/unchanged"}}); o.Record.Version != alias.Version {
			t.Errorf("by a name that is unchanged, it got version %d (%v)", o.Record.Version, o.err)
		}
		if o := r.try("c0", api.Query{Name: alias.Name, RestsOn: []object.Name{changed.Name}}); !refusedFor(o, object.NotNow) {
			t.Errorf("by a name that has changed, it got version %d (%v)", o.Record.Version, o.err)
		}
	})
}

func TestALateBoxServesAnOriginsFileUnderAnExcerptsNewRightsButNotItsNewQueries(t *testing.T) {
	behind(t, func(r *rig, late *lag) {
		const origin = "https://origin.example"
		changed := r.publish("b/map", kb, "a0")
		late.origin.Store(new(origin))
		late.settings.Store(&object.Bucket{Origin: origin, Private: true, NoCookie: true, CORS: []object.CORSRule{{}}})
		q := api.Query{Name: changed.Name, IsResolved: true}
		outdated := api.AsOutdated(r.try("c0", q).err)
		if outdated == nil {
			t.Fatal("its door was not told to resolve it again")
		}
		q.Excerpt = outdated.Excerpt
		if o := r.try("c0", q); o.Record.Version != changed.Version || !o.Private {
			t.Errorf("resolved again, it got version %d (private %v, %v)", o.Record.Version, o.Private, o.err)
		}
		late.settings.Store(&object.Bucket{Origin: origin, IgnoreQuery: true})
		if o := r.try("c0", api.Query{Name: changed.Name, IsResolved: true}); !refusedFor(o, object.NotNow) || api.AsOutdated(o.err) != nil {
			t.Errorf("with other questions for the origin, it got version %d (%v)", o.Record.Version, o.err)
		}
	})
}

// This is expected to fail: see journal/bugs/heal-refuses-everything.md.
func TestKnownIssueALateBoxServesAnOriginsFileUnderNewSettings(t *testing.T) {
	var symptom error
	behind(t, func(r *rig, late *lag) {
		changed := r.publish("b/map", kb, "a0")
		late.settings.Store(&object.Bucket{Origin: "https://origin.example"})
		o := r.try("c0", api.Query{Name: changed.Name, IsResolved: true})
		if refusedFor(o, object.NotNow) && api.AsOutdated(o.err) == nil {
			symptom = o.err
		}
	})
	knownbug.Expect(t, "heal-refuses-everything", symptom)
}
