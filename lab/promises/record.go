//go:build linux

package main

import (
	"compress/gzip"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"sync"
	"time"
)

// A Record is all that the judge sees. Times are seconds since the run began, on one monotonic clock.
type Record struct {
	Setup  Setup
	Ops    []*Op
	Faults []*Fault
	Copies []*Copy // in the order in which the kernel saw them, on all the disks
	Kept   []*Copy // the intact files under kept/, in the end
	Parts  []*Part
	Stalls []*Stall
	Sequel *Record // what came after the end, if versions were then given up
}

// Setup is what was run.
type Setup struct {
	Seed    uint64
	Command string
	Sites   map[string]string // by box
	Trusted []string
	Hidden  []string `json:",omitempty"` // the sites that take no connection from outside
}

// An Op is one request and its answer.
type Op struct {
	ID int
	// Kind is get, head, put, delete, release, deploy, rollback or versions; an order (private, revoke, expire, site, quota);
	// or one of those with rules of their own: copy, browse (at a host name), pull and purged (through an origin) and leased (soon to expire);
	// call, escape and runaway (of a service); fetch, watch and list (by a command); join (of ranges); forge and search (by a thief);
	// misuse (of a token or a host name); rules (a release with some) and visit (to its site); boxes (that are ready);
	// top (how much a count of reads grew); voters (as a box names them); adopted (what lost+found has in the end);
	// tiles (a deploy of a large release); expect (a wait for a site to be whole); backup and restore (each a command);
	// or, in the opening, syncs and order-syncs (what a put or an order had synced), ride (in a flood) and summon (a call that is only demand).
	Kind   string
	Box    string  //
	Name   string  // bucket/key, or only the bucket
	Client string  `json:",omitempty"` // a client that remembers what it has seen
	Style  string  `json:",omitempty"` // how: header, etag, browser (ignores the tag of a 404), cookie, parallel (cookies too) or plain
	S3     bool    `json:",omitempty"`
	Final  bool    `json:",omitempty"` // part of the reading back at the end
	T0, T1 float64 // just before the request, and just after the last of the answer
	THead  float64 `json:",omitempty"` // when the headers came
	// A put's connection was opened between these.
	Dialled, Connected float64 `json:",omitempty"`

	// What was sent.
	Exact    uint64         `json:",omitempty"` // ?version=
	Min      uint64         `json:",omitempty"` // Tidewater-Min-Version
	Held     uint64         `json:",omitempty"` // the version of the tag in If-None-Match, If-Range or If-Match
	IfAbsent bool           `json:",omitempty"`
	IfRange  bool           `json:",omitempty"`
	Range    string         `json:",omitempty"`
	Accept   string         `json:",omitempty"` // Accept-Encoding
	Link     string         `json:",omitempty"` // for a private bucket: none, good, elsewhere, brief or revoked
	LinkEnds float64        `json:",omitempty"` // when a brief link had surely expired
	Revoker  int            `json:",omitempty"` // the op that revoked the link's token
	Sent     int            `json:",omitempty"` // the content of a put
	Bytes    int            `json:",omitempty"` // its size, if a quota counts it
	Large    int            `json:",omitempty"` // its size, if it is kept in parts
	Chunked  bool           `json:",omitempty"` // it was sent with no length
	AtHost   bool           `json:",omitempty"` // at its bucket's host name, by HTTP/3 if the box takes that
	Site     string         `json:",omitempty"` // that is expected to have a prefix
	Torn     bool           `json:",omitempty"` // the client hung up before the end of the body
	Hurried  bool           `json:",omitempty"` // or after it, without waiting for the answer
	Garbled  string         `json:",omitempty"` // the header of an S3 put that is wrong
	Waits    int            `json:",omitempty"` // Prefer: wait=
	ByDate   bool           `json:",omitempty"` // Held is the version of the date in If-Modified-Since
	Bare     bool           `json:",omitempty"` // an S3 download sends no If-Match
	Signer   string         `json:",omitempty"` // of an S3 read: byPublishersKey or byReadersKey
	Query    string         `json:",omitempty"` // for an origin
	Cookies  int            `json:",omitempty"` // how many were sent
	JarBytes int            `json:",omitempty"` // and their size
	Files    map[string]int `json:",omitempty"` // the contents of a deploy, by name
	InParts  bool           `json:",omitempty"` // by a multipart upload
	Framing  string         `json:",omitempty"` // of the origin's answer
	Want     int            `json:",omitempty"` // the content that the origin has, or 0 if that is meant for one reader; in the sequel, one from before it
	Deployed uint64         `json:",omitempty"` // the release that has a leased name
	Until    float64        `json:",omitempty"` // when that release may first expire
	Began    uint64         `json:",omitempty"` // the version of the HEAD, for a range of a download in parts
	ReadyAt  float64        `json:",omitempty"` // when the box was asked whether it was ready, and said so
	RiderOf  string         `json:",omitempty"` // the site whose --riders range the client was in
	Reads    int            `json:",omitempty"` // that were served between two questions to top
	Others   []string       `json:",omitempty"` // the boxes at which a command may carry on
	Takedown uint64         `json:",omitempty"` // the deletion that came after an abandoned purge

	// What came back.
	Fallback bool             `json:",omitempty"` // the bytes are those of the site's fallback
	Status   int              // 0 if nothing did
	HTTP2    bool             `json:",omitempty"`
	HTTP3    bool             `json:",omitempty"`
	Err      string           `json:",omitempty"`
	Detail   string           `json:",omitempty"` // a refusal's
	Flaw     string           `json:",omitempty"` // what is malformed about the answer
	Version  uint64           `json:",omitempty"`
	Stale    bool             `json:",omitempty"`
	Got      int              `json:",omitempty"` // the content that the bytes are of; wrongBytes; or 0 if they can't tell
	Whole    bool             `json:",omitempty"`
	Encoding string           `json:",omitempty"`
	Digest   string           `json:",omitempty"` // of a whole br answer, which the standard library can't decode
	Shared   bool             `json:",omitempty"` // a shared cache may keep it
	Noted    bool             `json:",omitempty"` // the client took the answer in, before its next request
	Listing  map[uint64]int   `json:",omitempty"` // contents by version; 0 is a deletion
	Dates    map[uint64]int64 `json:",omitempty"` // an S3 listing's, in milliseconds
	Upload   string           `json:",omitempty"` // how the id of an adopted upload ends
	Position uint64           `json:",omitempty"` // a listing's
	Service  uint64           `json:",omitempty"` // the version of the service that answered
	Ran      int              `json:",omitempty"` // the content of the module that did
	Parts    []uint64         `json:",omitempty"` // the versions of a download's HEAD and ranges
	Source   string           `json:",omitempty"` // box, site or remote
	Rules    int              `json:",omitempty"` // the content of the index, in the release whose rules these are
	Boxes    []string         `json:",omitempty"` // that were named as ready, or had synced a put's bytes
	Logged   []string         `json:",omitempty"` // and those that had then synced their ledgers
	Counted  int              `json:",omitempty"` // how many more reads top gave the second time
	UnkeptAt float64          `json:",omitempty"` // when no trusted box was found to have an acknowledged put
	Session  bool             `json:",omitempty"` // it had the origin's cookie
	etag     string
	date     string
	cookies  []*http.Cookie
}

