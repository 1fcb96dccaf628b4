package contact

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestEntriesThatComeRoundACutFromTheLeaderDoNotHideIt(t *testing.T) {
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		position := func() object.Version { return object.Version(1 + time.Since(began)/time.Millisecond) }
		w := New(Config{
			Progress:  func() (object.Version, time.Time) { return position(), began },
			Confirm:   func(ctx context.Context) { <-ctx.Done() },
			Changed:   func() <-chan struct{} { return nil },
			RoundTrip: func() time.Duration { return 0 },
		})
		go w.Run(t.Context())
		defer w.Attend()()
		time.Sleep(6 * time.Second)
		if w.Limit(began, position()) == position() {
			symptom = errors.New("a request that was held up for 6 s may replace anything")
		}
	})
	knownbug.Expect(t, "cut-from-the-leader-alone-lets-an-abandoned-write-through", symptom)
}
