//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

const (
	serviceName = plainBucket + "/reader.wasm"
	blankStamp  = "STAMP-000000000"
	// statusNoFile is the service's own word that a file isn't there. No box gives it.
	statusNoFile = http.StatusGone
)

// nextService is the put of a new module, which differs from the others in its stamp and its size.
func (t *trial) nextService() *Op {
	c := t.library.add(serviceName, func(id int) []byte {
		module := bytes.Replace(t.module, []byte(blankStamp), fmt.Appendf(nil, "STAMP-%09d", id), 1)
		module = binary.AppendUvarint(append(module, 0), uint64(id)) // a custom section, with no name
		return append(module, make([]byte, id)...)
	})
	return &Op{Kind: "put", Name: serviceName, Sent: c.id}
}

// serviceBox is one of a few, since each that runs the service must compile it. The present fault's are among them.
func (t *trial) serviceBox(d dice) *box {
	const few = 6
	if focus := t.focus.Load(); focus != nil && d.chance(0.5) {
		return t.anyBox(d, (*focus)[:min(few, len(*focus))])
	}
	return t.anyBox(d, t.net.Boxes[:min(few, len(t.net.Boxes))])
}

// call runs the service, and gives the body of its answer.
func (t *trial) call(op *Op, b *box, path string, cookies jar) []byte {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, "GET", b.URL+"/-/run/"+serviceName+path, nil)
	asKept := &url.URL{Scheme: "https", Host: cookieHost, Path: request.URL.Path}
	for _, cookie := range cookies.Cookies(asKept) {
		request.AddCookie(cookie)
	}
	t.begin(op, b)
	defer func() { op.T1 = t.rec.now() }()
	response, err := readers.RoundTrip(request)
	if err != nil {
		op.Err = err.Error()
		return nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		op.Err = err.Error()
		return nil
	}
	header := response.Header
	cookies.SetCookies(asKept, response.Cookies())
	op.Status = response.StatusCode
	op.Whole = true
	op.Stale = header.Get("Tidewater-Stale") == "1"
	op.Source = header.Get("Tidewater-Source")
	op.Version, _ = strconv.ParseUint(header.Get("X-Object-Version"), 10, 64)
	op.Service, _ = strconv.ParseUint(header.Get("Tidewater-Version"), 10, 64)
	op.Ran, _ = strconv.Atoi(strings.TrimPrefix(header.Get("X-Stamp"), "STAMP-"))
	if op.Ran == 0 {
		examineRefusal(op, header, body)
	}
	return body
}

// A caller has the service read a few names for it, one call at a time, and keeps cookies.
func (t *trial) caller(id string) func(dice) {
	cookies := newJar()
	names := slices.Concat(hotNames[:2], deletedNames[:2], deletedNames[10:11], slowNames[:1])
	return func(d dice) {
		op := &Op{Kind: "call", Name: pick(d, names), Client: id, Style: "cookie"}
		body := t.call(op, t.serviceBox(d), "/read?"+strings.TrimPrefix(op.Name, plainBucket+"/"), cookies)
		if op.hasBytes() {
			op.Got = t.library.identify(op.Name, len(body), 0, body)
		}
		t.rec.write(line{Op: op})
	}
}

// A vandal has the service look for a way out of its bucket, or run away.
func (t *trial) vandal(d dice) {
	op := &Op{Kind: "runaway", Name: pick(d, []string{"spin", "flood", "trap", "trap"})}
	path := "/" + op.Name
	if d.chance(0.6) {
		op = &Op{Kind: "escape", Name: paidBucket + "/open/cold0"}
		path = "/escape?" + op.Name
	}
	body := t.call(op, t.serviceBox(d), path, newJar())
	if op.Kind == "escape" && op.hasBytes() {
		op.Detail = string(body)
	}
	t.rec.write(line{Op: op})
}
