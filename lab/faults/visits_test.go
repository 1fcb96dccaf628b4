//go:build faults

package faults

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	brotli "github.com/molecule-man/go-brrr"

	"harborline.example/tidewater/lab/bench/courier"
	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// A bucketTrial adds the clients of buckets' features to a trial. The trial's lock guards it too.
type bucketTrial struct {
	*trial
	// contents is trial.bodies for these buckets, which the usual readers leave alone.
	contents map[string][]body
	// kept is the writes that must have a floor from now on.
	kept []int
	// crowded, if set, is the box that gets half of the visits.
	crowded atomic.Pointer[harness.Box]
	// transport, unlike the trial's, hands over what came without decoding it.
	transport *http.Transport
}

// enter makes some text that compresses, and records it as a write that has yet to be acknowledged.
func (tr *bucketTrial) enter(name, box string, size int) body {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.record.Writes = append(tr.record.Writes, judge.Write{Kind: judge.Put, Name: name, Box: box, Span: judge.Span{From: tr.now(), To: judge.Forever}})
	b := body{id: len(tr.record.Writes)}
	b.bytes = hex.AppendEncode(nil, harness.Noise(fmt.Sprint(b.id), max(size/2, leastBytes)))
	tr.audit.written.Store(sha256.Sum256(b.bytes), b.id)
	tr.contents[name] = append(tr.contents[name], b)
	return b
}

// put makes one attempt to publish.
func (tr *bucketTrial) put(b *harness.Box, name string, size int) judge.Write {
	b = tr.trustedNear(b)
	content := tr.enter(name, b.Name, size)
	w := judge.Write{Kind: judge.Put, Name: name, Box: b.Name, Span: judge.Span{From: tr.now()}}
	answer := tr.attemptHTTP("")(b, &w, content.bytes)
	w.To = tr.now()
	w.Status = answer.Status
	w.Note = noteOf(answer)
	w.Flaw = cmp.Or(w.Flaw, unexpected(w))
	w.Expires = strings.HasPrefix(name, judge.StreamBucket)
	if w.Acknowledged() {
		w.Version = answer.Version()
		tr.audit.look()
	}
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.record.Writes[content.id-1] = w
	if w.Acknowledged() && !w.Expires {
		tr.kept = append(tr.kept, content.id)
	}
	return w
}

// A visit is a read, by one of the doors that judge.Visit lists, or "call".
type visit struct {
	ask
	door, accepts, link string
	pass                int
}

func (tr *bucketTrial) newVisitor(memory judge.Memory) *client {
	c := tr.newClient(memory)
	c.http.Transport = tr.transport
	return c
}

// vary chooses the rest of a visit at random.
func (c *client) vary(v visit, doors ...string) visit {
	v.door = pick(c.random, doors)
	v.accepts = pick(c.random, []string{"", "gzip", "br", "gzip, br"})
	if n := c.random.IntN(8); n == 0 && v.door != "call" {
		v.head = true
	} else if n == 1 && v.door != "call" {
		v.offset = c.random.IntN(500)
		v.length = leastBytes + c.random.IntN(150_000)
	}
	return v
}

func (v visit) request(b *harness.Box) *http.Request {
	bucket, key, _ := strings.Cut(v.name, "/")
	url := b.URL + "/" + v.name
	query := v.link
	switch v.door {
	case "host":
		url = b.URL + "/" + strings.TrimSuffix(key, "index.html")
	case "route":
		url = b.URL + "/trains/42"
	case "s3":
		url = b.S3URL + "/" + v.name
	case "path":
		url = b.URL + "/-/signed/" + cmp.Or(v.link, "none") + "/" + v.name
		query = ""
	case "call":
		url = b.URL + "/" + courier.Route(v.name)
	}
	if v.pinned != 0 {
		query += fmt.Sprint("&version=", v.pinned)
	}
	request, _ := http.NewRequest(http.MethodGet, url+"?"+query, nil)
	if v.head {
		request.Method = http.MethodHead
	}
	if v.door == "host" || v.door == "route" {
		request.Host = hostOf(bucket)
	}
	if v.door == "route" {
		request.Header.Set("Accept", "text/html")
	}
	if v.accepts != "" {
		request.Header.Set("Accept-Encoding", v.accepts)
	}
	if v.length > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", v.offset, v.offset+v.length-1))
	}
	return request
}

