package faults

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"harborline.example/tidewater/lab/bench/courier"
	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

const (
	readPatience  = 10 * time.Second
	writePatience = 40 * time.Second
	// leastBytes, of an object or a range, are enough to tell whose they are.
	leastBytes = 16
)

type body struct {
	id    int
	bytes []byte
}

// A client sends one request at a time, unless it has tabs, and has one kind of memory.
type client struct {
	tr     *trial
	id     int
	memory judge.Memory
	s3     bool // it reads at the S3 port
	signs  bool // those reads that have no range, with a publisher's key
	random *rand.Rand
	http   *http.Client
	seen   map[string]uint64
	tags   map[string]string
}

func (tr *trial) newClient(memory judge.Memory) *client {
	id := int(tr.clients.Add(1))
	c := &client{tr: tr, id: id, memory: memory, random: rand.New(rand.NewPCG(tr.seed, uint64(id))),
		http: &http.Client{Timeout: readPatience, Transport: tr.transport}, seen: map[string]uint64{}, tags: map[string]string{}}
	if memory == judge.Cookies {
		jar, _ := cookiejar.New(nil)
		c.http.Jar = oneHostJar{jar}
	}
	return c
}

// tab is the same client, with the same cookies, for a request that is in flight beside others.
// The judge takes a client's reads of one name to follow each other, so no two tabs may read one name at once.
func (c *client) tab() *client {
	return &client{tr: c.tr, id: c.id, memory: c.memory, http: c.http, seen: map[string]uint64{}, tags: map[string]string{}}
}

// A oneHostJar makes one host name stand for all boxes, as the promise about cookies assumes.
// On loopback that is so anyway, but on packet links each box has an address of its own.
type oneHostJar struct{ jar *cookiejar.Jar }

func (j oneHostJar) Cookies(u *url.URL) []*http.Cookie { return j.jar.Cookies(atOneHost(*u)) }

func (j oneHostJar) SetCookies(u *url.URL, cookies []*http.Cookie) {
	j.jar.SetCookies(atOneHost(*u), cookies)
}

func atOneHost(u url.URL) *url.URL {
	u.Host = "127.0.0.1"
	return &u
}

// An ask is a read. A length of zero is the whole object.
type ask struct {
	name           string
	head           bool
	pinned         uint64
	offset, length int
}

func (c *client) get(b *harness.Box, name string) judge.Read { return c.read(b, ask{name: name}) }

func (c *client) read(b *harness.Box, a ask) judge.Read {
	r := judge.Read{Client: c.id, Memory: c.memory, Name: a.name, Box: b.Name, Method: http.MethodGet, Pinned: a.pinned}
	url := b.URL + "/" + a.name
	check := flawOf
	if c.s3 {
		url = b.S3URL + "/" + a.name
		check = flawOfS3
		r.S3 = true
	}
	if a.head {
		r.Method = http.MethodHead
	}
	if a.pinned != 0 {
		url += fmt.Sprint("?version=", a.pinned)
	}
	request, _ := http.NewRequest(r.Method, url, nil)
	if a.length > 0 {
		r.Range = fmt.Sprintf("bytes=%d-%d", a.offset, a.offset+a.length-1)
		request.Header.Set("Range", r.Range)
	}
	if seen := c.seen[a.name]; seen != 0 && a.pinned == 0 && c.memory == judge.Header {
		r.Least = seen
		request.Header.Set("Tidewater-Min-Version", strconv.FormatUint(seen, 10))
	} else if seen != 0 && a.pinned == 0 && c.memory == judge.ETag {
		r.Least = seen
		request.Header.Set("If-None-Match", c.tags[a.name])
	}
	if c.signs && a.length == 0 && a.pinned == 0 {
		r.Confirmed = true
		if err := c.tr.signS3(request, nil); err != nil {
			c.tr.t.Error(err)
		}
	}
	r.From = c.tr.now()
	answer := send(c.http, request)
	r.To = c.tr.now()
	r.Status = answer.Status
	r.Version = answer.Version()
	r.Stale = answer.Header.Get("Tidewater-Stale") == "1"
	r.Broken = answer.Status != 0 && answer.Err != nil
	r.Note = noteOf(answer)
	switch {
	case r.Status == 0:
	case r.Status/100 == 2:
		r.Content, r.Flaw = c.tr.identify(a, answer)
	case r.Status == http.StatusNotModified && r.Least == 0:
		r.Flaw = "a 304 that was not asked for"
	case r.Status == http.StatusNotModified && r.Version > r.Least:
		r.Flaw = "a 304 from a box that has a newer version"
	case r.Status >= 400 && !a.head:
		r.Flaw = check(answer)
	}
	if a.pinned == 0 && r.Version > c.seen[a.name] && (answer.Header.Get("ETag") != "" || c.memory != judge.ETag) {
		c.seen[a.name] = r.Version
		c.tags[a.name] = answer.Header.Get("ETag")
	}
	c.tr.mu.Lock()
	defer c.tr.mu.Unlock()
	c.tr.record.Reads = append(c.tr.record.Reads, r)
	return r
}

