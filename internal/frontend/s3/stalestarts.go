package s3

import (
	"net"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A download that began with a stale answer may go on once the newest version is in reach, with
// nothing published meanwhile. Players may ask for bare ranges of any name, so the box remembers who began so.

// maxStaleStarts is one for each connection that a box can hold, in about 2 MB.
const maxStaleStarts = 12_000

// staleStarts has the root of the bytes with which each download began, by a hash of the client and the name.
// None lapses, since a download may be resumed days later.
type staleStarts = lru.Cache[object.Hash, object.Hash]

func newStaleStarts() *staleStarts {
	starts, _ := lru.New[object.Hash, object.Hash](maxStaleStarts) // fails only for a size below one
	return starts
}

// followDownload notes the answer to a read from the start, and refuses a bare later range that doesn't go with a stale one.
func (c *call) followDownload(answer *api.Answer) error {
	if c.isPinned() || !answer.Stale && c.staleStarts.Len() == 0 {
		return nil
	}
	key := c.downloadKey()
	root, isKnown := c.staleStarts.Get(key)
	isLater := c.asksForLaterRange()
	switch {
	case isLater && isKnown && root != answer.Record.Root:
		return object.Refuse(object.ConditionFailed, "this download of %s began with an older version, so this range would join two; begin it again", c.name)
	case answer.Stale && !isLater:
		c.staleStarts.Add(key, answer.Record.Root)
	case !answer.Stale && isKnown:
		c.staleStarts.Remove(key)
	}
	return nil
}

// downloadKey is the same for all of a client's reads of a name. A proxy's clients differ by the address that it passes on.
// That is only the request's word, so its connection's address counts too.
func (c *call) downloadKey() object.Hash {
	address, _, _ := net.SplitHostPort(c.r.RemoteAddr)
	forwardedFor, _, _ := strings.Cut(c.r.Header.Get("X-Forwarded-For"), ",")
	return object.Sum([]byte(strings.Join([]string{address, forwardedFor, c.r.UserAgent(), string(c.name)}, "\n")))
}
