package delivery_test

import (
	"context"
	"errors"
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

// All that a box still holds when an overload ends stands between it and its usual waits.
func TestAnOverloadedBoxHoldsOnlySoManyPatientReads(t *testing.T) {
	const reads = 3000
	scenario(t, line(3, 2), func(r *rig) {
		rec := r.publish("b/page", kb, "a0", "b0")
		reader := r.boxes["c0"].Reader
		reader.Fetcher = &overloadedFetcher{Fetcher: reader.Fetcher}
		var reading sync.WaitGroup
		var refused atomic.Int64
		for range reads {
			reading.Go(func() {
				o := r.try("c0", api.Query{Name: rec.Name, Patience: time.Minute})
				if errors.Is(o.err, admission.ErrShed) {
					refused.Add(1)
				}
			})
		}

		time.Sleep(time.Second)

		held := reads - refused.Load()
		if held < 500 || held > 600 {
			t.Errorf("it holds %d of %d reads", held, reads)
		}
		reading.Wait()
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
