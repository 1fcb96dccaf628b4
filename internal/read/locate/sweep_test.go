package locate

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// slowDown has every box take a while over each question. It returns a function that gives the most that were under way at once.
func (w *town) slowDown(by time.Duration) (most func() int) {
	var mu sync.Mutex
	var now, peak int
	count := func(n int) int {
		mu.Lock()
		defer mu.Unlock()
		now += n
		peak = max(peak, now)
		return peak
	}
	for _, l := range w.locators {
		l.Net.Handle(peer.KindHave, func(ctx context.Context, from roster.Member, m peer.Message) ([]byte, error) {
			count(1)
			defer count(-1)
			sleep.For(ctx, by)
			return l.serve(ctx, from, m)
		})
	}
	return func() int { return count(0) }
}

func TestSweepsDoNotPileUpWhenEveryBoxIsSlow(t *testing.T) {
	const sites, searches, apart = 200, 50, 100 * time.Millisecond
	inTown(t, sites, func(t *testing.T, w *town) {
		most := w.slowDown(900 * time.Millisecond)
		w.IsolateSites(w.holder.Site)
		began := time.Now()
		var reads sync.WaitGroup
		for v := range object.Version(searches) {
			reads.Go(func() {
				if _, err := w.find(v + 1); !errors.Is(err, ErrUnreachable) {
					t.Error(err)
				}
			})
			time.Sleep(apart)
		}
		reads.Wait()
		if most() > maxSweepQuestions+4*sites {
			t.Errorf("%d questions were out at once", most())
		}
		if rate := float64(w.questions.Load()) / time.Since(began).Seconds(); rate > 1000 {
			t.Errorf("%.0f questions were asked a second", rate)
		}
	})
}

func TestASweepEndsWhenTheKnownHolderTurnsOutToHaveBeenSlow(t *testing.T) {
	const sites = 200
	inTown(t, sites, func(t *testing.T, w *town) {
		w.slowDown(400 * time.Millisecond)
		w.holder, _ = w.members.Lookup("s1-0")
		if boxes, err := w.find(1); !slices.Equal(boxes, []roster.Box{"s1-0"}) {
			t.Errorf("found %v: %v", boxes, err)
		}
		// The local registrars had been asked by then, but their sites' other boxes need not be.
		if time.Sleep(10 * time.Second); w.questions.Load() > 2*sites+4 {
			t.Errorf("%d questions were asked", w.questions.Load())
		}
	})
}

func TestASweepThatWasCalledOffIsNoEvidence(t *testing.T) {
	inTown(t, 50, func(t *testing.T, w *town) {
		w.slowDown(200 * time.Millisecond)
		rec, _ := w.Lookup(1)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		w.reader.sweepFor(ctx, []Want{{rec, object.Span{Length: 1}}}, time.Now())
		w.IsolateSites("s0", w.holder.Site)
		if boxes, err := w.find(1); !slices.Equal(boxes, []roster.Box{w.holder.Box}) {
			t.Errorf("found %v: %v", boxes, err)
		}
	})
}
