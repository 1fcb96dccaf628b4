package delivery_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/sys/buffer"
)

// An overloadedFetcher sheds every read until it is relieved.
type overloadedFetcher struct {
	read.Fetcher
	relieved atomic.Bool
	shed     atomic.Int64
}

func (f *overloadedFetcher) Read(ctx context.Context, want locate.Want, patience time.Duration) (buffer.Bytes, api.Source, api.Body, error) {
	if f.relieved.Load() {
		return f.Fetcher.Read(ctx, want, patience)
	}
	f.shed.Add(1)
	return buffer.Bytes{}, "", nil, admission.ErrShed
}

func TestPatientReadsThatWereShedAddNothingToTheOverloadAndEndWithIt(t *testing.T) {
	const (
		reads      = 500
		overloaded = 10 * time.Second
	)
	scenario(t, line(3, 2), func(r *rig) {
		rec := r.publish("b/page", kb, "a0", "b0")
		reader := r.boxes["c0"].Reader
		fetcher := &overloadedFetcher{Fetcher: reader.Fetcher}
		reader.Fetcher = fetcher
		var reading sync.WaitGroup
		for range reads {
			reading.Go(func() {
				o := r.try("c0", api.Query{Name: rec.Name, Patience: time.Minute})
				if o.err != nil {
					t.Error(o.err)
				}
			})
		}

		time.Sleep(overloaded)
		again := fetcher.shed.Load() - reads
		if again > reads {
			t.Errorf("%d held reads tried %d more times", reads, again)
		}

		fetcher.relieved.Store(true)
		relieved := time.Now()
		reading.Wait()
		if time.Since(relieved) > time.Second {
			t.Errorf("the last was answered %v after the overload had ended", time.Since(relieved))
		}
	})
}

// startShedding puts a box's gate in a lasting overload, for the next two seconds.
func startShedding(t *testing.T, gate *admission.Gate) {
	gate.Adjust(time.Second)
	gate.Adjust(time.Second)
	if gate.Screen(context.WithValue(t.Context(), admission.Unread{}, 2*time.Second), mb) == nil {
		t.Fatal("the gate does not shed")
	}
}

