//go:build linux

package main

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// patience is how long any request is given.
const patience = 30 * time.Second

var (
	readers = &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Minute}
	// A write has a connection of its own, so that it is never repeated unseen.
	writers = &http.Transport{DisableCompression: true, DisableKeepAlives: true}
	// Over TLS those two speak HTTP/2, so some reads go by this one.
	oldReaders = &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Minute, TLSClientConfig: &tls.Config{NextProtos: []string{"http/1.1"}}}
)

// extras are the parts of a request that the record has no use for.
type extras struct{ etag, date, cookie, link, token string }

func (t *trial) begin(op *Op, b *box) {
	op.ID = int(t.ops.Add(1))
	op.Box = b.Name
	op.T0 = t.rec.now()
}

// send makes the request that op describes, and fills in the answer. It does not record it, and gives the answer's body.
func (t *trial) send(op *Op, b *box, x extras) []byte {
	ctx, cancel := context.WithTimeout(context.Background(), patienceFor(op.Name))
	defer cancel()
	var own net.Conn
	if op.Kind == "put" {
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
			own = got.Conn
			op.Connected = t.rec.now()
		}})
	}
	request := t.request(ctx, op, b, x)
	t.begin(op, b)
	var transport http.RoundTripper = writers
	if op.wantsBytes() {
		transport = []*http.Transport{readers, readers, readers, oldReaders}[op.ID%4]
	}
	if op.AtHost {
		transport = t.quic.transportTo(b, request.Host, transport)
	}
	defer func() { op.T1 = max(op.T1, op.T0) }()
	response, err := transport.RoundTrip(request)
	if err != nil {
		hangUp(own)
		op.Err = err.Error()
		op.T1 = t.rec.now()
		return nil
	}
	defer response.Body.Close()
	op.THead = t.rec.now()
	body := bytes.NewBuffer(make([]byte, 0, max(0, min(response.ContentLength, 2*largestPlain))+bytes.MinRead))
	_, err = body.ReadFrom(response.Body)
	op.T1 = t.rec.now()
	if err != nil {
		op.Err = err.Error()
	}
	t.examine(op, response, body.Bytes())
	return body.Bytes()
}

// hangUp closes a socket now, which the transport would do in the background.
func hangUp(conn net.Conn) {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	if conn != nil {
		conn.Close()
	}
}

func (t *trial) request(ctx context.Context, op *Op, b *box, x extras) *http.Request {
	method := cmp.Or(map[string]string{"head": "HEAD", "put": "PUT", "forge": "PUT", "misuse": "PUT", "delete": "DELETE", "release": "DELETE"}[op.Kind], "GET")
	base := b.URL
	versionIs := "version="
	if op.S3 {
		base = b.S3URL
		versionIs = "versionId="
	}
	var query []string
	if op.Exact != 0 {
		query = append(query, fmt.Sprint(versionIs, op.Exact))
	}
	if x.link != "" {
		query = append(query, x.link)
	}
	if op.Query != "" {
		query = append(query, op.Query)
	}
	var body io.Reader
	if op.Sent != 0 {
		body = bytes.NewReader(t.library.get(op.Sent).data)
	}
	if op.Chunked {
		body = io.MultiReader(body) // which hides its length
	}
	request, _ := http.NewRequestWithContext(ctx, method, base+urlOf(op).Path, body)
	request.URL.RawQuery = strings.Join(query, "&")
	set := func(name, value string) {
		if value != "" && value != "0" {
			request.Header.Set(name, value)
		}
	}
	set("Tidewater-Min-Version", fmt.Sprint(op.Min))
	set("Range", op.Range)
	set("Accept-Encoding", op.Accept)
	set("Cookie", x.cookie)
	op.Cookies = len(request.Cookies())
	op.JarBytes = len(x.cookie)
	set("If-Modified-Since", x.date)
	if op.Waits != 0 {
		set("Prefer", fmt.Sprint("wait=", op.Waits))
	}
	if op.AtHost {
		request.Host = hostOf(op.Name)
	}
	if op.Kind == "browse" {
		request.Host = shopHost
		set("Accept", "text/html")
	}
	switch {
	case op.IfAbsent:
		set("If-None-Match", "*")
	case !op.wantsBytes() || op.Began != 0:
		set("If-Match", x.etag)
	case op.IfRange:
		set("If-Range", x.etag)
	default:
		set("If-None-Match", x.etag)
	}
	if op.Garbled != "" {
		t.garble(request, op.Garbled)
	} else if op.Signer == byReadersKey {
		t.signWith(t.readersKey, request)
	} else if op.Signer == byPublishersKey || !op.wantsBytes() && op.S3 {
		t.signV4(request)
	} else if !op.wantsBytes() {
		set("Authorization", "Bearer "+cmp.Or(x.token, t.net.Token))
	}
	return request
}