func send(client *http.Client, request *http.Request) (a harness.Answer) {
	response, err := client.Do(request)
	if err != nil {
		return harness.Answer{Err: err}
	}
	defer response.Body.Close()
	a.Status = response.StatusCode
	a.Header = response.Header
	a.Body, a.Err = io.ReadAll(response.Body)
	return a
}

func noteOf(a harness.Answer) string {
	var problem struct{ Detail string }
	if a.Err != nil {
		return a.Err.Error()
	} else if a.Status >= 400 {
		json.Unmarshal(a.Body, &problem)
	}
	return problem.Detail
}

// flawOfS3 is flawOf for the S3 port.
func flawOfS3(a harness.Answer) string {
	var fault struct{ Code, Message string }
	if a.Err == nil && (xml.Unmarshal(a.Body, &fault) != nil || fault.Code == "") {
		return fmt.Sprintf("not an S3 error: %.200s", a.Body)
	}
	return ""
}

// flawOf checks a refusal's form.
func flawOf(a harness.Answer) string {
	if err := a.Refuses(a.Status); err != nil && a.Err == nil {
		return err.Error()
	}
	return ""
}

// identify finds whose bytes a 200 or 206 has, whole or broken off, and checks its headers against them.
func (tr *trial) identify(a ask, answer harness.Answer) (write int, flaw string) {
	tr.mu.Lock()
	bodies := tr.bodies[a.name]
	tr.mu.Unlock()
	return identifyAmong(bodies, a, answer)
}

func identifyAmong(bodies []body, a ask, answer harness.Answer) (write int, flaw string) {
	length, err := strconv.Atoi(answer.Header.Get("Content-Length"))
	if err != nil || answer.Header.Get("ETag") == "" || answer.Version() == 0 ||
		!slices.Contains([]string{"box", "site", "remote"}, answer.Header.Get("Tidewater-Source")) {
		return 0, fmt.Sprint("a header is missing: ", answer.Header)
	} else if (answer.Status == http.StatusPartialContent) != (a.length > 0) {
		return 0, "the wrong status for its range"
	} else if len(answer.Body) < leastBytes {
		return 0, ""
	}
	for _, b := range slices.Backward(bodies) {
		if a.offset >= len(b.bytes) || !bytes.HasPrefix(b.bytes[a.offset:], answer.Body) {
			continue
		}
		want := len(b.bytes)
		span := ""
		if a.length > 0 {
			want = min(a.length, len(b.bytes)-a.offset)
			span = fmt.Sprintf("bytes %d-%d/%d", a.offset, a.offset+want-1, len(b.bytes))
		}
		if length != want || answer.Header.Get("Content-Range") != span {
			flaw = fmt.Sprintf("not the %d bytes %q, but %v", want, span, answer.Header)
		}
		return b.id, flaw
	}
	return judge.Foreign, ""
}

// A saved is a write as it ended.
type saved struct {
	judge.Write
	id, size int
	tag      string
	// span is a part's, within its version.
	span ask
}

// A writeFunc makes one attempt at a write. It sets the Unsent and the Flaw of w.
type writeFunc func(b *harness.Box, w *judge.Write, content []byte) harness.Answer

// write goes by HTTP, to the box or else to its trusted site-mate. tag is for If-Match.
func (tr *trial) write(b *harness.Box, w judge.Write, size int, tag string) saved {
	return tr.writeBy(tr.attemptHTTP(tag), tr.trustedNear(b), w, size)
}

