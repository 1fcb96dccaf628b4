package s3

import (
	"net"
	"net/http"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/byterange"
	"harborline.example/tidewater/internal/object"
)

// Stock tools ask for a large object's size, and then for its parts, and many don't check that those are of one version.
// A publish changes the answer, and so does a cut that begins or heals. So the box checks for them.

const (
	// leastPartBytes is S3's least part in an upload. Tools cut downloads alike.
	leastPartBytes = 5 << 20
	// Every tool's parts are of whole mebibytes, unless its user has chosen otherwise.
	partUnit = 1 << 20
	// downloadPause is longer than a tool goes without asking for another part, on any link that would carry them.
	downloadPause = 5 * time.Minute
	// healWait is how long a download may wait for its own version to come back in reach.
	healWait = 30 * time.Second
	// maxDownloads are remembered, in about a megabyte.
	maxDownloads = 1024
)

// refuseSplice is the answer to a downloader whose last bytes came some time ago. A cut may soon heal, so at first it may try again. But some
// tools do that for longer than a download is remembered, so then they are told what the condition that they left out would have told them.
func refuseSplice(ago time.Duration) error {
	reason := object.NotNow
	if ago > healWait {
		reason = object.ConditionFailed
	}
	return object.Refuse(reason, "this box can no longer give the version that this download began with; begin it again")
}

type downloader struct {
	address string
	name    object.Name
}

func downloaderOf(r *http.Request, name object.Name) downloader {
	address, _, _ := net.SplitHostPort(r.RemoteAddr)
	return downloader{address: address, name: name}
}

// A download is what a downloader was last told.
type download struct {
	version object.Version
	size    int64
	stale   bool
	at      time.Time
	// isSized is set if it began with a HEAD, as a tool's does.
	isSized bool
	// part is the latest that was given, and isMany is set if others were too.
	part   object.Span
	isMany bool
}

// isSplicedBy reports whether the next part would not fit those before it. A range that follows a publish may as well be a new read,
// which is owed the new version. So that is refused only if it looks in every way like a tool's, and the file could come out wrong.
func (d download) isSplicedBy(next download) bool {
	switch {
	case next.version == d.version:
		return false
	case next.stale || d.stale:
		return true
	}
	endsOnUnit := next.part.End()%partUnit == 0 || next.part.End() == d.size
	isToolsPart := d.isSized && next.part.Offset%partUnit == 0 && endsOnUnit && next.part.Length < d.size
	return isToolsPart && (next.isMany || next.size != d.size)
}

type downloads struct {
	mu     sync.Mutex // a download's parts come at once
	latest *lru.LRU[downloader, download]
}

func newDownloads() *downloads {
	latest, _ := lru.NewLRU[downloader, download](maxDownloads, nil) // which fails only for a size of zero
	return &downloads{latest: latest}
}

// admit refuses a part that would be of another version than the rest of its download. A HEAD begins a new one.
func (d *downloads) admit(r *http.Request, name object.Name, answer *api.Answer, now time.Time) error {
	who := downloaderOf(r, name)
	this := download{version: answer.Record.Version, size: answer.Record.Size, stale: answer.Stale, at: now}
	d.mu.Lock()
	defer d.mu.Unlock()
	if r.Method == http.MethodHead {
		d.begin(who, this)
		return nil
	}
	last, known := d.latest.Get(who)
	if !known || now.Sub(last.at) > downloadPause {
		last = this
	}
	part, unchecked := uncheckedPart(r.Header, last.size)
	if !unchecked {
		return nil
	}
	this.isSized = last.isSized
	this.part = part
	this.isMany = last.isMany || last.part.Length > 0 && last.part != part
	if last.isSplicedBy(this) {
		return refuseSplice(now.Sub(last.at))
	}
	d.latest.Add(who, this)
	return nil
}

// begin notes a HEAD. One of the same version may be another client's at that address, so it forgets no parts.
func (d *downloads) begin(who downloader, this download) {
	if this.size <= leastPartBytes {
		d.latest.Remove(who)
		return
	}
	this.isSized = true
	if last, _ := d.latest.Peek(who); last.version == this.version && this.at.Sub(last.at) <= downloadPause {
		this.part = last.part
		this.isMany = last.isMany
	}
	d.latest.Add(who, this)
}

// admitCopy refuses to copy a range of a source that is longer than its copier was told. The ranges were cut for that size, and would leave the end out.
func (d *downloads) admitCopy(r *http.Request, source *object.Record, now time.Time) error {
	if r.Header.Get(headerCopySource+"-Range") == "" || r.Header.Get(headerCopySource+"-If-Match") != "" {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	who := downloaderOf(r, source.Name)
	told, known := d.latest.Get(who)
	if !known || !told.isSized || now.Sub(told.at) > downloadPause {
		return nil
	}
	if source.Size > told.size {
		return object.Refuse(object.ConditionFailed, "%s is longer than this box said when it was last asked; begin the copy again", source.Name)
	}
	told.at = now
	d.latest.Add(who, told)
	return nil
}

// isUnchecked reports whether a request is for a range, of whichever version.
func isUnchecked(h http.Header) bool {
	return h.Get("Range") != "" && h.Get("If-Match") == "" && h.Get("If-Range") == ""
}

// uncheckedPart is the range that a request asks for, if it may be part of a download, and has no condition.
func uncheckedPart(h http.Header, size int64) (span object.Span, ok bool) {
	if !isUnchecked(h) {
		return span, false
	}
	span, _ = byterange.Select(h.Get("Range"), size)
	isLast := span.Offset >= leastPartBytes && span.End() == size
	return span, span.Length >= leastPartBytes || isLast
}