const wrongBytes = -1

// wantsBytes is true of reads, and of the kinds of GET that have rules of their own.
func (o *Op) wantsBytes() bool {
	return o.isRead() || o.Kind == "browse" || o.Kind == "pull" || o.Kind == "purged" || o.Kind == "leased" || o.Kind == "visit" || o.Kind == "ride"
}

// mayBeAnothers is true where another box than the one named may have answered.
func (o *Op) mayBeAnothers() bool {
	return o.Kind == "call" || o.Kind == "summon" || o.Kind == "fetch" || o.Kind == "watch"
}

func (o *Op) keepsCookies() bool { return o.Style == "cookie" || o.Style == "parallel" }
func (o *Op) isRead() bool       { return o.Kind == "get" || o.Kind == "head" }
func (o *Op) hasBytes() bool     { return o.Status == 200 || o.Status == 206 }
func (o *Op) isNear() bool       { return o.hasBytes() && (o.Source == "box" || o.Source == "site") }
func (o *Op) acked() bool        { return o.Status >= 200 && o.Status < 300 }
func (o *Op) refused() bool      { return o.Status >= 400 && o.Status < 500 || o.Status == 507 }

// A Fault is something that the check did, or that happened to a box. It took effect between T0 and T1.
type Fault struct {
	// Kind is kill, stop (by SIGTERM), pause, died, up, cut (which replaces the last; with no sites it heals), wipe, old, rot, rot-ledger,
	// slow (a box), metered (some sites) or roll (restarts, one at a time), from T0 to T1,
	// crowd, hang or full (of a disk, from T0 to T1), recovery, shut-out (revoked, and left running), retired,
	// stayed (though ordered out), episode, stuck, panic, end or restless (if the moves then never came to rest);
	// or, from T0 to T1 in the opening, flood, outage, silence, demand, rescue or lie (by a stolen box, to some sites).
	Kind   string
	T0, T1 float64
	Box    string   `json:",omitempty"`
	Sites  []string `json:",omitempty"`
	From   []string `json:",omitempty"` // the sites that a cut parts those from, if not all the rest
	Used   int      `json:",omitempty"` // bytes on a full disk, or in a flooded box's memory
	Limit  int      `json:",omitempty"` // and its budget
	Skew   int64    `json:",omitempty"` // seconds by which the wall clock of a box that is up is wrong
	Note   string   `json:",omitempty"`
}

