package peers

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/system"
)

// startNginx gives a network whose origin calls meddle before it answers a read.
func startNginx(t *testing.T, meddle func(http.ResponseWriter, *http.Request) http.ResponseWriter) *network {
	if _, err := find("nginx"); err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	t.Parallel()
	s, err := Nginx(Options{})(t.Context(), system.Config{Workload: line(), Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	n := s.(*network)
	honest := n.origin.server.Handler // nothing has asked it yet
	n.origin.server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/warm/") {
			w = meddle(w, r)
		}
		honest.ServeHTTP(w, r)
	})
	if err := n.Settle(t.Context()); err != nil {
		t.Fatal(err)
	}
	return n
}

// fetch returns as much of the object as the box sent, and fails the test if any of that is wrong.
func fetch(t *testing.T, n *network, box string, c content.Content) (size int64) {
	client := http.Client{Transport: n.client.Transport, Timeout: 15 * time.Second} // a spliced answer never ends
	answer, err := client.Get("http://" + n.byName[box].Addr + n.Target(c.Name, c.Number))
	if err != nil {
		return 0
	}
	defer answer.Body.Close()
	got, _ := io.ReadAll(answer.Body)
	if want, _ := io.ReadAll(c.From(0)); !bytes.HasPrefix(want, got) {
		t.Errorf("%s gave status %d and %d bytes, which are not the start of %+v", box, answer.StatusCode, len(got), c)
	}
	return int64(len(got))
}

// breaking sends one write of an answer, and drops the connection.
type breaking struct{ http.ResponseWriter }

func (b breaking) Write(p []byte) (int, error) {
	b.ResponseWriter.Write(p)
	http.NewResponseController(b.ResponseWriter).Flush()
	panic(http.ErrAbortHandler)
}

func TestASliceThatIsCutShortEndsTheAnswer(t *testing.T) {
	var mended atomic.Bool
	n := startNginx(t, func(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
		if !mended.Load() && strings.HasPrefix(r.Header.Get("Range"), "bytes=500000-") {
			return breaking{w}
		}
		return w
	})
	for i, box := range []string{"near-0", "far-0"} { // one is its own shield
		clip := content.Content{Name: "clips/a", Number: uint64(i + 1), Size: 2_100_000}
		n.origin.add(clip)
		mended.Store(false)
		for range 2 { // the second time, later slices may be cached
			if got := fetch(t, n, box, clip); got >= 1_000_000 {
				t.Errorf("%s sent %d bytes, though the second slice never came whole", box, got)
			}
		}
		mended.Store(true)
		if fetch(t, n, box, clip) != clip.Size {
			t.Errorf("%s did not recover", box)
		}
	}
}

// stalling stops for a second in the middle of each write, as a link does that loses a packet twice.
type stalling struct{ http.ResponseWriter }

func (s stalling) Write(p []byte) (int, error) {
	first, _ := s.ResponseWriter.Write(p[:len(p)/2])
	http.NewResponseController(s.ResponseWriter).Flush()
	time.Sleep(time.Second)
	rest, err := s.ResponseWriter.Write(p[first:])
	return first + rest, err
}

func TestABodyThatStallsArrivesWhereNoBoxIsPaused(t *testing.T) {
	n := startNginx(t, func(w http.ResponseWriter, _ *http.Request) http.ResponseWriter { return stalling{w} })
	for i, box := range []string{"near-0", "middle-0"} { // one is alone in its site
		page := content.Content{Name: "pages/a", Number: uint64(i + 1), Size: 100_000}
		n.origin.add(page)
		if fetch(t, n, box, page) != page.Size {
			t.Errorf("%s broke the answer off", box)
		}
	}
}

func TestASlowOriginIsAskedOnce(t *testing.T) {
	var asked atomic.Int64
	n := startNginx(t, func(w http.ResponseWriter, _ *http.Request) http.ResponseWriter {
		asked.Add(1)
		time.Sleep(time.Second)
		return w
	})
	page := content.Content{Name: "pages/a", Number: 1, Size: 20_000}
	clip := content.Content{Name: "clips/a", Number: 2, Size: 700_000}
	var crowd sync.WaitGroup
	for _, c := range []content.Content{page, clip} {
		n.origin.add(c)
		for i := range 9 {
			crowd.Go(func() {
				if got := fetch(t, n, fmt.Sprint("far-", i%3), c); got != c.Size {
					t.Errorf("got %d bytes of %+v", got, c)
				}
			})
		}
	}
	crowd.Wait()
	if asked.Load() != 3 {
		t.Errorf("a page and two slices took %d fetches", asked.Load())
	}
}

func TestTheNextRangeIsFetchedAheadWithoutHoldingUpTheClient(t *testing.T) {
	asked := make(chan string, 8)
	release := make(chan struct{})
	const (
		first  = "bytes=500000-999999"
		second = "bytes=1000000-1499999"
	)
	n := startNginx(t, func(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
		asked <- r.Header.Get("Range")
		if r.Header.Get("Range") == second {
			<-release
		}
		return w
	})
	clip := content.Content{Name: "clips/a", Number: 1, Size: 1_500_000}
	n.origin.add(clip)
	oneConnection := http.Client{Transport: &http.Transport{MaxConnsPerHost: 1}, Timeout: 15 * time.Second}
	read := func(span string) {
		request, _ := http.NewRequest(http.MethodGet, "http://"+n.byName["far-0"].Addr+n.Target(clip.Name, clip.Number), nil)
		request.Header.Set("Range", span)
		answer, err := oneConnection.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer answer.Body.Close()
		if size, _ := io.Copy(io.Discard, answer.Body); size != 500_000 {
			t.Fatalf("%s gave %d bytes", span, size)
		}
	}

	read(first)
	read(first) // while the origin still holds the second back
	close(release)
	for fetched := ""; fetched != second; {
		select {
		case fetched = <-asked:
		case <-time.After(15 * time.Second):
			t.Fatal("the second range was not fetched ahead")
		}
	}
	read(second)
	for len(asked) > 0 {
		if <-asked == second {
			t.Error("the second range was fetched twice")
		}
	}
}
