package s3

import (
	"net"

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
	address, _, _ := net.SplitHostPort(c.r.RemoteAddr)
	key := object.Sum([]byte(address + "\n" + c.r.UserAgent() + "\n" + string(c.name)))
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
