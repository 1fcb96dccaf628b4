package judge

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// The buckets that the record tells apart by name. Any other that is visited is private, or is about to be.
const (
	AppBucket    = "app"    // is only deployed to
	StreamBucket = "stream" // expires; each of its names is written once
	MirrorBucket = "mirror" // has an origin
)

const (
	// ExpireAfter is the setting of StreamBucket.
	ExpireAfter = 20 * time.Second
	// ExpiredIn is when a name must be gone: 30 s late, after an election, and then visible.
	ExpiredIn = ExpireAfter + 30*time.Second + 2*VisibleIn
)

// Buckets is the part of a record that concerns buckets' settings and releases. The bytes in it are numbered among the Writes.
type Buckets struct {
	// Visits has each client's in the order in which it made them.
	Visits []Visit `json:",omitempty"`
	Orders []Order `json:",omitempty"`
	// Passes are numbered by their place here, from 1.
	Passes  []Pass  `json:",omitempty"`
	Fetches []Fetch `json:",omitempty"`
}

// A Visit is a read of one of those buckets. Its Name is of the object that ought to answer, and its Content is what the bytes decode to.
type Visit struct {
	Read
	// Door is "host", "route" (for the fallback), "s3" or "path" (with the signature in it), or empty for plain HTTP and calls.
	Door string `json:",omitempty"`
	Pass int    `json:",omitempty"`
	// Accepts is the request's Accept-Encoding. The rest are the answer's headers.
	Accepts, Encoding, ETag, Vary, CacheControl string `json:",omitempty"`
}

func (v *Visit) String() string {
	return fmt.Sprintf("%v by door %q, accepting %q and encoded %q,", &v.Read, v.Door, v.Accepts, v.Encoding)
}

// A Fetch is a request that the origin answered with a write's bytes.
type Fetch struct {
	Write int
	At    time.Duration
	// Broken is set if it sent only some of them.
	Broken bool `json:",omitempty"`
}

// buckets comes last, since it adds the releases' versions to the writes.
func (j *judge) buckets() {
	history := j.releases()
	j.unmixed(history)
	j.compressed()
	j.fetchedOnce()
	for i := range j.Visits {
		v := &j.Visits[i]
		bucket, _, _ := strings.Cut(v.Name, "/")
		if bucket == AppBucket {
			j.require(Exact, v.Flaw == "" && v.Content != Foreign, v.From, "%v had bytes that nobody deployed, or a flaw: %s", v, v.Flaw)
			j.owed(v)
			continue
		}
		j.exact(&v.Read)
		switch bucket {
		case StreamBucket:
			j.expiry(v)
		case MirrorBucket:
			j.origin(v)
		default:
			j.private(v)
		}
	}
}

// owed holds a visit to the promises that any read has.
func (j *judge) owed(v *Visit) {
	j.candid(&v.Read)
	j.caughtUp(&v.Read)
	// A compressed form has holders of its own, which the record lacks. A new fault may take those away in mid-answer.
	during := Span{v.From - VisibleIn, v.To}
	isNew := func(o Outage) bool { return during.has(o.From) }
	if !v.Broken || v.Encoding == "" || !slices.ContainsFunc(j.Outages, isNew) {
		j.visible(&v.Read)
	}
}

// compressed: a client gets only a form that it accepts, and a range only of the plain bytes. Caches can tell the forms apart.
func (j *judge) compressed() {
	type tag struct{ name, text string }
	forms := map[tag]*Visit{}
	hasForms := map[int]bool{}
	for _, v := range j.Visits {
		hasForms[v.Content] = hasForms[v.Content] || v.Encoding != ""
	}
	for i := range j.Visits {
		v := &j.Visits[i]
		if v.Content <= 0 || v.Method == Call || v.Door == "s3" && v.Encoding == "" || !hasForms[v.Content] {
			continue
		}
		j.require(Compressed, v.Encoding == "" || strings.Contains(v.Accepts, v.Encoding) && v.Range == "" && v.Door != "s3", v.From,
			"%v had a form that it can't use", v)
		j.require(Compressed, strings.Contains(v.Vary, "Accept-Encoding"), v.From, "%v lacks Vary", v)
		if same := forms[tag{v.Name, v.ETag}]; same != nil {
			j.require(Compressed, same.Encoding == v.Encoding && same.Content == v.Content, v.From, "%v has the ETag of %v", v, same)
		}
		forms[tag{v.Name, v.ETag}] = v
		if v.Accepts != "" && v.Range == "" && j.calm(Span{v.From - 2*VisibleIn, v.To}) {
			j.require(Compressed, v.Encoding != "", v.From, "%v was sent plain for no reason", v)
		}
	}
}

// expiry: a name is never gone early, whatever the clocks and faults, and with no faults is gone in time.
func (j *judge) expiry(v *Visit) {
	for _, w := range j.writes[v.Name] {
		if !w.Acknowledged() || w.To > v.From {
			continue
		}
		if v.To < w.From+ExpireAfter {
			j.require(Expiry, v.Status != http.StatusNotFound, v.From, "%v came too soon after %v", v, w)
			j.visible(&v.Read)
		} else if w.To+ExpiredIn < v.From && j.calm(Span{v.From - ExpiredIn, v.To}) {
			j.require(Expiry, v.Status == http.StatusNotFound, v.From, "%v came long after %v", v, w)
		}
	}
}

// origin: a key that the origin has is never 404, and a fetch never replaces what a publisher wrote.
// What the origin has is among the writes, with no Box.
func (j *judge) origin(v *Visit) {
	writes := j.writes[v.Name]
	exists := slices.ContainsFunc(writes, func(w *Write) bool { return w.Box == "" })
	j.require(Origin, exists && v.Status != http.StatusNotFound || !exists && !v.served(), v.From, "%v is not what the origin says", v)
	justBroke := v.Status == http.StatusBadGateway && slices.ContainsFunc(j.Fetches, func(f Fetch) bool {
		return f.Broken && j.Writes[f.Write-1].Name == v.Name && (Span{v.From - VisibleIn, v.To}).has(f.At)
	})
	isOwed := exists && j.calm(Span{v.From - 2*VisibleIn, v.To}) && !justBroke
	if isOwed && j.followsStaleStart(&v.Read) {
		j.expect(StaleStartRefusesAnother, Violation{Promise: Origin, At: v.From, What: fmt.Sprintf("%v failed with nothing broken", v)})
	} else if isOwed {
		j.require(Origin, v.served() && !v.Broken, v.From, "%v failed with nothing broken", v)
	}
	for _, w := range writes {
		if w.Acknowledged() && v.Content > 0 && j.Writes[v.Content-1].Box == "" {
			j.require(Origin, v.Version < w.Version, v.From, "%v has the origin's bytes in place of %v", v, w)
		}
	}
}

// fetchedOnce: with no faults, the whole network asks once for a key.
func (j *judge) fetchedOnce() {
	last := map[int]time.Duration{}
	for _, f := range j.Fetches {
		if f.Broken {
			continue
		}
		before, again := last[f.Write]
		j.require(Origin, !again || !j.calm(Span{before - 2*VisibleIn, before + VisibleIn}), f.At,
			"%v was fetched at %v, and again at %v", &j.Writes[f.Write-1], before, f.At)
		last[f.Write] = f.At
	}
}
