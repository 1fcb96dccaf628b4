//go:build faults

package faults

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// Beside the usual load, clients deploy and roll back an app, read it compressed, pry at buckets
// that turn private, follow a stream that expires, and read through an origin.
func TestSoakWithBuckets(t *testing.T) {
	t.Parallel()
	for _, shape := range [][3]int{{5, 2, 1}, {3, 2, 2}, {4, 2, 2}} {
		t.Run(fmt.Sprintf("%dx%d", shape[0], shape[1]), func(t *testing.T) {
			tr := &bucketTrial{trial: begin(t, shape[0], shape[1], "--trusted", strconv.Itoa(shape[2])), contents: map[string][]body{},
				transport: &http.Transport{MaxIdleConnsPerHost: 8, DisableCompression: true}}
			mirror := tr.startOrigin()
			for bucket, settings := range map[string]map[string]any{
				judge.AppBucket:    {"hosts": []string{hostOf(judge.AppBucket)}, "fallback": "index.html"},
				judge.StreamBucket: {"expire_after_ms": judge.ExpireAfter.Milliseconds()},
				judge.MirrorBucket: {"origin": mirror.url},
			} {
				harness.Must(t, tr.administer(tr.Boxes[0], http.MethodPatch, "/v1/buckets/"+bucket, settings).Has(http.StatusOK))
			}
			app := tr.firstDeploy()
			harness.AwaitVisible(t, tr.Boxes, tr.Boxes[0].Publish("marks/settled", nil), time.Now())
			tr.load()
			app.load()
			tr.privateLoad()
			tr.streamLoad()
			mirror.load()
			time.Sleep(judge.VisibleIn) // some promises hold only with no faults
			tr.catchUpUnderLoad()
			for range *storms {
				tr.storm(100 * time.Second)
				tr.awaitKept()
			}
			time.Sleep(judge.ExpiredIn + judge.VisibleIn)
			tr.stopLoad()
			app.readBack()
			tr.awaitKept()
			harness.Within(t, judge.VisibleIn, "one catalogue", func() error {
				_, err := tr.readBack()
				return err
			})
			tr.awaitExpiredGone()
		})
	}
}

func (tr *bucketTrial) administer(b *harness.Box, method, path string, request any) harness.Answer {
	text, _ := json.Marshal(request)
	r, _ := http.NewRequest(method, tr.trustedNear(b).AdminURL+path, strings.NewReader(string(text)))
	r.Header.Set("Authorization", "Bearer "+tr.Token)
	r.Close = true
	return send(&http.Client{Timeout: writePatience}, r)
}

// catchUpUnderLoad has visitors crowd round a box at the moment when it is behind, and about to catch up, which a storm seldom hits.
// First some boxes are paused behind a cut, so that requests wait in their sockets and news doesn't. Then one loses its disk.
func (tr *bucketTrial) catchUpUnderLoad() {
	const (
		pauses    = 3
		pauseTime = 7 * time.Second
		crowdTime = 3 * time.Second
	)
	defer tr.crowded.Store(nil)
	for _, b := range shuffled(tr.random, tr.Boxes)[:pauses] {
		tr.pause(b)
		tr.cut(b.Site)
		tr.crowded.Store(b)
		time.Sleep(pauseTime)
		tr.heal()
		tr.revive(b)
		time.Sleep(crowdTime)
	}
	b := tr.crowded.Load()
	tr.kill(b)
	tr.wipe(b)
	tr.revive(b)
	time.Sleep(crowdTime)
	tr.crowded.Store(nil)
	b.AwaitReady()
	tr.awaitFloor(judge.RepairedIn, "the floor after a wipe")
	tr.awaitKept()
}

func (tr *bucketTrial) anywhere(c *client) *harness.Box {
	if b := tr.crowded.Load(); b != nil && c.random.IntN(2) == 0 {
		return b
	}
	return tr.somewhere(c.random)
}

func (tr *bucketTrial) awaitKept() {
	tr.t.Helper()
	harness.Within(tr.t, judge.RepairedIn, "the floor of the buckets' versions", func() error {
		tr.mu.Lock()
		kept := slices.Clone(tr.kept)
		tr.mu.Unlock()
		holders := tr.audit.holders()
		for _, id := range kept {
			if !judge.Whole(holders[id]) {
				return fmt.Errorf("write %d is only on %v", id, holders[id])
			}
		}
		return nil
	})
}

