package main

import (
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/cookiejar"
	neturl "net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	writers           = 8
	namesPerWriter    = 4
	deleteOneIn       = 3
	readersOfEachKind = 4
	releaseBucket     = "app/"
	releaseFiles      = 6
	deployPause       = 3 * time.Second
	readPause         = 10 * time.Millisecond
	// The three ways in which a reader may ask never to go backwards.
	byCookie = "cookie"
	byHeader = "header"
	byETag   = "etag"
	// opDeploy is one file of a release. The other ops are HTTP's methods.
	opDeploy = "DEPLOY"
)

// An event is a request and its answer. Status is 0 if no whole answer came. Sum is of the bytes sent or got.
type event struct {
	Op, Name, Sum, Client, URL string
	StartMs, EndMs, Version    int64
	Status                     int
	Stale                      bool
}

func (e event) acknowledged() bool { return e.Op != http.MethodGet && e.Status/100 == 2 }

type churner struct {
	client  *http.Client
	urls    []string
	end     time.Time
	mu      sync.Mutex
	history *json.Encoder
}

// churn replaces, deletes and deploys a few names while readers roam, and writes every request to the history.
func churn(client *http.Client, span time.Duration, history io.Writer, urls []string) {
	c := &churner{client: client, urls: urls, end: time.Now().Add(span), history: json.NewEncoder(history)}
	var clients sync.WaitGroup
	for writer := range writers {
		clients.Go(func() { c.write(writer) })
	}
	clients.Go(c.deploy)
	for i := range readersOfEachKind {
		for _, kind := range []string{byCookie, byHeader, byETag} {
			clients.Go(func() { c.roam(kind, fmt.Sprint(kind, i)) })
		}
	}
	clients.Wait()
}

func (c *churner) record(e event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.history.Encode(e); err != nil {
		panic(err) // a history with a gap proves nothing
	}
	if e.acknowledged() && e.Sum != "" {
		fmt.Printf("%d %s?version=%d %d %s\n", e.EndMs, e.Name, e.Version, e.Version, e.Sum)
	}
}

func randomBody() (body, sum string) {
	raw := make([]byte, sha256.Size+rand.N(smallBytes))
	cryptorand.Read(raw)
	return string(raw), fmt.Sprintf("%x", sha256.Sum256(raw))
}

func (c *churner) write(writer int) {
	send := func(method, name string) {
		var body, sum string
		if method == http.MethodPut {
			body, sum = randomBody()
		}
		e, _ := ask(c.client, method, anyOf(c.urls), name, body, http.Header{"Authorization": {"Bearer " + os.Getenv("TIDEWATER_TOKEN")}})
		e.Sum = sum
		c.record(e)
		if !e.acknowledged() {
			time.Sleep(refusedPause)
		}
	}
	for time.Now().Before(c.end) {
		name := fmt.Sprint("churn/", writer*namesPerWriter+rand.N(namesPerWriter))
		if rand.N(deleteOneIn) > 0 {
			send(http.MethodPut, name)
			continue
		}
		send(http.MethodDelete, name)
		// This name is never written again, so no later version can hide a deletion that was lost.
		once := "once/" + cryptorand.Text()
		send(http.MethodPut, once)
		send(http.MethodDelete, once)
	}
}

func (c *churner) deploy() {
	dir, err := os.MkdirTemp("", "release")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	for ; time.Now().Before(c.end); time.Sleep(deployPause) {
		var sums [releaseFiles]string
		for i := range sums {
			var body string
			body, sums[i] = randomBody()
			if err := os.WriteFile(filepath.Join(dir, strconv.Itoa(i)), []byte(body), 0o644); err != nil {
				panic(err)
			}
		}
		e := event{Op: opDeploy, URL: anyOf(c.urls), StartMs: time.Now().UnixMilli()}
		var result struct{ Release int64 }
		printed, err := exec.Command("tidewater", "deploy", dir, strings.TrimSuffix(releaseBucket, "/"), "--json", "--url", e.URL).Output()
		if err == nil && json.Unmarshal(printed, &result) == nil {
			e.Status = http.StatusCreated
			e.Version = result.Release
		}
		e.EndMs = time.Now().UnixMilli()
		for i, sum := range sums {
			e.Name = fmt.Sprint(releaseBucket, i)
			e.Sum = sum
			c.record(e)
		}
	}
}

// roam sends one request at a time, each to a box chosen at random.
func (c *churner) roam(kind, client string) {
	newest := map[string]int64{}
	etags := map[string]string{}
	jar, _ := cookiejar.New(nil) // never fails
	allBoxes := &neturl.URL{Scheme: "http", Host: "boxes", Path: "/"}
	for ; time.Now().Before(c.end); time.Sleep(readPause) {
		name := fmt.Sprint("churn/", rand.N(writers*namesPerWriter))
		header := http.Header{}
		if rand.N(2) == 0 {
			name = fmt.Sprint(releaseBucket, rand.N(releaseFiles))
		}
		switch {
		case kind == byCookie:
			for _, cookie := range jar.Cookies(allBoxes) {
				(&http.Request{Header: header}).AddCookie(cookie)
			}
		case kind == byHeader && newest[name] > 0:
			header.Set("Tidewater-Min-Version", strconv.FormatInt(newest[name], 10))
		case kind == byETag && etags[name] != "":
			header.Set("If-None-Match", etags[name])
		}
		e, answer := ask(c.client, http.MethodGet, anyOf(c.urls), name, "", header)
		e.Client = client
		c.record(e)
		jar.SetCookies(allBoxes, (&http.Response{Header: answer}).Cookies())
		if e.Status == http.StatusOK || e.Status == http.StatusNotFound {
			newest[name] = max(newest[name], e.Version)
			etags[name] = answer.Get("ETag")
		}
	}
}

func ask(client *http.Client, method, url, name, body string, header http.Header) (e event, answered http.Header) {
	e = event{Op: method, Name: name, URL: url, StartMs: time.Now().UnixMilli()}
	defer func() { e.EndMs = time.Now().UnixMilli() }()
	request, err := http.NewRequest(method, url+"/"+name, strings.NewReader(body))
	if err != nil {
		return e, nil
	}
	request.Header = header
	answer, err := client.Do(request)
	if err != nil {
		return e, nil
	}
	defer answer.Body.Close()
	got, err := io.ReadAll(answer.Body)
	if err != nil {
		return e, nil
	}
	e.Status = answer.StatusCode
	e.Stale = answer.Header.Get("Tidewater-Stale") != ""
	e.Version, _ = strconv.ParseInt(answer.Header.Get("Tidewater-Version"), 10, 64) // 0 if there is none
	if e.Status == http.StatusOK {
		e.Sum = fmt.Sprintf("%x", sha256.Sum256(got))
	}
	return e, answer.Header
}
