// Package judge holds a record of what clients sent and got, of the faults, and of the files on
// the disks, against the promises in docs/GUARANTEES.md. It shares no code with a box or the lab.
package judge

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"
)

// Forever ends a Span that has not ended.
const Forever = time.Duration(math.MaxInt64 / 2)

// A Span is a stretch of the run's one clock.
type Span struct{ From, To time.Duration }

func (s Span) overlaps(o Span) bool     { return s.From <= o.To && o.From <= s.To }
func (s Span) has(t time.Duration) bool { return s.From <= t && t <= s.To }
func (s Span) String() string           { return fmt.Sprintf("%.3f-%.3f s", s.From.Seconds(), s.To.Seconds()) }

// A Record is all that is known of one run.
type Record struct {
	// Writes are numbered by their place here, from 1.
	Writes []Write
	// Reads has each client's in the order in which it made them.
	Reads    []Read
	Outages  []Outage
	Holdings []Holding
	// Changes are in the order in which they happened, across all the disks.
	Changes []Change
	// Routed, if some sites are behind NAT, has the boxes of the others.
	Routed []string `json:",omitempty"`
	// End is when the disks were last looked at.
	End   time.Duration
	Theft Theft `json:",omitzero"`
	Buckets
}

// A Kind is a kind of write.
type Kind string

const (
	Put     Kind = "put"
	Delete  Kind = "delete"
	Release Kind = "release"
)

// A Write is a PUT or a DELETE, and what came of it.
type Write struct {
	Kind      Kind
	Name, Box string
	Span
	IfMatch  uint64 `json:",omitempty"`
	IfAbsent bool   `json:",omitempty"`
	Target   uint64 `json:",omitempty"` // of a release
	Door     string `json:",omitempty"` // "s3", "multipart" or "unsized", or empty for HTTP
	// PartOf is set if this is no request, but a part of the large write with that number. The judge
	// gives it that one's outcome.
	PartOf int `json:",omitempty"`
	// Expires is set if its bucket releases it ExpireAfter later.
	Expires bool `json:",omitempty"`
	// Status is zero if there was no answer. Unsent is set if there was not even a connection, or a multipart upload was never completed.
	Status  int
	Unsent  bool `json:",omitempty"`
	Version uint64
	// Flaw is anything wrong with the answer's form, and Note is what a failure said.
	Flaw, Note string `json:",omitempty"`
}

// Acknowledged reports whether the write was confirmed.
func (w *Write) Acknowledged() bool { return w.Status/100 == 2 }

// Refused reports whether the write is promised never to take effect.
func (w *Write) Refused() bool {
	return w.Unsent || w.Status/100 == 4 || w.Status == http.StatusInsufficientStorage
}

func (w *Write) String() string {
	return fmt.Sprintf("the %s of %s at %s (%v, status %d, version %d)", w.Kind, w.Name, w.Box, w.Span, w.Status, w.Version)
}

// A Memory is how a client keeps from going backwards.
type Memory string

const (
	Nothing Memory = "plain"
	Header  Memory = "header"
	ETag    Memory = "etag"
	Cookies Memory = "cookie"
)

// Foreign is the Content of bytes that nobody wrote under the name.
const Foreign = -1

// Call is the Method of a read that a service made for its client. It is held to the same promises.
const Call = "call"

// A Read is a GET or a HEAD, and what came of it.
type Read struct {
	Client    int
	Memory    Memory
	Name, Box string
	Span
	Method, Range string `json:",omitempty"`
	Pinned        uint64 `json:",omitempty"`
	// S3 is set for a read at that port. None pins its range by If-Match.
	S3 bool `json:",omitempty"`
	// Confirmed is set for an S3 read that a publisher's key signed. It gets what is current, or 503.
	Confirmed bool `json:",omitempty"`
	// Least is the version that the request's own header or ETag demanded.
	Least uint64 `json:",omitempty"`
	// Status is zero if there was no answer.
	Status        int
	Version       uint64
	Stale, Broken bool `json:",omitempty"`
	// Content is the number of the write whose bytes came, or zero if none did.
	Content    int    `json:",omitempty"`
	Flaw, Note string `json:",omitempty"`
}

// served reports whether the answer was about a version that has bytes.
func (r *Read) served() bool {
	return r.Status/100 == 2 || r.Status == http.StatusNotModified || r.Status == http.StatusRequestedRangeNotSatisfiable
}

func (r *Read) String() string {
	return fmt.Sprintf("%s client %d's %s of %s at %s (%v, pinned %d, range %q: status %d, version %d, stale %t, broken %t, %q)",
		r.Memory, r.Client, r.Method, r.Name, r.Box, r.Span, r.Pinned, r.Range, r.Status, r.Version, r.Stale, r.Broken, r.Note)
}

// An Outage is a box that is killed or paused, or else a cut.
type Outage struct {
	What  string
	Box   string   `json:",omitempty"`
	Sites []string `json:",omitempty"`
	// Beyond, if it is set, has the only sites from which Sites are parted.
	Beyond []string `json:",omitempty"`
	// LosesDisk is set if the box comes back with less than it had.
	LosesDisk bool `json:",omitempty"`
	Span
}

// parts reports whether the outage lies between two sites.
func (o Outage) parts(a, b string) bool {
	isBeyond := func(site string) bool {
		return !slices.Contains(o.Sites, site) && (o.Beyond == nil || slices.Contains(o.Beyond, site))
	}
	return slices.Contains(o.Sites, a) && isBeyond(b) || slices.Contains(o.Sites, b) && isBeyond(a)
}

// A Holding is one intact floor copy of one write. The disks are looked at now and then, so it is
// certain to have been there between two looks, and may have been from the look before to the look after.
type Holding struct {
	Write             int
	Box               string
	Possible, Certain Span
	// Destroyed is set if the test itself ended it. Exposed is when the system could first have known:
	// when the box was back, or when a read met the rot.
	Destroyed bool          `json:",omitempty"`
	Exposed   time.Duration `json:",omitempty"`
}

// A Change is a file's coming to a box's floor, or its going. The kernel reports every one, however brief, but not the file's bytes.
type Change struct {
	Write int
	// Upload tells apart the files of two writes that have the same bytes.
	Upload, Box string
	Came        bool `json:",omitempty"`
	// Destroyed is set if the test itself ended the copy.
	Destroyed bool `json:",omitempty"`
	// At is when the test heard of it.
	At time.Duration
}

// SiteOf gives the site of a box of `tidewater dev`.
func SiteOf(box string) string {
	site, _, _ := strings.Cut(box, "-")
	return site
}
