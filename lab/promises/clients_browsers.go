//go:build linux

package main

import (
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"slices"
	"strings"
	"time"
)

const cookieHost = "boxes.test"

// A jar keeps cookies as a browser does, for which one host name stands for all the boxes.
type jar struct{ *cookiejar.Jar }

func newJar() jar {
	cookies, _ := cookiejar.New(nil)
	return jar{cookies}
}

func urlOf(op *Op) *url.URL {
	path := "/" + op.Name
	if op.Kind == "browse" {
		path = strings.TrimPrefix(op.Name, shopBucket)
	}
	if op.AtHost {
		path = op.Name[strings.IndexByte(op.Name, '/'):]
	}
	return &url.URL{Scheme: "https", Host: cookieHost, Path: path}
}

// header is the Cookie header for a request.
func (j jar) header(op *Op) string {
	var pairs []string
	for _, cookie := range j.Cookies(urlOf(op)) {
		pairs = append(pairs, cookie.String())
	}
	return strings.Join(pairs, "; ")
}

func (j jar) takeFrom(op *Op) { j.SetCookies(urlOf(op), op.cookies) }

// page asks one box for a few names at once, as a browser does, and takes in the cookies in the order in which they come.
// At most one of the names is a release's.
func (r *rider) page(d dice) {
	names := append(sample(d, slices.DeleteFunc(slices.Clone(r.names), isApp), 3), pick(d, appNames))
	b := r.readerBox(d)
	answers := make(chan *Op, len(names))
	for _, name := range names {
		op, x := r.readOf(name, d)
		op.Client = r.id
		op.Style = r.style
		x.cookie = r.jar.header(op)
		r.clients.Go(func() {
			r.send(op, b, x)
			answers <- op
		})
	}
	late := time.After(attention)
	for waiting := len(names); waiting > 0; waiting-- {
		select {
		case op := <-answers:
			op.Noted = r.note(op)
			r.rec.write(line{Op: op})
		case <-late:
			r.clients.Go(func() {
				for range waiting {
					r.rec.write(line{Op: <-answers})
				}
			})
			return
		}
	}
}

// A shopper browses the shop's pages at its host name, with the last ETag that it was given for each, or with cookies.
func (t *trial) shopper(id, style string) func(dice) {
	tags := map[string]string{}
	cookies := newJar()
	return func(d dice) {
		op := &Op{Kind: "browse", Name: pick(d, offerNames), Client: id, Style: style}
		x := extras{etag: tags[op.Name]}
		if style == "cookie" {
			x = extras{cookie: cookies.header(op)}
		}
		t.do(op, t.readerBox(d), x)
		cookies.takeFrom(op)
		if op.etag != "" && (op.hasBytes() || op.Status == http.StatusNotFound) {
			tags[op.Name] = op.etag
		}
	}
}

// A shopkeeper publishes and deletes offers. Or it publishes a new page, and at once has it browsed at another box.
func (t *trial) shopkeeper(d dice) {
	b := t.writerBox(d)
	other := t.readerBox(d)
	op := &Op{Kind: "delete", Name: pick(d, offerNames)}
	isNew := d.chance(0.4)
	if isNew {
		op = t.put(fmt.Sprint(shopBucket, "/new/", t.serial.Add(1)), d)
	} else if d.chance(0.6) {
		op = t.put(op.Name, d)
	}
	t.briefly(func() {
		if t.do(op, b, extras{}).acked() && isNew {
			t.do(&Op{Kind: "browse", Name: op.Name}, other, extras{})
		}
	})
}