// streamLoad publishes segments, and reads the latest, those about to expire, and those that should have.
func (tr *bucketTrial) streamLoad() {
	const segmentPause = 500 * time.Millisecond
	workers := tr.newWorkers()
	encoder := tr.newClient(judge.Nothing)
	var segments []judge.Write
	workers.every(segmentPause, func() {
		name := fmt.Sprintf("%s/final/%d.ts", judge.StreamBucket, tr.now())
		if w := tr.put(tr.somewhere(encoder.random), name, 1000+encoder.random.IntN(100_000)); w.Acknowledged() {
			tr.mu.Lock()
			defer tr.mu.Unlock()
			segments = append(segments, w)
		}
	})
	for range 4 {
		c := tr.newVisitor(judge.Nothing)
		workers.every(readPause, func() {
			since := tr.now() - pick(c.random, []time.Duration{time.Second, judge.ExpireAfter - time.Second, judge.ExpiredIn + 5*time.Second})
			tr.mu.Lock()
			published := segments
			tr.mu.Unlock()
			if i := slices.IndexFunc(published, func(w judge.Write) bool { return w.From > since }); i >= 0 {
				v := visit{ask: ask{name: published[i].Name, pinned: pick(c.random, []uint64{0, 0, published[i].Version})}}
				tr.visit(c, tr.anywhere(c), c.vary(v, ""))
			}
		})
	}
}

func (tr *bucketTrial) awaitExpiredGone() {
	tr.t.Helper()
	due := tr.now() - judge.ExpiredIn
	harness.Within(tr.t, judge.RepairedIn, "expired segments leave the disks", func() error {
		for id, boxes := range tr.audit.holders() {
			if id != 0 && tr.record.Writes[id-1].Expires && tr.record.Writes[id-1].Acknowledged() && tr.record.Writes[id-1].To < due {
				return fmt.Errorf("%v is still on %v", &tr.record.Writes[id-1], boxes)
			}
		}
		return nil
	})
}

// An oldServer is the origin. It has the keys that have been entered, and breaks off its first answer for some.
type oldServer struct {
	*bucketTrial
	url   string
	files map[string]body
	asked map[string]bool
}

func (tr *bucketTrial) startOrigin() *oldServer {
	// On packet links the boxes have another loopback, so it listens where they see the test's requests come from.
	conn, err := net.Dial("tcp", strings.TrimPrefix(tr.Boxes[0].URL, "http://"))
	harness.Must(tr.t, err)
	defer conn.Close()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: conn.LocalAddr().(*net.TCPAddr).IP})
	harness.Must(tr.t, err)
	s := &oldServer{bucketTrial: tr, url: "http://" + listener.Addr().String(), files: map[string]body{}, asked: map[string]bool{}}
	server := &http.Server{Handler: s}
	go server.Serve(listener)
	tr.t.Cleanup(func() {
		tr.stopLoad()
		server.Close()
	})
	return s
}

func (s *oldServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name := judge.MirrorBucket + r.URL.Path
	s.mu.Lock()
	file, exists := s.files[name]
	breaks := file.id%7 == 0 && !s.asked[name]
	s.asked[name] = true
	if exists {
		s.record.Fetches = append(s.record.Fetches, judge.Fetch{Write: file.id, At: s.now(), Broken: breaks})
	}
	s.mu.Unlock()
	if !exists {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Cache-Control", "max-age=3600") // or a second fetch would be right after 10 s
	w.Header().Set("Content-Length", strconv.Itoa(len(file.bytes)))
	if breaks {
		file.bytes = file.bytes[:len(file.bytes)/2]
	}
	w.Write(file.bytes)
}

// load reads new keys, several clients at a time, and now and then races a publisher against the fetch.
func (s *oldServer) load() {
	const keyPause = 400 * time.Millisecond
	workers := s.newWorkers()
	author := s.newClient(judge.Nothing)
	var names []string
	add := func(c *client) string {
		name := fmt.Sprintf("%s/%d.txt", judge.MirrorBucket, s.now())
		file := s.enter(name, "", 2000+c.random.IntN(80_000))
		s.mu.Lock()
		defer s.mu.Unlock()
		s.files[name] = file
		names = append(names, name)
		return name
	}
	add(author)
	workers.every(keyPause, func() {
		name := add(author)
		if author.random.IntN(6) == 0 {
			s.put(s.somewhere(author.random), name, 2000)
		}
	})
	for range 6 {
		c := s.newVisitor(judge.Nothing)
		workers.every(readPause, func() {
			s.mu.Lock()
			name := pick(c.random, []string{names[len(names)-1], names[len(names)-1], pick(c.random, names)})
			s.mu.Unlock()
			b := s.anywhere(c)
			if c.random.IntN(30) == 0 {
				name = judge.MirrorBucket + "/missing"
			} else if b == s.crowded.Load() {
				name = add(c)
			}
			s.visit(c, b, c.vary(visit{ask: ask{name: name}}, "", "", "s3"))
		})
	}
}
