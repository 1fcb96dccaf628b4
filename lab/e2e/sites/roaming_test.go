package sites

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"harborline.example/tidewater/lab/harness"
)

const (
	riders = 100
	// patience is how long a client goes from box to box for one answer.
	patience = 30 * time.Second
	// stepTime lets every rider load the app a few times between one event and the next.
	stepTime = 3 * time.Second
)

// A line is the boxes that a roaming client may meet. Each request goes to one at random, and after a refusal to another.
type line struct {
	urls           []string
	client         *http.Client
	asked, refused atomic.Int64
}

// get gives the first answer that is not "try again".
func (l *line) get(path string, header http.Header) (a harness.Answer) {
	for began := time.Now(); time.Since(began) < patience; l.refused.Add(1) {
		l.asked.Add(1)
		url := l.urls[rand.IntN(len(l.urls))] + path
		request, _ := http.NewRequest("GET", url, nil)
		request.Host = host
		request.Header = header
		response, err := l.client.Do(request)
		a = harness.Answer{Request: url, Err: err}
		if err == nil {
			a.Status = response.StatusCode
			a.Header = response.Header
			a.Body, a.Err = io.ReadAll(response.Body)
			response.Body.Close()
			if a.Err == nil && a.Status != 503 {
				break
			}
		}
	}
	return a
}

// ServeHTTP makes a browser roam.
func (l *line) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	a := l.get(r.URL.RequestURI(), r.Header)
	if a.Err != nil {
		panic(http.ErrAbortHandler)
	}
	maps.Copy(w.Header(), a.Header)
	w.WriteHeader(a.Status)
	w.Write(a.Body)
}

// A rider does what a browser does, without its cache, and keeps what it was sent.
type rider struct {
	*line
	cookie, encoding string
	// seen is every answer for a name that changes with each release, in order.
	seen []sighting
}

type sighting struct {
	release uint64
	build   int
}

func (r *rider) fetch(path, accept string) (plain []byte, version uint64, err error) {
	a := r.get(path, http.Header{"Cookie": {r.cookie}, "Accept": {accept}, "Accept-Encoding": {r.encoding}})
	if err := a.Has(200); err != nil {
		return nil, 0, err
	}
	if cookie := cookieOf(a); cookie != "" {
		r.cookie = cookie
	}
	plain, err = decoded(a)
	return plain, a.Version(), err
}

// identify reads a name that every build has, and finds whose it is.
func (r *rider) identify(apps []app, path, accept, key string) (app, error) {
	plain, version, err := r.fetch(path, accept)
	for _, a := range apps {
		if err == nil && bytes.Equal(plain, a.folder[key]) {
			r.seen = append(r.seen, sighting{version, a.build})
			return a, nil
		}
	}
	return app{}, fmt.Errorf("%s is of no build: %.100q, %v", path, plain, err)
}

func (r *rider) visit(apps []app) error {
	page, err := r.identify(apps, fmt.Sprint("/trains/", rand.IntN(1000)), "text/html", "index.html")
	if err != nil {
		return err
	}
	for _, key := range []string{page.main, page.vendor, page.chunk} {
		if key == page.chunk {
			time.Sleep(rand.N(stepTime)) // the page stays open, maybe through a deploy
		}
		if plain, _, err := r.fetch("/"+key, "*/*"); err != nil || !bytes.Equal(plain, page.folder[key]) {
			return fmt.Errorf("build %d lacks its %s: %v", page.build, key, err)
		}
	}
	_, err = r.identify(apps, "/config.json", "*/*", "config.json")
	return err
}

