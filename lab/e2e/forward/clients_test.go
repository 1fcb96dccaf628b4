package forward

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/cookiejar"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/lab/harness"
)

const (
	// A client asks again after up to maxPause, whether or not it has been answered, since a box that is behind may hold a read.
	maxPause     = 300 * time.Millisecond
	readPatience = 2 * time.Second
)

// A target is a request that clients repeat. With no host, it is for a box's own URL.
type target struct {
	method, host, path string
	wantsPage          bool
}

// A memory is how a client keeps from going backwards.
type memory string

const (
	nothing memory = "no memory"
	cookies memory = "cookies"
	tags    memory = "If-None-Match"
	numbers memory = "Tidewater-Min-Version"
)

// A sighting is an answer other than "not now" and "not modified".
type sighting struct {
	target
	harness.Answer
	box        string
	sent, came time.Time
	asked      http.Header
	// isRemembered is false if the answer had nothing that its client keeps.
	isRemembered bool
}

func (s *sighting) isStale() bool { return s.Header.Get("Tidewater-Stale") != "" }

// isDenial covers the statuses that a rule may give in place of 404.
func (s *sighting) isDenial() bool {
	switch s.Status {
	case http.StatusForbidden, http.StatusNotFound, http.StatusGone, http.StatusUnavailableForLegalReasons:
		return true
	}
	return false
}

// follows reports whether the client knew of an earlier answer when it asked for this one.
func (s *sighting) follows(earlier *sighting) bool {
	return earlier.isRemembered && earlier.came.Before(s.sent)
}

func (s *sighting) String() string {
	return fmt.Sprintf("\n  %s to %s, %+v at %s: %d %.120q\n    asked with %v\n    answered with %v", clock(s.sent), clock(s.came), s.target, s.box, s.Status, s.Body, s.asked, s.Header)
}

// A client has many requests in flight. Unless it keeps cookies, they are all for one target.
type client struct {
	memory memory
	http   http.Client

	mu       sync.Mutex
	seen     []*sighting
	kept     *sighting // the one whose tag and version it sends
	refusals atomic.Int64
}

func (c *client) ask(ctx context.Context, box *harness.Box, at target) {
	request, err := http.NewRequestWithContext(ctx, at.method, box.URL+at.path, nil)
	if err != nil {
		panic(err)
	}
	request.Host = at.host
	if at.wantsPage {
		request.Header.Set("Accept", "text/html")
	}
	s := &sighting{target: at, box: box.Name, sent: time.Now()}
	basis := c.remind(request.Header)
	response, err := c.http.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	s.asked = response.Request.Header
	s.Status = response.StatusCode
	s.Header = response.Header
	s.Body, err = io.ReadAll(response.Body)
	if err == nil && s.Status != http.StatusNotModified {
		c.note(s, basis)
	}
}

// remind adds what the client has kept to a request, and gives that.
func (c *client) remind(header http.Header) *sighting {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.kept == nil:
	case c.memory == tags:
		header.Set("If-None-Match", c.kept.Header.Get("ETag"))
	default:
		if c.kept.Version() != 0 {
			header.Set("Tidewater-Min-Version", strconv.FormatUint(c.kept.Version(), 10))
		}
		if c.kept.host != "" {
			header.Set("Tidewater-Seen", c.kept.Header.Get("ETag"))
		}
	}
	return c.kept
}

// note keeps an answer's tag only if it was asked with the present one, since tags are opaque and so in no order.
func (c *client) note(s, basis *sighting) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.Status >= http.StatusInternalServerError {
		c.refusals.Add(1)
		return
	}
	s.came = time.Now()
	s.isRemembered = c.memory == cookies
	if (c.memory == tags || c.memory == numbers) && basis == c.kept && s.Header.Get("ETag") != "" {
		s.isRemembered = true
		c.kept = s
	}
	c.seen = append(c.seen, s)
}

// A crowd is the readers of one bucket.
type crowd struct {
	clients   []*client
	boxes     []*harness.Box
	transport *http.Transport
	ctx       context.Context
	cancel    context.CancelFunc
	reading   sync.WaitGroup
}

// startCrowd gives each target a client of each kind, since a box that is behind refuses one that has seen much. One more reads all of the site.
func startCrowd(ctx context.Context, boxes []*harness.Box, targets []target, random *rand.Rand) *crowd {
	c := &crowd{boxes: boxes, transport: &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 100}}
	c.ctx, c.cancel = context.WithCancel(ctx)
	browser := c.newClient(cookies)
	for _, at := range targets {
		for _, m := range []memory{cookies, tags, numbers} {
			c.roam(c.newClient(m), at, random.Uint64())
		}
		if at.host != "" {
			c.roam(browser, at, random.Uint64())
		}
	}
	return c
}

func (c *crowd) newClient(m memory) *client {
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	reader := &client{memory: m, http: http.Client{Transport: c.transport, Timeout: readPatience, CheckRedirect: stay}}
	if m == cookies {
		reader.http.Jar, _ = cookiejar.New(nil) // it has no way to fail
	}
	c.clients = append(c.clients, reader)
	return reader
}

func (c *crowd) roam(reader *client, at target, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	c.reading.Go(func() {
		for c.ctx.Err() == nil {
			box := pick(random, c.boxes...)
			c.reading.Go(func() { reader.ask(c.ctx, box, at) })
			nap(c.ctx, between(random, 0, maxPause))
		}
	})
}

// askEveryBox has a newcomer race the news of a write.
func (c *crowd) askEveryBox(targets []target) {
	newcomer := c.newClient(nothing)
	for _, at := range targets {
		for _, box := range c.boxes {
			c.reading.Go(func() { newcomer.ask(c.ctx, box, at) })
		}
	}
}

func (c *crowd) stop() {
	c.cancel()
	c.reading.Wait()
	c.transport.CloseIdleConnections()
}

// A tally counts answers by their kind.
type tally struct{ files, redirects, denials, stale, refusals int }

func (t *tally) add(c *crowd) {
	for _, reader := range c.clients {
		t.refusals += int(reader.refusals.Load())
		for _, s := range reader.seen {
			switch {
			case s.isStale():
				t.stale++
			case s.isDenial():
				t.denials++
			case s.Status == http.StatusOK:
				t.files++
			case s.Header.Get("Location") != "":
				t.redirects++
			}
		}
	}
}