func (tr *trial) trustedNear(b *harness.Box) *harness.Box {
	if !b.Ordinary {
		return b
	}
	if first := tr.Site(b.Site)[0]; !first.Ordinary {
		return first
	}
	trusted := tr.Where(func(b *harness.Box) bool { return !b.Ordinary })
	return trusted[slices.Index(tr.Boxes, b)%len(trusted)]
}

func (tr *trial) writeBy(attempt writeFunc, b *harness.Box, w judge.Write, size int) saved {
	w.Box = b.Name
	w.Span = judge.Span{From: tr.now(), To: judge.Forever}
	tr.mu.Lock()
	tr.record.Writes = append(tr.record.Writes, w)
	id := len(tr.record.Writes)
	tr.mu.Unlock()

	var content []byte
	if w.Kind == judge.Put {
		if tr.isLarge(size) {
			size += -size & (leastBytes - 1) // so that its last part can be told from any other
		}
		content = harness.Noise(fmt.Sprint(id), max(size, leastBytes))
		if strings.HasSuffix(w.Name, ".wasm") {
			content = []byte(courier.Module)
		}
		tr.audit.written.Store(sha256.Sum256(content), id)
		if tr.isLarge(len(content)) {
			tr.addParts(id, &w, content)
		}
		tr.mu.Lock()
		tr.bodies[w.Name] = append(tr.bodies[w.Name], body{id, content})
		tr.mu.Unlock()
	}
	w.From = tr.now()
	answer := attempt(b, &w, content)
	w.To = tr.now()
	w.Status = answer.Status
	w.Note = noteOf(answer)
	if w.Acknowledged() {
		w.Version = answer.Version()
		tr.audit.look() // so that copies made after the acknowledgement don't count toward it
	}
	if b.Ordinary && w.Status != 0 && w.Status != http.StatusForbidden {
		w.Flaw = "an ordinary box did not forbid it"
	} else if !b.Ordinary {
		w.Flaw = cmp.Or(w.Flaw, unexpected(w))
	}
	result := saved{Write: w, id: id, size: len(content), tag: answer.Header.Get("ETag")}
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.record.Writes[id-1] = w
	if w.Kind == judge.Put && w.Acknowledged() {
		tr.saved = append(tr.saved, result)
	}
	return result
}

// attemptHTTP uses a connection of its own, so that nothing repeats the request.
func (tr *trial) attemptHTTP(tag string) writeFunc {
	return func(b *harness.Box, w *judge.Write, content []byte) harness.Answer {
		method := http.MethodDelete
		url := b.URL + "/" + w.Name
		if w.Kind == judge.Put {
			method = http.MethodPut
		} else if w.Kind == judge.Release {
			url += fmt.Sprint("?version=", w.Target)
		}
		request, _ := http.NewRequest(method, url, bytes.NewReader(content))
		request.Close = true
		request.Header.Set("Authorization", "Bearer "+tr.Token)
		if w.IfMatch != 0 {
			request.Header.Set("If-Match", tag)
		} else if w.IfAbsent {
			request.Header.Set("If-None-Match", "*")
		}
		answer := send(&http.Client{Timeout: writePatience, Transport: tr.writeTransport}, request)
		w.Unsent = errors.Is(answer.Err, syscall.ECONNREFUSED)
		switch {
		case answer.Status == 0:
		case answer.Status/100 != 2:
			w.Flaw = flawOf(answer)
		case w.Kind == judge.Put && (answer.Status != http.StatusCreated || answer.Version() == 0 || answer.Header.Get("ETag") == ""):
			w.Flaw = fmt.Sprint("a header is missing: ", answer.Header)
		}
		return answer
	}
}

// unexpected objects to a refusal that blames a request that had nothing wrong with it.
func unexpected(w judge.Write) string {
	switch {
	case w.Status/100 != 4:
	case w.Status == http.StatusPreconditionFailed && (w.IfMatch != 0 || w.IfAbsent):
	case w.Status == http.StatusNotFound && w.Kind == judge.Release:
	default:
		return "a good request was refused: " + w.Note
	}
	return ""
}

// publish tries until it is acknowledged.
func (tr *trial) publish(b *harness.Box, name string, size int) (w saved) {
	tr.t.Helper()
	harness.Within(tr.t, time.Minute, "publishing "+name, func() error {
		w = tr.write(b, judge.Write{Kind: judge.Put, Name: name}, size, "")
		if !w.Acknowledged() {
			return fmt.Errorf("%v: %s", &w.Write, w.Note)
		}
		return nil
	})
	return w
}