// examine fills in what an answer says, which content its bytes are of, and what is malformed about it.
func (t *trial) examine(op *Op, response *http.Response, body []byte) {
	header := response.Header
	op.Status = response.StatusCode
	op.HTTP2 = response.ProtoMajor == 2
	op.HTTP3 = response.ProtoMajor == 3
	op.Whole = op.Err == ""
	op.Version, _ = strconv.ParseUint(header.Get("Tidewater-Version"), 10, 64)
	if op.S3 && op.Version == 0 && op.Kind != "release" && op.Status < 400 {
		op.Version, _ = strconv.ParseUint(header.Get("X-Amz-Version-Id"), 10, 64)
	}
	op.Stale = header.Get("Tidewater-Stale") == "1"
	op.Source = header.Get("Tidewater-Source")
	op.Encoding = header.Get("Content-Encoding")
	op.etag = header.Get("Etag")
	op.date = header.Get("Last-Modified")
	caching := header.Get("Cache-Control")
	op.Shared = op.Link != "" && !strings.Contains(caching, "private") && !strings.Contains(caching, "no-store")
	op.cookies = response.Cookies()
	op.Session = slices.ContainsFunc(op.cookies, func(c *http.Cookie) bool { return c.Name == originsCookie })
	switch {
	case op.Status >= 400:
		examineRefusal(op, header, body)
	case op.Kind == "put" && (op.Version == 0 || op.etag == ""), op.Kind == "delete" && op.Version == 0:
		op.Flaw = "acknowledged with no version or tag"
	case !op.wantsBytes():
	case op.Status == 304:
	case op.Status == 302 && (op.Kind == "visit" || strings.HasPrefix(op.Name, movedFolder)):
	case !op.hasBytes():
		op.Flaw = "neither bytes nor a refusal"
	case op.Version == 0 || op.etag == "" || response.ContentLength < 0:
		op.Flaw = "bytes with no version, tag or length"
	default:
		t.examineBytes(op, response, body)
	}
}

func examineRefusal(op *Op, header http.Header, body []byte) {
	var problem struct{ Detail string }
	switch {
	case op.Kind == "head" || !op.Whole:
	case op.S3:
		_, message, _ := strings.Cut(string(body), "<Message>")
		op.Detail, _, _ = strings.Cut(message, "</Message>")
		if !bytes.Contains(body, []byte("<Code>")) {
			op.Flaw = "a refusal that is no S3 error"
		}
	case header.Get("Content-Type") != "application/problem+json" || json.Unmarshal(body, &problem) != nil:
		op.Flaw = "a refusal that is not problem+json"
	case op.Status == 503 && header.Get("Retry-After") == "":
		op.Flaw = "503 with no Retry-After"
	default:
		op.Detail = problem.Detail
	}
}

