package contact

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A link is a box's ledger, whose leader renews its lease each second and answers in a round trip, unless it is cut off.
type link struct {
	*Watch
	isCut    atomic.Bool
	position atomic.Uint64
	renewed  atomic.Int64
	moved    replica.Signal
}

func (l *link) hear() {
	if !l.isCut.Load() {
		l.renewed.Store(time.Now().UnixNano())
		l.moved.Raise()
	}
}

func newLink(t *testing.T, roundTrip time.Duration) *link {
	l := new(link)
	l.position.Store(10)
	l.Watch = New(Config{
		Progress: func() (object.Version, time.Time) {
			return object.Version(l.position.Load()), time.Unix(0, l.renewed.Load())
		},
		Confirm: func(ctx context.Context) bool {
			sleep.For(ctx, 2*roundTrip)
			l.hear()
			return !l.isCut.Load()
		},
		Changed:   l.moved.Next,
		RoundTrip: func() time.Duration { return roundTrip },
	})
	go l.Run(t.Context())
	go func() {
		for sleep.For(t.Context(), replica.RenewEvery) {
			l.hear()
		}
	}()
	time.Sleep(5 * time.Second)
	return l
}

// pass lets some time pass, in which another box commits a write.
func (l *link) pass(d time.Duration, isCut bool) {
	l.isCut.Store(isCut)
	time.Sleep(d)
	l.isCut.Store(false)
	l.position.Add(1)
	l.hear()
	synctest.Wait()
}

func TestARequestThatACutHoldsUpMayReplaceOnlyWhatCameBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink(t, 80*time.Millisecond)
		heard := time.Now()
		defer l.Attend()()
		for range 2 * rememberedOutages {
			l.pass(ShortestOutage, true)
		}
		present := object.Version(l.position.Load())
		held := l.Limit(heard, present)
		fresh := l.Limit(time.Now(), present)
		if held != 10 || fresh != present {
			t.Errorf("the limits are %d for the request that was held up, and %d for a new one", held, fresh)
		}
	})
}

func TestARequestThatLayUnreadThroughAPauseMayReplaceOnlyWhatCameBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLink(t, 80*time.Millisecond)
		l.pass(3*time.Second, true)
		if got := l.Limit(time.Now().Add(-time.Second), 11); got != 10 {
			t.Errorf("its limit is %d", got)
		}
	})
}

func TestAnIdleBoxNoticesAPauseOfASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		position := object.Version(10)
		paused := New(Config{ // and so not running
			Progress:  func() (object.Version, time.Time) { return position, time.Time{} },
			RoundTrip: func() time.Duration { return 0 },
		})
		heard := time.Now()
		time.Sleep(time.Second)
		position++
		if got := paused.Limit(heard, position); got != 10 {
			t.Errorf("the limit is %d", got)
		}
	})
}

func TestARequestThatIsOnlySlowHasNoLimitHoweverFarTheVotersAre(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 80 * time.Millisecond, 700 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			l := newLink(t, roundTrip)
			heard := time.Now()
			defer l.Attend()()
			l.pass(time.Minute, false)
			if got := l.Limit(heard, 11); got != 11 {
				t.Errorf("with round trips of %v its limit is %d", roundTrip, got)
			}
		})
	}
}

func TestABoxThatProposesToABusyLedgerFindsNoOutageUnlessItsQuestionsGoUnanswered(t *testing.T) {
	for _, isAnswered := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var position atomic.Uint64
			var moved replica.Signal
			w := New(Config{
				Progress:  func() (object.Version, time.Time) { return object.Version(position.Load()), time.Time{} },
				Confirm:   func(ctx context.Context) bool { return sleep.For(ctx, 40*time.Millisecond) && isAnswered },
				Proposes:  true,
				Changed:   moved.Next,
				RoundTrip: func() time.Duration { return 20 * time.Millisecond },
			})
			go w.Run(t.Context())
			heard := time.Now()
			defer w.Attend()()
			for range 500 {
				time.Sleep(20 * time.Millisecond)
				position.Add(1)
				moved.Raise()
			}
			if limit := w.Limit(heard, 500); (limit == 500) != isAnswered {
				t.Errorf("its questions are answered: %v; its limit is %d", isAnswered, limit)
			}
		})
	}
}
