package buckets

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// floorBytes adds up the files in a box's floor.
func floorBytes(b *harness.Box) (total int64) {
	filepath.WalkDir(filepath.Join(b.DataDir, "floor"), func(_ string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return nil
		}
		info, err := entry.Info()
		if err == nil {
			total += info.Size()
		}
		return nil
	})
	return total
}

func TestARiderCannotFillTheDisksThroughAnOrigin(t *testing.T) {
	t.Parallel()
	const (
		diskBytes = 64 << 20
		riders    = 4
		readsEach = 20
	)
	n := network{harness.Start(t, 3, 1, "--trusted", "1", "--disk-mb", "64"), t}
	film := harness.Noise("film", 1<<20)
	var firstFetches atomic.Int32
	mergesSlashes := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/a/film" {
			firstFetches.Add(1)
		}
		if path.Clean(r.URL.Path) != "/a/film" {
			w.WriteHeader(http.StatusNotFound)
		}
		w.Write(film)
	}))
	defer mergesSlashes.Close()
	n.command("bucket", "old", "--origin", mergesSlashes.URL)
	ours := n.Boxes[0].Publish("old/ours", harness.Noise("ours", 1<<20))
	n.settle()
	first := n.Boxes[1].Get("old/a/film")
	harness.Must(t, says(first, film))

	var scan sync.WaitGroup
	for rider := range riders {
		scan.Go(func() {
			for i := range readsEach {
				a := n.Boxes[rider%len(n.Boxes)].Get("old/a/" + strings.Repeat("/", 1+i*riders+rider) + "film")
				// A version that is evicted under its reader may be refused or broken off, but is never missing or wrong.
				brokenOff := a.Status == http.StatusOK && a.Err != nil && strings.HasPrefix(string(film), string(a.Body))
				if err := says(a, film); err != nil && !brokenOff && a.Refuses(http.StatusServiceUnavailable) != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	scan.Wait()

	for _, b := range n.Boxes {
		harness.Within(t, harness.VisibleIn, "the floor of "+b.Name, func() error {
			if got := floorBytes(b); got > diskBytes/10 || got < diskBytes/20 {
				return fmt.Errorf("it has %d bytes, want nearly a tenth of the disk", got)
			}
			return nil
		})
	}
	n.Boxes[0].Publish("other/large", harness.Noise("large", 10<<20))
	harness.Must(t, n.Boxes[2].Get(ours.Name).Is(ours))
	again := n.Boxes[1].Get("old/a/film", "If-None-Match", first.Header.Get("Etag"))
	harness.Must(t, says(again, film))
	if again.Version() <= first.Version() || firstFetches.Load() != 2 {
		t.Errorf("the oldest went from version %d to %d, in %d fetches", first.Version(), again.Version(), firstFetches.Load())
	}
}

func TestFetchesUnderWayLeaveRoomForOtherBuckets(t *testing.T) {
	t.Parallel()
	const riders = 16
	n := network{harness.Start(t, 3, 1, "--trusted", "1", "--disk-mb", "64"), t}
	film := harness.Noise("film", 5<<20)
	asked := make(chan struct{})
	finish := make(chan struct{})
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/endless" {
			for range 4 {
				w.Write(film)
			}
			return
		}
		w.Header().Set("Content-Length", fmt.Sprint(len(film)))
		select {
		case asked <- struct{}{}:
		case <-finish:
		}
		w.Write(film[:len(film)-1])
		<-finish
		w.Write(film[len(film)-1:])
	}))
	defer slow.Close()
	n.command("bucket", "old", "--origin", slow.URL)
	n.settle()
	harness.Must(t, n.Boxes[0].Get("old/endless").Refuses(http.StatusInsufficientStorage))

	var reads sync.WaitGroup
	defer reads.Wait()
	defer close(finish)
	for rider := range riders {
		reads.Go(func() { n.Boxes[0].Get(fmt.Sprint("old/", rider)) })
		<-asked
	}
	time.Sleep(time.Second) // for the holders to be asked for room, if they are going to be
	n.Boxes[0].Publish("other/large", harness.Noise("large", 20<<20))
}

func TestRivalPublishersCannotOvershootAQuota(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	n.command("bucket", "small", "--quota", "1MB")
	var accepted atomic.Int32
	var rivals sync.WaitGroup
	for i := range 30 {
		rivals.Go(func() {
			a := n.Boxes[i%len(n.Boxes)].Put(fmt.Sprint("small/", i), harness.Noise(fmt.Sprint(i), 100_000))
			if a.Status == http.StatusCreated {
				accepted.Add(1)
			} else if err := a.Refuses(http.StatusInsufficientStorage); err != nil {
				t.Error(err)
			}
		})
	}
	rivals.Wait()
	if accepted.Load() != 10 {
		t.Errorf("%d publishes were accepted, want 10", accepted.Load())
	}
	for _, b := range n.Boxes {
		harness.Within(t, harness.VisibleIn, "the refused bytes to leave "+b.Name, func() error {
			if got := floorBytes(b); got != 1_000_000 {
				return fmt.Errorf("its floor has %d bytes", got)
			}
			return nil
		})
	}
	n.settle()
	if listing := n.command("bucket", "small"); !strings.Contains(listing, "1.0 MB of 1.0 MB") {
		t.Errorf("the settings don't show that it is full:\n%s", listing)
	}
	n.command("bucket", "small", "--quota", "0")
	n.Boxes[1].Publish("small/more", []byte("more"))
}
