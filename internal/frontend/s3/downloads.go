package s3

import (
	"net"
	"net/http"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/byterange"
	"harborline.example/tidewater/internal/object"
)

// Stock tools ask for a large object's size, and then for its parts, and many don't check that those are of one version.
// They count on nothing but a publish changing the answer. Here a cut that begins or heals does too, so the box checks for them.

const (
	// leastPartBytes is S3's least part in an upload. Tools cut downloads alike.
	leastPartBytes = 5 << 20
	// downloadPause is longer than a tool goes without asking for another part, on any link that would carry them.
	downloadPause = 5 * time.Minute
	// maxDownloads are remembered, in about a megabyte.
	maxDownloads = 1024
)

var errSpliced = object.Refuse(object.NotNow, "this box can no longer give the version that this download began with; begin it again")

type downloader struct {
	address string
	name    object.Name
}

// A download is what a downloader was last told.
type download struct {
	version object.Version
	size    int64
	stale   bool
	at      time.Time
}

type downloads struct {
	latest *lru.Cache[downloader, download]
}

func newDownloads() downloads {
	latest, _ := lru.New[downloader, download](maxDownloads) // which fails only for a size of zero
	return downloads{latest: latest}
}

// admit refuses a part that a cut would make of another version than the rest of its download. A HEAD begins a new one.
func (d downloads) admit(r *http.Request, name object.Name, answer *api.Answer, now time.Time) error {
	address, _, _ := net.SplitHostPort(r.RemoteAddr)
	who := downloader{address: address, name: name}
	this := download{version: answer.Record.Version, size: answer.Record.Size, stale: answer.Stale, at: now}
	last, known := d.latest.Get(who)
	if !known || now.Sub(last.at) > downloadPause || r.Method == http.MethodHead {
		last = this
	}
	switch {
	case r.Method == http.MethodHead && this.size <= leastPartBytes:
		d.latest.Remove(who)
		return nil
	case r.Method != http.MethodHead && !isUncheckedPart(r.Header, last.size):
		return nil
	case this.version != last.version && (this.stale || last.stale):
		return errSpliced
	}
	d.latest.Add(who, this)
	return nil
}

func isUncheckedPart(h http.Header, size int64) bool {
	if h.Get("Range") == "" || h.Get("If-Match") != "" || h.Get("If-Range") != "" {
		return false
	}
	span, _ := byterange.Select(h.Get("Range"), size)
	isLast := span.Offset >= leastPartBytes && span.End() == size
	return span.Length >= leastPartBytes || isLast
}
