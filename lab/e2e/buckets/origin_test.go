package buckets

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// An oldServer is an origin that counts its requests, and misbehaves for the keys that say how.
type oldServer struct {
	*httptest.Server
	mu    sync.Mutex
	files map[string][]byte
	asked map[string]int
}

// startOldServer serves no files at first, and runs until the end of the test.
func startOldServer(t *testing.T) *oldServer {
	s := &oldServer{files: map[string][]byte{}, asked: map[string]int{}}
	s.Server = httptest.NewServer(s)
	t.Cleanup(s.Close)
	return s
}

func (s *oldServer) set(key string, content []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files[key] = content
}

func (s *oldServer) requests(prefix string) (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, n := range s.asked {
		if strings.HasPrefix(key, prefix) {
			count += n
		}
	}
	return count
}

func (s *oldServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	key := strings.TrimPrefix(r.URL.Path, "/static/")
	s.mu.Lock()
	s.asked[key]++
	content := s.files[key]
	s.mu.Unlock()
	w.Header().Set("Cache-Control", lasting)
	raw := func(answer string, hangUp bool) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		io.WriteString(conn, answer)
		if !hangUp {
			io.Copy(io.Discard, conn)
		}
	}
	switch {
	case key == "short":
		raw("HTTP/1.1 200 OK\r\nContent-Length: 3000000\r\n\r\n"+strings.Repeat("x", 2_000_000), true)
	case key == "long":
		raw("HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nmore than three", true)
	case key == "huge":
		raw("HTTP/1.1 200 OK\r\nContent-Length: 70000000000\r\n\r\n", false)
	case key == "silent":
		raw("", false)
	case key == "stalled":
		raw("HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\nthe start", false)
	case key == "moved":
		w.WriteHeader(http.StatusFound) // with no Location
	case key == "broken":
		http.Error(w, "oops", http.StatusInternalServerError)
	case content == nil:
		http.NotFound(w, r)
	default:
		if strings.HasPrefix(key, "brief/") {
			w.Header().Set("Cache-Control", "max-age=1")
		}
		if key != "brief/untagged" {
			w.Header().Set("Etag", fmt.Sprintf(`"%.8x"`, content))
		}
		http.ServeContent(w, r, key, time.Time{}, bytes.NewReader(content))
	}
}

func says(a harness.Answer, want []byte) error {
	if err := a.Has(http.StatusOK); err != nil || bytes.Equal(a.Body, want) {
		return err
	}
	return fmt.Errorf("%s: %.40q, want %.40q", a.Request, a.Body, want)
}

