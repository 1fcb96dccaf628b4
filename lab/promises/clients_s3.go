//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// s3Patience is how long an S3 client goes on repeating one call. It outlasts most cuts.
	s3Patience = 45 * time.Second
	// s3RetryPause is short, so that some repeat meets a box in the moment after a heal, before it has caught up.
	s3RetryPause = 150 * time.Millisecond
)

// An s3Call is one signed request. Its query is sorted and escaped already.
type s3Call struct {
	method, name, query, copySource string
	body                            []byte
}

// An s3Answer has no status if nothing came.
type s3Answer struct {
	status int
	header http.Header
	body   string
	// began is when the request that got it was sent. doubtful is set if an earlier one may have taken effect.
	began    float64
	doubtful bool
}

// element is the text of the first XML element of that name.
func (a s3Answer) element(name string) string {
	_, rest, _ := strings.Cut(a.body, "<"+name+">")
	text, _, _ := strings.Cut(rest, "</"+name+">")
	return text
}

func (a s3Answer) version() uint64 {
	number, _ := strconv.ParseUint(a.header.Get("X-Amz-Version-Id"), 10, 64)
	return number
}

func (t *trial) callS3(b *box, call s3Call) s3Answer {
	ctx, cancel := context.WithTimeout(context.Background(), patienceFor(call.name))
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, call.method, b.S3URL+"/"+call.name, bytes.NewReader(call.body))
	request.URL.RawQuery = call.query
	if call.copySource != "" {
		request.Header.Set("X-Amz-Copy-Source", call.copySource)
	}
	t.signV4(request)
	answer := s3Answer{began: t.rec.now()}
	response, err := writers.RoundTrip(request)
	if err != nil {
		return answer
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil {
		answer.status = response.StatusCode
		answer.header = response.Header
		answer.body = string(body)
	}
	return answer
}

// insistS3 repeats a call after a 5xx or a broken connection, as the SDKs do.
func (t *trial) insistS3(b *box, call s3Call) s3Answer {
	ends := time.Now().Add(s3Patience)
	for doubtful := false; ; doubtful = true {
		answer := t.callS3(b, call)
		answer.doubtful = doubtful
		if answer.status != 0 && answer.status < 500 || time.Now().After(ends) {
			return answer
		}
		time.Sleep(s3RetryPause)
	}
}

// An upload is a multipart upload that has begun.
type upload struct {
	box      *box
	name, id string
	tags     []string // of its parts
}

// beginUpload gives nil if it was refused.
func (t *trial) beginUpload(name string, b *box) *upload {
	id := t.callS3(b, s3Call{method: "POST", name: name, query: "uploads="}).element("UploadId")
	if id == "" {
		return nil
	}
	return &upload{box: b, name: name, id: id}
}

func (u *upload) nextPart() s3Call {
	return s3Call{method: "PUT", name: u.name, query: fmt.Sprintf("partNumber=%d&uploadId=%s", len(u.tags)+1, u.id)}
}

