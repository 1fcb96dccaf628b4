package judge

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"
)

// IndexName is in every release, with other bytes in each build. Its versions, which the test reads back, are the releases.
const IndexName = AppBucket + "/index.html"

// An Order is one run of deploy or rollback.
type Order struct {
	// Files has the write for each name. A rollback has none.
	Files map[string]int `json:",omitempty"`
	// Box is empty if the command was given several.
	Box string
	Span
	// Release is zero unless the command succeeded.
	Release uint64
	// Abandoned is set if its files were uploaded, and it was never offered.
	Abandoned bool `json:",omitempty"`
}

func (o *Order) String() string {
	return fmt.Sprintf("the order for %d files at %q (%v, release %d)", len(o.Files), o.Box, o.Span, o.Release)
}

// A release is one that took effect.
type release struct {
	version uint64
	files   map[string]int
	// linked is the version of each name that it or an earlier release had.
	linked map[string]uint64
	// acknowledged is when, or Forever.
	acknowledged time.Duration
}

// releases works out which releases there were. Each must be one order's, whole, and no order may take effect twice.
// It enters each name's versions among the writes, so that the other promises are held against them.
func (j *judge) releases() (history []release) {
	builds := map[int]*Order{}
	pages := map[uint64]int{}
	byRelease := map[uint64]*Order{}
	for i := range j.Orders {
		o := &j.Orders[i]
		if o.Files != nil {
			builds[o.Files[IndexName]] = o
		}
		if o.Release != 0 {
			j.require(Atomic, byRelease[o.Release] == nil, o.From, "%v has the number of %v", o, byRelease[o.Release])
			byRelease[o.Release] = o
			pages[o.Release] = o.Files[IndexName]
		}
	}
	for _, v := range j.Visits {
		if v.Name == IndexName && v.Content > 0 && pages[v.Version] == 0 {
			pages[v.Version] = v.Content
		}
	}
	for name := range j.writes {
		if isApp(name) {
			delete(j.writes, name) // those were the uploads
		}
	}
	spent := map[*Order]bool{}
	linked := map[string]uint64{}
	for _, version := range slices.Sorted(maps.Keys(pages)) {
		build := builds[pages[version]]
		o := byRelease[version]
		j.require(Atomic, build != nil && !build.Abandoned, 0, "release %d is of no build that was offered", version)
		if build == nil {
			continue
		}
		undoes := len(history) > 1 && history[len(history)-2].files[IndexName] == pages[version]
		if o == nil && build.Release == 0 && !spent[build] {
			o = build
		}
		for i := 0; o == nil && undoes && i < len(j.Orders); i++ {
			if doubtful := &j.Orders[i]; doubtful.Files == nil && doubtful.Release == 0 && !spent[doubtful] {
				o = doubtful
			}
		}
		j.require(Atomic, o != nil, build.From, "release %d repeats %v, and no order is left to explain it", version, build)
		if o == nil {
			o = &Order{Span: build.Span}
		} else if o.Files == nil {
			j.require(Atomic, undoes, o.From, "%v did not bring back the release before", o)
		}
		spent[o] = true
		history = append(history, j.link(history, version, build.Files, o, linked))
	}
	for i := range j.Visits {
		if v := &j.Visits[i]; isApp(v.Name) && v.Content > 0 {
			at := slices.IndexFunc(history, func(r release) bool { return r.version == v.Version })
			j.require(Atomic, at >= 0 && history[at].files[v.Name] == v.Content && (v.Pinned == 0 || v.Pinned == v.Version), v.From,
				"%v had bytes that are not that release's", v)
		}
	}
	return history
}

func isApp(name string) bool {
	return len(name) > len(AppBucket) && name[:len(AppBucket)+1] == AppBucket+"/"
}

// link gives a release's version to each name that it changes.
func (j *judge) link(history []release, version uint64, files map[string]int, o *Order, linked map[string]uint64) release {
	r := release{version: version, files: files, acknowledged: Forever}
	if o.Release != 0 {
		r.acknowledged = o.To
	}
	for name, content := range files {
		if len(history) > 0 && history[len(history)-1].files[name] == content {
			continue
		}
		w := &Write{Kind: Put, Name: name, Box: o.Box, Span: o.Span, Version: version}
		if o.Release != 0 && o.Box != "" {
			w.Status = http.StatusCreated
		}
		j.writes[name] = append(j.writes[name], w)
		j.holdings[w] = j.holdings[&j.Writes[content-1]]
		j.repeats[w] = j.repeats[&j.Writes[content-1]]
		linked[name] = version
	}
	r.linked = maps.Clone(linked)
	return r
}

// unmixed: a client with cookies that has seen a release gets every name as that release or a later one left it.
// An answer that isn't marked stale counts as of any release that was due. And no name that a release had is ever 404.
func (j *judge) unmixed(history []release) {
	seen := map[int]*release{}
	for i := range j.Visits {
		v := &j.Visits[i]
		if !isApp(v.Name) || !v.served() && v.Status != http.StatusNotFound {
			continue
		}
		last := seen[v.Client]
		if last != nil && v.Pinned == 0 && last.linked[v.Name] != 0 {
			j.require(Unmixed, v.served() && v.Version >= last.linked[v.Name], v.From, "%v came after the client had seen release %d", v, last.version)
		}
		for k := range history {
			r := &history[k]
			if v.Pinned == r.version && r.linked[v.Name] == r.version || v.Pinned == 0 && r.linked[v.Name] != 0 && r.acknowledged < v.From {
				j.require(Atomic, v.served(), v.From, "%v lacks a name of release %d", v, r.version)
			}
			counts := r.version == v.Version || !v.Stale && v.Pinned == 0 && r.acknowledged+VisibleIn <= v.From
			if v.Memory == Cookies && v.served() && counts && (seen[v.Client] == nil || r.version > seen[v.Client].version) {
				seen[v.Client] = r
			}
		}
	}
}