// All that a box still holds when an overload ends stands between it and its usual waits.
func TestAnOverloadedBoxHoldsOnlyItsNewestFewReadsAndNoRetry(t *testing.T) {
	const reads = 1000
	scenario(t, line(3, 2), func(r *rig) {
		rec := r.publish("b/page", kb, "a0", "b0")
		reader := r.boxes["c0"].Reader
		fetcher := &overloadedFetcher{Fetcher: reader.Fetcher}
		reader.Fetcher = fetcher
		startShedding(r.t, reader.Gate)
		q := api.Query{Name: rec.Name, Patience: time.Minute}
		var reading sync.WaitGroup
		served := make(chan int, reads)
		for i := range reads {
			reading.Go(func() {
				if o := r.try("c0", q); o.err == nil {
					served <- i
				} else if !admission.IsShed(o.err) {
					t.Error(o.err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		began := time.Now()
		_, err := reader.Open(context.WithValue(r.t.Context(), api.TryKey{}, 2), q)
		if !admission.IsShed(err) || time.Since(began) > 0 {
			t.Errorf("a retry got %v, after %v", err, time.Since(began))
		}

		fetcher.relieved.Store(true)
		reading.Wait()
		if len(served) != 64 {
			t.Errorf("it held %d of %d reads", len(served), reads)
		}
		for len(served) > 0 {
			if i := <-served; i < reads-100 {
				t.Errorf("it held read %d of %d", i, reads)
			}
		}
	})
}

func TestABoxHoldsABoundedNumberOfReadsAndGivesThePlacesOfThoseWhoLeaveToOthers(t *testing.T) {
	const room = 4096
	scenario(t, line(3, 2), func(r *rig) {
		rec := r.publish("b/feed", kb, "a0", "b0")
		reader := r.boxes["c0"].Reader
		watch := api.Query{Name: rec.Name, MinVersion: rec.Version + 1, Patience: time.Minute}
		r.publish("b/other", kb, "a0", "b0")
		for _, extra := range []int64{100, 0} {
			ctx, leave := context.WithCancel(r.t.Context())
			var watching sync.WaitGroup
			var refused atomic.Int64
			for range room + extra {
				watching.Go(func() {
					if _, err := reader.Open(ctx, watch); admission.IsShed(err) {
						refused.Add(1)
					}
				})
			}
			time.Sleep(time.Second)
			leave()
			watching.Wait()
			if refused.Load() != extra {
				t.Errorf("it refused %d of %d", refused.Load(), room+extra)
			}
		}
	})
}

// A lookupCounter counts the names that reads look up.
type lookupCounter struct {
	read.Catalog
	lookups atomic.Int64
}

func (c *lookupCounter) Newest(name object.Name) (object.Record, bool) {
	c.lookups.Add(1)
	return c.Catalog.Newest(name)
}

func TestHeldWatchesCostNothingUntilTheirOwnNameChanges(t *testing.T) {
	const watches = 200
	scenario(t, line(3, 2), func(r *rig) {
		rec := r.publish("b/feed", kb, "a0", "b0")
		reader := r.boxes["c0"].Reader
		counter := &lookupCounter{Catalog: reader.Catalog}
		reader.Catalog = counter
		r.publish("b/other", kb, "a0", "b0")
		var watching sync.WaitGroup
		for range watches {
			watching.Go(func() {
				q := api.Query{Name: rec.Name, MinVersion: rec.Version + 1, Patience: time.Minute}
				if o := r.try("c0", q); o.err != nil {
					t.Error(o.err)
				}
			})
		}
		time.Sleep(2 * time.Second)
		before := counter.lookups.Load()
		for range 20 {
			r.publish("b/other", kb, "a0", "b0")
			time.Sleep(300 * time.Millisecond)
		}
		if lookups := counter.lookups.Load() - before; lookups >= watches {
			t.Errorf("other names' versions cost %d watches %d look-ups", watches, lookups)
		}
		r.publish("b/feed", kb, "a0", "b0")
		published := time.Now()
		watching.Wait()
		if time.Since(published) > 200*time.Millisecond {
			t.Errorf("the last watch was answered after %v", time.Since(published))
		}
	})
}

// A stuckFetcher is an overloadedFetcher whose reads of one version then wait for another box.
type stuckFetcher struct {
	overloadedFetcher
	far      object.Version
	answered chan struct{}
}

func (f *stuckFetcher) Read(ctx context.Context, want locate.Want, patience time.Duration) (buffer.Bytes, api.Source, api.Body, error) {
	if f.relieved.Load() && want.Record.Version == f.far {
		<-f.answered
	}
	return f.overloadedFetcher.Read(ctx, want, patience)
}

func TestAShedReadThatGetsNoTurnIsNotRefusedOnceTheOverloadHasEnded(t *testing.T) {
	scenario(t, line(3, 2), func(r *rig) {
		far := r.publish("b/far", kb, "a0", "b0")
		near := r.publish("b/near", kb, "a0", "b0")
		reader := r.boxes["c0"].Reader
		fetcher := &stuckFetcher{far: far.Version, answered: make(chan struct{})}
		fetcher.Fetcher = reader.Fetcher
		reader.Fetcher = fetcher
		var reading sync.WaitGroup
		defer reading.Wait()
		defer close(fetcher.answered)
		for range 50 {
			reading.Go(func() { r.try("c0", api.Query{Name: far.Name, Patience: time.Minute}) })
		}
		time.Sleep(time.Second)

		time.AfterFunc(100*time.Millisecond, func() { fetcher.relieved.Store(true) })
		began := time.Now()
		if o := r.try("c0", api.Query{Name: near.Name, Patience: 5 * time.Second}); o.err != nil || time.Since(began) > time.Second {
			t.Errorf("after %v: %v", time.Since(began), o.err)
		}
	})
}
