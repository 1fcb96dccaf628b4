package origin

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
)

const (
	// A shelf keeps as much as a frozen ledger says, which is four clips.
	shelfClips = 4
	clipBytes  = 1 << 20 / shelfClips
)

// A shelf is a bucket in which the oldest makes way.
type shelf struct {
	api.Publisher
	mu   sync.Mutex
	kept []object.Name
}

func (s *shelf) Publish(_ context.Context, u api.Upload) (object.Record, error) {
	io.Copy(io.Discard, u.Body)
	if u.Permit != nil {
		u.Permit()
	}
	time.Sleep(50 * time.Millisecond)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept = append(s.kept, u.Name)
	s.kept = s.kept[max(0, len(s.kept)-shelfClips):]
	return object.Record{Name: u.Name}, nil
}

func (s *shelf) has(name object.Name) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Contains(s.kept, name)
}

// fetchClips has a crowd fetch so many at once, and counts those that are gone by the time that their readers come.
func fetchClips(t *testing.T, clips int) (gone int) {
	const readerTime = 300 * time.Millisecond
	bucket := new(shelf)
	r := readerOf(Config{Ledger: boundless{frozen{Box: apitest.New()}}, Publisher: bucket})
	found := make(chan bool)
	for i := range clips {
		go func() {
			name := object.Name("old/" + strconv.Itoa(i))
			answer := unmeasured(clipBytes)
			answer.Header = http.Header{}
			if _, err := r.publish(t.Context(), attempt{question: question{name: name}}, answer, time.Hour); err != nil {
				t.Error(err)
			}
			time.Sleep(readerTime)
			found <- bucket.has(name)
		}()
	}
	for range clips {
		if !<-found {
			gone++
		}
	}
	return gone
}

func TestMoreFetchesAtOnceThanABucketMayKeepAreAllKeptForTheirReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if gone := fetchClips(t, maxRequests); gone > 0 {
			t.Errorf("%d of %d made way before their readers had them", gone, maxRequests)
		}
	})
}

func TestFetchesThatABucketCanKeepDoNotWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		fetchClips(t, shelfClips)
		if took := time.Since(began); took >= shelterTime {
			t.Errorf("they took %v", took)
		}
	})
}