// A Copy is a change to the files under a box's floor/.
type Copy struct {
	// What is made or deleted (by the box); lost, rotted or restored (by the check); found (in lost+found, in the sequel); kept (under kept/, in the end); or mark, which is where an op was acknowledged.
	What    string
	T       float64
	Box     string `json:",omitempty"`
	File    string `json:",omitempty"`
	Content int    `json:",omitempty"`
	Op      int    `json:",omitempty"`
}

// A Part is a content that is a stretch of a large one, and was found as a floor file.
type Part struct{ Content, Of, From, To int }

// A Stall is a time in which the machine could not run the check, had no idle core, or was slow to sync.
type Stall struct {
	Kind   string
	T0, T1 float64
}

// A line of a saved record has one of these.
type line struct {
	Setup *Setup `json:",omitempty"`
	Op    *Op    `json:",omitempty"`
	Fault *Fault `json:",omitempty"`
	Copy  *Copy  `json:",omitempty"`
	Kept  *Copy  `json:",omitempty"`
	Part  *Part  `json:",omitempty"`
	Stall *Stall `json:",omitempty"`
	// All the lines after this one are the sequel's.
	Sequel bool `json:",omitempty"`
}

func (r *Record) add(l line) {
	switch {
	case r.Sequel != nil:
		r.Sequel.add(l)
	case l.Sequel:
		r.Sequel = &Record{}
	case l.Setup != nil:
		r.Setup = *l.Setup
	case l.Op != nil:
		r.Ops = append(r.Ops, l.Op)
	case l.Fault != nil:
		r.Faults = append(r.Faults, l.Fault)
	case l.Copy != nil:
		r.Copies = append(r.Copies, l.Copy)
	case l.Kept != nil:
		r.Kept = append(r.Kept, l.Kept)
	case l.Part != nil:
		r.Parts = append(r.Parts, l.Part)
	case l.Stall != nil:
		r.Stalls = append(r.Stalls, l.Stall)
	}
}

// A recorder writes a record as gzipped JSON lines. The judge reads only that file.
type recorder struct {
	mu     sync.Mutex
	began  time.Time
	file   *os.File
	zip    *gzip.Writer
	closed bool
	err    error
}

func newRecorder(path string) (*recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	return &recorder{began: time.Now(), file: file, zip: zip}, nil
}

func (r *recorder) now() float64 { return float64(time.Since(r.began).Microseconds()) / 1e6 }

func (r *recorder) write(l line) {
	text, _ := json.Marshal(l)
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.closed && r.err == nil {
		_, r.err = r.zip.Write(append(text, '\n'))
	}
}

func (r *recorder) close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	for _, err := range []error{r.err, r.zip.Close(), r.file.Close()} {
		if err != nil {
			return err
		}
	}
	return nil
}

func load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	record := &Record{}
	for lines := json.NewDecoder(zip); ; {
		var l line
		if err := lines.Decode(&l); err == io.EOF {
			return record, nil
		} else if err != nil {
			return nil, err
		}
		record.add(l)
	}
}