func TestAnOriginBehindABucket(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 2)
	old := startOldServer(t)
	trusted := n.Box("s0-0")
	ordinary := n.Box("s2-1")
	n.command("bucket", "old", "--origin", old.URL+"/static")
	n.command("bucket", "cache", "--origin", old.URL+"/static", "--expire-after", "1s")
	n.command("bucket", "paid", "--origin", old.URL+"/static", "--private")
	n.settle()
	old.set("expiring", []byte("again"))
	harness.Must(t, says(ordinary.Get("cache/expiring"), []byte("again")))

	t.Run("is asked once for a crowd, and the answer is saved", func(t *testing.T) {
		content := harness.Noise("map", 3_000_000)
		old.set("line map?.png", content)
		var crowd sync.WaitGroup
		for i := range 10 * len(n.Boxes) {
			crowd.Go(func() {
				if err := says(n.Boxes[i%len(n.Boxes)].Get("old/line%20map%3F.png"), content); err != nil {
					t.Error(err)
				}
			})
		}
		crowd.Wait()
		if old.requests("line") != 1 {
			t.Errorf("the origin was asked %d times", old.requests("line"))
		}
		harness.Must(t, harness.OnFloor(n.Boxes, harness.Object{Name: "the map", Bytes: content}))
	})
	t.Run("is not asked about what a publisher has written, nor for strangers", func(t *testing.T) {
		old.set("ours", []byte("theirs"))
		ours := trusted.Publish("old/ours", []byte("ours"))
		harness.Must(t, ordinary.Get(ours.Name).Is(ours))
		harness.Must(t, trusted.Delete(ours.Name).Has(http.StatusNoContent))
		n.settle()
		harness.Must(t, ordinary.Get(ours.Name).Refuses(http.StatusNotFound))
		denied(t, ordinary.Get("paid/ours"))
		if old.requests("ours") != 0 {
			t.Error("the origin was asked")
		}
	})
	t.Run("is followed as its headers ask", func(t *testing.T) {
		for _, key := range []string{"brief/tagged", "brief/untagged"} {
			old.set(key, []byte("first"))
			first := ordinary.Get("old/" + key)
			harness.Must(t, says(first, []byte("first")))
			harness.Within(t, harness.VisibleIn, "two refreshes", func() error {
				if a := ordinary.Get("old/" + key); a.Version() != first.Version() {
					t.Fatalf("the same bytes became version %d (status %d)", a.Version(), a.Status)
				} else if old.requests(key) < 3 {
					return fmt.Errorf("%d requests", old.requests(key))
				}
				return nil
			})
			old.set(key, []byte("second"))
			harness.Within(t, harness.VisibleIn, "the change", func() error { return says(ordinary.Get("old/"+key), []byte("second")) })
		}
		old.set("brief/untagged", nil)
		harness.Within(t, harness.VisibleIn, "the removal", func() error { return ordinary.Get("old/brief/untagged").Refuses(http.StatusNotFound) })
	})
	t.Run("publishes nothing when it misbehaves", func(t *testing.T) {
		var reads sync.WaitGroup
		for key, status := range map[string]int{"short": 502, "long": 502, "huge": 502, "moved": 502, "broken": 502, "silent": 504, "stalled": 504, "missing": 404} {
			reads.Go(func() {
				if err := ordinary.Get("old/" + key).Refuses(status); err != nil {
					t.Error(err)
				}
				if a := trusted.Get("-/versions/old/"+key, "Authorization", "Bearer "+n.Token); !strings.Contains(string(a.Body), `"objects":[]`) {
					t.Errorf("%s: %s", a.Request, a.Body)
				}
			})
		}
		reads.Wait()
	})
	t.Run("is spared a scan, which leaves room for other boxes' readers", func(t *testing.T) {
		began := time.Now()
		var scan sync.WaitGroup
		for worker := range 40 {
			scan.Go(func() {
				for i := range 25 {
					if a := ordinary.Get(fmt.Sprintf("old/scan/%d/%d", worker, i)); a.Refuses(404) != nil && a.Refuses(503) != nil {
						t.Errorf("%s: %d (%v)", a.Request, a.Status, a.Err)
					}
				}
			})
		}
		scan.Wait()
		t.Logf("%d of 1000 reached the origin, in %v", old.requests("scan/"), time.Since(began))
		if most := 30 + 16 + int(5*time.Since(began).Seconds()); old.requests("scan/") > most {
			t.Errorf("that is over %d", most)
		}
		old.set("real", []byte("real"))
		harness.Must(t, says(n.Box("s1-1").Get("old/real"), []byte("real")))
	})
	t.Run("is asked again for what has expired", func(t *testing.T) {
		harness.Within(t, time.Minute, "the second fetch", func() error {
			if a := ordinary.Get("cache/expiring"); a.Status == http.StatusNotFound {
				t.Fatal("the expired name is 404")
			} else if old.requests("expiring") < 2 {
				return fmt.Errorf("status %d", a.Status)
			}
			return says(ordinary.Get("cache/expiring"), []byte("again"))
		})
	})
	t.Run("is reached whichever trusted box is paused", func(t *testing.T) {
		for _, b := range n.Where(func(b *harness.Box) bool { return !b.Ordinary }) {
			old.set(b.Name, []byte(b.Name))
			b.Pause()
			harness.Within(t, time.Minute, "a new name", func() error { return says(ordinary.Get("old/"+b.Name), []byte(b.Name)) })
			b.Resume()
		}
	})
	t.Run("may be down", func(t *testing.T) {
		old.Close()
		n.settle()
		for _, b := range n.Boxes {
			harness.Must(t, says(b.Get("old/brief/tagged"), []byte("second")))
		}
		harness.Must(t, n.Box("s1-1").Get("old/unheard-of").Refuses(http.StatusBadGateway))
	})
}