func TestAnAppIsRedeployedAndRolledBackUnderRoamingClientsAndFaults(t *testing.T) {
	tab := openBrowser(t)
	n := start(t, 5, 2)
	apps := []app{buildApp(1), buildApp(2), buildApp(3), buildApp(4)}
	builds := map[uint64]int{n.deploy(apps[0].folder).Release: 1}
	n.settle()

	client := &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: riders}}
	far := &line{client: client, urls: []string{n.Box("s4-1").URL}}
	everywhere := &line{client: client}
	for _, b := range n.Boxes {
		everywhere.urls = append(everywhere.urls, b.URL)
	}
	var roaming atomic.Bool
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		map[bool]*line{false: far, true: everywhere}[roaming.Load()].ServeHTTP(w, r)
	}))
	defer front.Close()
	site := fmt.Sprint("http://", host, front.URL[len("http://127.0.0.1"):])
	tab.open(site+"/trains/42", "trains 1 1 1")
	roaming.Store(true)

	ctx, stop := context.WithCancel(t.Context())
	var riding sync.WaitGroup
	defer riding.Wait()
	defer stop()
	var crowd [riders]rider
	for i := range crowd {
		crowd[i] = rider{line: everywhere, encoding: []string{"gzip, br", "gzip", "identity"}[i%3]}
		riding.Go(func() {
			for ctx.Err() == nil {
				if err := crowd[i].visit(apps); err != nil {
					t.Errorf("rider %d: %v", i, err)
					return
				}
			}
		})
	}

	// Around each release the browser opens the old page, then asks for its lazy chunk, and then reloads until it has the new.
	current := 1
	step := func(build int, release func() outcome) {
		time.Sleep(stepTime)
		tab.open(site+"/", fmt.Sprintf("home %d %[1]d", current))
		builds[release().Release] = build
		tab.click("a", fmt.Sprintf("trains %d %[1]d %[1]d", current))
		harness.Within(t, patience, "the browser has the new release", func() error {
			old := fmt.Sprintf("trains %d %[1]d %[1]d", current)
			next := fmt.Sprintf("trains %d %[1]d %[1]d", build)
			if tab.open(site+"/trains/42", old, next) == old {
				return fmt.Errorf("it still has build %d", current)
			}
			return nil
		})
		current = build
	}
	deploy := func(build int) { step(build, func() outcome { return n.deploy(apps[build-1].folder) }) }
	rollback := func(build int) { step(build, func() outcome { return n.release("rollback", "app") }) }

	deploy(2)
	n.Box("s0-0").Kill()
	deploy(3)
	n.Cut("s4")
	rollback(2)
	n.Box("s0-0").Start()
	// One voter is cut off, and s2-1 may be another. With a third still catching up, every publish would rightly be refused.
	harness.Within(t, patience, "s0-0 votes again", func() error {
		metrics := harness.Do(http.MethodGet, n.Box("s0-0").AdminURL+"/metrics", nil).Body
		if !bytes.Contains(metrics, []byte("\ntidewater_ready 1\n")) || !bytes.Contains(metrics, []byte("\ntidewater_ledger_vote_withheld 0\n")) {
			return errors.New("it is still catching up")
		}
		return nil
	})
	n.Box("s2-1").Kill()
	deploy(4)
	n.Heal()
	rollback(2)
	n.Box("s2-1").Wipe()
	n.Box("s2-1").Start()
	rollback(4)
	time.Sleep(stepTime)
	stop()
	riding.Wait()

	sightings := map[uint64]int{}
	for i, r := range crowd {
		for j, s := range r.seen {
			sightings[s.release]++
			if builds[s.release] != s.build {
				t.Errorf("rider %d got build %d as release %d, which is build %d", i, s.build, s.release, builds[s.release])
			} else if j > 0 && s.release < r.seen[j-1].release {
				t.Errorf("rider %d went back from release %d to %d", i, r.seen[j-1].release, s.release)
			}
		}
	}
	if len(sightings) != len(builds) {
		t.Errorf("of the releases %v, riders saw only %v", builds, sightings)
	}
	t.Logf("%d requests, of which %d were tried again at another box; sightings by release: %v", everywhere.asked.Load(), everywhere.refused.Load(), sightings)
}

// A tab is a page in Chromium. Any exception in it, such as a chunk that won't load, fails the test.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func openBrowser(t *testing.T) tab {
	path := harness.Chromium(t)
	ctx, stop := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.NoSandbox,
		chromedp.WSURLReadTimeout(3*patience), chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP "+host+" 127.0.0.1"))...)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	messages := chromedp.Console(ctx)
	heard := make(chan struct{})
	go func() {
		defer close(heard)
		for m, err := range messages {
			if err != nil {
				return
			} else if m.IsException() {
				t.Errorf("the browser says: %v", m)
			}
		}
	}()
	t.Cleanup(func() {
		stop()
		<-heard
	})
	harness.Must(t, chromedp.Do(ctx, chromedp.Navigate("about:blank")))
	return tab{t, ctx}
}

func (b tab) open(url string, oneOf ...string) string {
	b.t.Helper()
	return b.do(chromedp.Navigate(url), oneOf)
}

func (b tab) click(selector string, oneOf ...string) string {
	b.t.Helper()
	return b.do(chromedp.Click(chromedp.CSS(selector)), oneOf)
}

// do acts, and waits for the page to have one of some texts.
func (b tab) do(action chromedp.Action[chromedp.Void], oneOf []string) (found string) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, 2*patience)
	defer cancel()
	harness.Must(b.t, chromedp.Do(ctx, action))
	harness.Within(b.t, patience, "the page", func() error {
		text, err := chromedp.Run(ctx, chromedp.Evaluate[string](`document.body?.textContent ?? ''`))
		for _, found = range oneOf {
			if strings.Contains(text, found) {
				return nil
			}
		}
		return fmt.Errorf("it says %q (%v), and none of %q", text, err, oneOf)
	})
	return found
}
