package s3

import (
	"net"
	"net/http"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A download that began with a stale answer may go on once the newest version is in reach, with
// nothing published meanwhile. Players may ask for bare ranges of any name, so the box remembers who began so.

const (
	// maxStaleStarts is one for each connection that a box can hold, in about 2 MB.
	maxStaleStarts = 12_000
	// staleStartLife is how long after its last stale answer a download is known. Tools give up sooner.
	staleStartLife = 2 * time.Minute
)

// staleStarts are keyed by a hash of the client and the name.
type staleStarts = lru.Cache[object.Hash, staleStart]

// A staleStart is the bytes with which a download began, and when it last got any.
type staleStart struct {
	root object.Hash
	used time.Time
}

func newStaleStarts() *staleStarts {
	starts, _ := lru.New[object.Hash, staleStart](maxStaleStarts) // fails only for a size below one
	return starts
}

// followDownload notes the answer to a HEAD or a first range, and refuses a bare later range that doesn't go with a stale one.
func (c *call) followDownload(answer *api.Answer) error {
	isOfDownload := c.r.Method == http.MethodHead || c.r.Header.Get("Range") != ""
	if !isOfDownload || c.isPinned() || !answer.Stale && c.staleStarts.Len() == 0 {
		return nil
	}
	address, _, _ := net.SplitHostPort(c.r.RemoteAddr)
	key := object.Sum([]byte(address + "\n" + c.r.UserAgent() + "\n" + string(c.name)))
	start, isKnown := c.staleStarts.Get(key)
	goesOn := isKnown && time.Since(start.used) < staleStartLife && c.asksForLaterRange()
	switch {
	case goesOn && start.root != answer.Record.Root:
		return object.Refuse(object.ConditionFailed, "this download of %s began with an older version, so this range would join two; begin it again", c.name)
	case answer.Stale && (goesOn || !c.asksForLaterRange()):
		c.staleStarts.Add(key, staleStart{root: answer.Record.Root, used: time.Now()})
	case isKnown:
		c.staleStarts.Remove(key)
	}
	return nil
}