func (t *trial) examineBytes(op *Op, response *http.Response, body []byte) {
	size := int(response.ContentLength)
	offset := 0
	switch {
	case op.Encoding != "" && (op.Encoding != op.Accept || op.Status == 206):
		op.Flaw = "an encoding that was not asked for, or a range of one"
		return
	case op.Encoding != "" && op.Kind == "head":
		return
	case op.Encoding == "br":
		if op.Whole {
			op.Digest = fmt.Sprintf("%.8x", sha256.Sum256(body))
		}
		return
	case op.Encoding == "gzip":
		zip, err := gzip.NewReader(bytes.NewReader(body))
		body = nil
		if err == nil {
			body, err = io.ReadAll(zip)
		}
		size = len(body)
		if !op.Whole {
			size = -1
		} else if err != nil {
			op.Got = wrongBytes
			return
		}
	case op.Status == 206:
		var last int
		fmt.Sscanf(response.Header.Get("Content-Range"), "bytes %d-%d/%d", &offset, &last, &size)
		if from, to := resolve(op.Range, size); op.Range == "" || offset != from || last != to || int(response.ContentLength) != to-from+1 {
			op.Flaw = "another range than was asked for: " + response.Header.Get("Content-Range")
		}
	}
	op.Got = t.library.identify(op.Name, size, offset, body)
	if op.Kind == "browse" && op.Got == wrongBytes {
		op.Got = t.library.identify(shopIndex, size, offset, body)
		op.Fallback = op.Got != wrongBytes
	}
}

// resolve gives the first and last byte of a range.
func resolve(ranges string, size int) (from, to int) {
	first, last, _ := strings.Cut(strings.TrimPrefix(ranges, "bytes="), "-")
	from, _ = strconv.Atoi(first)
	to, _ = strconv.Atoi(last)
	switch {
	case first == "":
		return max(0, size-to), size - 1
	case last == "":
		return from, size - 1
	}
	return from, min(to, size-1)
}

// do sends a request and records it.
func (t *trial) do(op *Op, b *box, x extras) *Op {
	t.send(op, b, x)
	return t.keep(op)
}

// keep records an op that has ended, and remembers what it saved.
func (t *trial) keep(op *Op) *Op {
	if op.Kind == "put" && op.acked() {
		t.disks.mark(op.ID)
		if hasJudgedFloor(op.Name) && !isLive(op.Name) && slices.ContainsFunc(t.library.filesOf(op.Sent), t.isUnkept) {
			op.UnkeptAt = t.rec.now()
		}
		t.library.get(op.Sent).kept.Store(true)
		if !isLive(op.Name) && op.Name != countedName {
			t.mu.Lock()
			t.saved = append(t.saved, op)
			t.mu.Unlock()
		}
	}
	t.rec.write(line{Op: op})
	return op
}

// tear sends most of an upload, and hangs up.
func (t *trial) tear(name string, b *box, dice dice) {
	c := t.library.make(name, sizeOf(name, dice))
	op := &Op{Kind: "put", Name: name, Sent: c.id, Torn: true}
	t.begin(op, b)
	if conn, err := b.dial(); err == nil {
		conn.SetDeadline(time.Now().Add(3 * time.Second))
		framing := fmt.Sprintf("Content-Length: %d\r\n\r\n", len(c.data))
		if dice.chance(0.5) {
			framing = fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n", len(c.data))
		}
		fmt.Fprintf(conn, "PUT /%s HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer %s\r\n%s", name, t.net.Token, framing)
		conn.Write(c.data[:len(c.data)-1-dice.IntN(len(c.data)/2)])
		conn.Close()
	}
	op.T1 = t.rec.now()
	t.rec.write(line{Op: op})
}

// release runs `tidewater deploy` with these files, or with none `tidewater rollback`.
func (t *trial) release(files map[string]int, b *box) *Op {
	if files == nil {
		return t.command(&Op{Kind: "rollback", Name: appBucket}, b, "rollback", appBucket)
	}
	return t.command(&Op{Kind: "deploy", Name: appBucket, Files: files}, b, "deploy", t.folderOf(appBucket, files), appBucket)
}

// folderOf writes a bucket's next files, in place of its last.
func (t *trial) folderOf(bucket string, files map[string]int) string {
	folder := filepath.Join(t.scratch, "deploy", bucket)
	os.RemoveAll(folder)
	for name, id := range files {
		path := filepath.Join(folder, strings.TrimPrefix(name, bucket))
		os.MkdirAll(filepath.Dir(path), 0o755)
		if err := os.WriteFile(path, t.library.get(id).data, 0o644); err != nil {
			abort(err)
		}
	}
	return folder
}

// command runs and records one that makes a release.
func (t *trial) command(op *Op, b *box, args ...string) *Op {
	return t.commandWithin(patience, op, b, args...)
}

