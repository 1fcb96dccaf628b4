//go:build linux

package main

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// checksumBytes gives the length of each checksum that a garbler gets wrong.
var checksumBytes = map[string]int{"Content-Md5": 16, "X-Amz-Checksum-Crc32": 4, "X-Amz-Checksum-Sha256": 32}

// A garbler puts over S3 with a wrong signature or checksum.
func (t *trial) garbler(d dice) {
	op := t.put(pick(d, hotNames[:8]), d)
	op.S3 = true
	op.Garbled = pick(d, []string{"Authorization", "Content-Md5", "X-Amz-Checksum-Crc32", "X-Amz-Checksum-Sha256"})
	b := t.publisherBox(d)
	t.briefly(func() { t.do(op, b, extras{}) })
}

// garble signs a request, with zeros in place of one checksum or of the signature.
func (t *trial) garble(request *http.Request, header string) {
	if size, isChecksum := checksumBytes[header]; isChecksum {
		request.Header.Set(header, base64.StdEncoding.EncodeToString(make([]byte, size)))
		t.signV4(request)
		return
	}
	t.signV4(request)
	start, signature, _ := strings.Cut(request.Header.Get(header), "Signature=")
	request.Header.Set(header, start+"Signature="+strings.Repeat("0", len(signature)))
}

// A mirrorer revalidates over S3 by date alone, though versions may share a second, or be dated by wrong clocks.
func (t *trial) mirrorer() func(dice) {
	names := slices.Concat(hotNames[:3], racedNames[:1], deletedNames[:2])
	held := map[string]*Op{}
	return func(d dice) {
		op := &Op{Kind: "get", Name: pick(d, names), S3: true}
		x := extras{}
		if last := held[op.Name]; last != nil {
			op.ByDate = true
			op.Held = last.Version
			x.date = last.date
		}
		if t.do(op, t.readerBox(d), x).hasBytes() {
			held[op.Name] = op
		}
	}
}

// A waiter asks for a name that was published lately, and prefers waiting to a refusal.
func (t *trial) waiter(d dice) {
	const waitSeconds = 12 // longer than any read is held unasked
	op, x := t.readOf(t.anySaved(d).Name, d)
	op.Waits = waitSeconds
	b := t.readerBox(d)
	t.briefly(func() { t.do(op, b, x) })
}

// A cataloguer lists a name's versions by HTTP, where a box that is out of touch answers all the same, and says how far it has got.
func (t *trial) cataloguer(d dice) {
	op := &Op{Kind: "list", Name: pick(d, deletedNames), Listing: map[uint64]int{}}
	b := t.publisherBox(d)
	request, _ := http.NewRequest("GET", b.URL+"/-/versions/"+op.Name, nil)
	request.Header.Set("Authorization", "Bearer "+t.net.Token)
	t.briefly(func() {
		t.begin(op, b)
		response, err := adminClient.Do(request)
		if err != nil {
			return
		}
		defer response.Body.Close()
		var page struct {
			Next    any
			Objects []info
		}
		if json.NewDecoder(response.Body).Decode(&page) != nil || page.Next != nil && fmt.Sprint(page.Next) != "" {
			return
		}
		op.T1 = t.rec.now()
		op.Status = response.StatusCode
		op.Stale = response.Header.Get("Tidewater-Stale") == "1"
		op.Position, _ = strconv.ParseUint(response.Header.Get("Tidewater-Position"), 10, 64)
		t.keepListing(op, page.Objects)
	})
}