func hostOf(bucket string) string { return bucket + ".harborline.test" }

// visit is client.read for these buckets.
func (tr *bucketTrial) visit(c *client, b *harness.Box, v visit) judge.Visit {
	request := v.request(b)
	r := judge.Visit{Door: v.door, Pass: v.pass, Accepts: v.accepts, Read: judge.Read{
		Client: c.id, Memory: c.memory, Name: v.name, Box: b.Name, Method: request.Method, Pinned: v.pinned, Range: request.Header.Get("Range")}}
	r.S3 = v.door == "s3"
	if seen := c.seen[v.name]; seen != 0 && v.pinned == 0 && c.memory == judge.ETag {
		r.Least = seen
		request.Header.Set("If-None-Match", c.tags[v.name])
	}
	r.From = tr.now()
	answer := send(c.http, request)
	r.To = tr.now()
	h := answer.Header
	r.Status = answer.Status
	r.Version = answer.Version()
	r.Stale = h.Get("Tidewater-Stale") == "1"
	r.Broken = answer.Status != 0 && answer.Err != nil
	r.Note = noteOf(answer)
	r.Encoding = h.Get("Content-Encoding")
	r.ETag = h.Get("ETag")
	r.Vary = strings.Join(h["Vary"], ", ")
	r.CacheControl = h.Get("Cache-Control")
	tr.mu.Lock()
	contents := tr.contents[v.name]
	tr.mu.Unlock()
	switch {
	case r.Status == 0:
	case v.door == "call":
		r.Method = judge.Call
		r.Door = ""
		r.Version, _ = strconv.ParseUint(h.Get(courier.VersionHeader), 10, 64)
		if answer.Has(http.StatusOK) == nil {
			r.Content = judge.Foreign
			if i := slices.IndexFunc(contents, func(b body) bool { return bytes.Equal(b.bytes, answer.Body) }); i >= 0 {
				r.Content = contents[i].id
			}
		}
	case r.Status/100 == 2 && r.Encoding != "" && !v.head:
		r.Content, r.Flaw = identifyEncoded(contents, answer)
	case r.Status/100 == 2:
		r.Content, r.Flaw = identifyAmong(contents, v.ask, answer)
	case r.Status == http.StatusNotModified && (r.Version != r.Least || r.ETag != c.tags[v.name]):
		r.Flaw = "a 304 for other than what the client holds"
	case r.Status >= 400 && !v.head && v.door == "s3":
		r.Flaw = flawOfS3(answer)
		r.Note = string(answer.Body)
	case r.Status >= 400 && !v.head:
		r.Flaw = flawOf(answer)
	}
	if v.pinned == 0 && r.ETag != "" && r.Status/100 == 2 {
		if r.Version < r.Least {
			r.Flaw = "older than the client's ETag"
		}
		c.seen[v.name] = r.Version
		c.tags[v.name] = r.ETag
	}
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.record.Visits = append(tr.record.Visits, r)
	return r
}

// identifyEncoded finds whose bytes a compressed answer decodes to, or begins to if it was broken off.
func identifyEncoded(contents []body, answer harness.Answer) (write int, flaw string) {
	var decoder io.Reader = brotli.NewReader(bytes.NewReader(answer.Body))
	var plain []byte
	var err error
	if answer.Header.Get("Content-Encoding") == "gzip" {
		decoder, err = gzip.NewReader(bytes.NewReader(answer.Body))
	}
	if err == nil {
		plain, err = io.ReadAll(decoder)
	}
	if answer.Status != http.StatusOK || answer.Header.Get("Content-Length") == "" || err != nil && answer.Err == nil {
		return 0, fmt.Sprintf("a compressed %d with %v: %v", answer.Status, answer.Header, err)
	} else if answer.Err != nil && len(plain) < leastBytes {
		return 0, ""
	}
	for _, b := range contents {
		if bytes.HasPrefix(b.bytes, plain) && (answer.Err != nil || len(plain) == len(b.bytes)) {
			return b.id, ""
		}
	}
	return judge.Foreign, ""
}