func (t *trial) commandWithin(limit time.Duration, op *Op, b *box, args ...string) *Op {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, t.program(), append(args, "--json")...)
	cmd.Env = t.environmentFor(b)
	var complaint strings.Builder
	cmd.Stderr = &complaint
	t.begin(op, b)
	out, err := cmd.Output()
	if err != nil {
		op.Err = fmt.Sprint(err, " ", complaint.String())
	}
	return t.keepRelease(op, out)
}

// environmentFor has a command talk to one box.
func (t *trial) environmentFor(b *box) []string {
	return append(os.Environ(), "TIDEWATER_URL="+b.URL, "TIDEWATER_ADMIN_URL="+b.AdminURL, "TIDEWATER_TOKEN="+t.net.Token)
}

// rollBackOddly asks for a rollback with a key that is not UTF-8, as a Latin-1 client would send it.
func (t *trial) rollBackOddly(b *box) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, "POST", b.URL+"/-/rollback/"+appBucket, nil)
	request.Header.Set("Authorization", "Bearer "+t.net.Token)
	request.Header.Set("Idempotency-Key", fmt.Sprint("caf\xe9", t.serial.Add(1)))
	op := &Op{Kind: "rollback", Name: appBucket}
	t.begin(op, b)
	var out []byte
	if response, err := writers.RoundTrip(request); err == nil {
		op.Status = response.StatusCode
		out, _ = io.ReadAll(response.Body)
		response.Body.Close()
	}
	t.keepRelease(op, out)
}

// abandonRollback asks a box that may be paused for a rollback, and hangs up.
func (t *trial) abandonRollback(d dice) {
	b := t.ailingBox(d)
	op := &Op{Kind: "rollback", Name: appBucket, Hurried: true}
	t.begin(op, b)
	if t.postAndHangUp("/-/rollback/"+appBucket, b, d) {
		t.keepRelease(op, nil)
	}
}

// abandonDeploy kills the command at about the time of its commit, unless it has ended.
func (t *trial) abandonDeploy(files map[string]int, d dice) {
	op := &Op{Kind: "deploy", Name: appBucket, Files: files}
	t.commandWithin(d.seconds(0.1, 1), op, t.publisherBox(d), "deploy", t.folderOf(appBucket, files), appBucket)
}

// keepRelease records an order, which was acknowledged if its answer names a release.
func (t *trial) keepRelease(op *Op, answer []byte) *Op {
	op.T1 = t.rec.now()
	var made struct{ Release uint64 }
	if op.Err == "" && json.Unmarshal(answer, &made) == nil && made.Release != 0 {
		op.Status = 201
		op.Version = made.Release
		t.disks.mark(op.ID)
		for _, id := range op.Files {
			t.library.get(id).kept.Store(true)
		}
	} else if op.acked() {
		op.Status = 0
	}
	t.rec.write(line{Op: op})
	return op
}

// order makes and records a request at the admin port.
func (t *trial) order(op *Op, b *box, method, path string, body any) *Op {
	t.begin(op, b)
	op.Status = t.net.ask(b, method, path, body, nil)
	op.T1 = t.rec.now()
	t.rec.write(line{Op: op})
	return op
}

// listVersions records what a box says that a name's versions are.
func (t *trial) listVersions(name string, b *box) {
	op := &Op{Kind: "versions", Name: name, Final: true, Listing: map[uint64]int{}}
	t.begin(op, b)
	for after := ""; ; {
		var page struct {
			Next    any
			Objects []struct {
				Version uint64
				Bytes   int
				Deleted bool
			}
		}
		op.Status = t.net.ask(b, "GET", "/-/versions/"+name+after, nil, &page)
		for _, o := range page.Objects {
			op.Listing[o.Version] = 0
			if !o.Deleted {
				op.Listing[o.Version] = t.library.identify(name, o.Bytes, 0, nil)
			}
			if id := op.Listing[o.Version]; id > 0 {
				t.library.get(id).listed.Store(true)
			}
		}
		if page.Next == nil || page.Next == "" {
			break
		}
		after = "?after=" + url.QueryEscape(fmt.Sprint(page.Next))
	}
	op.T1 = t.rec.now()
	t.rec.write(line{Op: op})
}