func (u *upload) completion() s3Call {
	body := []byte("<CompleteMultipartUpload>")
	for i, tag := range u.tags {
		body = fmt.Appendf(body, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", i+1, tag)
	}
	return s3Call{method: "POST", name: u.name, query: "uploadId=" + u.id, body: append(body, "</CompleteMultipartUpload>"...)}
}

// sendInParts uploads a put's content in two parts, or a large one in many, each of which it repeats through a fault. It gives nil if that failed.
func (t *trial) sendInParts(op *Op, b *box) *upload {
	u := t.beginUpload(op.Name, b)
	if u == nil {
		return nil
	}
	data := t.library.get(op.Sent).data
	size := len(data)/2 + 1
	send := t.callS3
	if op.Large != 0 {
		t.library.get(op.Sent).inParts.Store(true)
		size = s3PartBytes
		send = t.insistS3
	}
	for part := range slices.Chunk(data, size) {
		if op.Large == 0 {
			t.library.addS3Part(op.Name, part)
		}
		call := u.nextPart()
		call.body = part
		answer := send(b, call)
		if answer.status != 200 {
			return nil
		}
		u.tags = append(u.tags, answer.header.Get("Etag"))
	}
	return u
}

// complete records all the tries at completing an upload as one put, so that it may become only one version.
func (t *trial) complete(op *Op, u *upload) {
	op.S3 = true
	op.InParts = true
	t.begin(op, u.box)
	answer := t.insistS3(u.box, u.completion())
	op.T1 = t.rec.now()
	op.Detail = answer.element("Message")
	if answer.status == 200 || !answer.doubtful { // a repeat's refusal says nothing of the tries before it
		op.Status = answer.status
		op.Version = answer.version()
	}
	if op.acked() && op.Version == 0 {
		op.Flaw = "acknowledged with no version"
	}
	t.keep(op)
}

func (t *trial) partsUploader(d dice) {
	op := t.put(pick(d, hotNames[:8]), d)
	b := t.publisherBox(d)
	t.briefly(func() {
		if u := t.sendInParts(op, b); u != nil {
			t.complete(op, u)
		}
	})
}

// A copier copies an object to a new name, whole or as a part, and then reads which of the source's contents the copy has.
func (t *trial) copier(d dice) {
	op := &Op{Kind: "copy", Name: pick(d, copiedNames), S3: true, InParts: d.chance(0.5)}
	b := t.publisherBox(d)
	target := fmt.Sprint(copiedBucket, "/copy/", t.serial.Add(1))
	t.briefly(func() {
		t.begin(op, b)
		taken, published := t.copyTo(target, op, b)
		op.T0 = cmp.Or(taken.began, op.T0)
		op.T1 = t.rec.now()
		op.Status = taken.status
		op.Detail = taken.element("Code")
		if published.status == 200 {
			read := t.insistS3(b, s3Call{method: "GET", name: target, query: fmt.Sprint("versionId=", published.version())})
			if read.status == 200 {
				op.Got = t.library.identify(op.Name, len(read.body), 0, []byte(read.body))
			}
		}
		t.rec.write(line{Op: op})
	})
}

// copyTo gives the answer to the request that read the source, and to the one that published the copy.
func (t *trial) copyTo(target string, op *Op, b *box) (taken, published s3Answer) {
	if !op.InParts {
		taken = t.insistS3(b, s3Call{method: "PUT", name: target, copySource: op.Name})
		return taken, taken
	}
	u := t.beginUpload(target, b)
	if u == nil {
		return taken, published
	}
	call := u.nextPart()
	call.copySource = op.Name
	taken = t.insistS3(b, call)
	if taken.status != 200 {
		return taken, published
	}
	u.tags = []string{taken.element("ETag")}
	return taken, t.insistS3(b, u.completion())
}

// listByS3 leaves op with no status unless all of its name's versions came on one page.
func (t *trial) listByS3(op *Op, b *box) (listed []info) {
	bucket, key, _ := strings.Cut(op.Name, "/")
	t.begin(op, b)
	answer := t.callS3(b, s3Call{method: "GET", name: bucket, query: "prefix=" + url.QueryEscape(key) + "&versions="})
	op.T1 = t.rec.now()
	type entry struct {
		Key          string
		VersionID    uint64 `xml:"VersionId"`
		Size         int
		LastModified time.Time
	}
	var page struct {
		IsTruncated           bool
		Version, DeleteMarker []entry
	}
	if xml.Unmarshal([]byte(answer.body), &page) != nil || page.IsTruncated {
		return nil
	}
	op.Status = answer.status
	op.Dates = map[uint64]int64{}
	for i, e := range slices.Concat(page.Version, page.DeleteMarker) {
		if e.Key == key {
			op.Dates[e.VersionID] = e.LastModified.UnixMilli()
			listed = append(listed, info{Version: e.VersionID, Bytes: e.Size, Deleted: i >= len(page.Version)})
		}
	}
	return listed
}

func (t *trial) signV4(request *http.Request) { t.signWith(t.net.S3.s3Key, request) }

func (t *trial) signWith(keys s3Key, request *http.Request) {
	const payload = "UNSIGNED-PAYLOAD"
	stamp := time.Now().UTC().Format("20060102T150405Z")
	scope := stamp[:8] + "/" + t.net.S3.Region + "/s3/aws4_request"
	request.Header.Set("X-Amz-Date", stamp)
	request.Header.Set("X-Amz-Content-Sha256", payload)
	values := map[string]string{"host": request.URL.Host}
	for name := range request.Header {
		if strings.HasPrefix(name, "X-Amz-") {
			values[strings.ToLower(name)] = request.Header.Get(name)
		}
	}
	names := slices.Sorted(maps.Keys(values))
	signed := strings.Join(names, ";")
	canonical := fmt.Sprintf("%s\n%s\n%s\n", request.Method, request.URL.EscapedPath(), request.URL.RawQuery)
	for _, name := range names {
		canonical += name + ":" + values[name] + "\n"
	}
	canonical += "\n" + signed + "\n" + payload
	key := []byte("AWS4" + keys.SecretKey)
	for _, part := range append(strings.Split(scope, "/"), fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", stamp, scope, sha256.Sum256([]byte(canonical)))) {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(part))
		key = mac.Sum(nil)
	}
	request.Header.Set("Authorization", fmt.Sprintf("AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%x", keys.AccessKey, scope, signed, key))
}
