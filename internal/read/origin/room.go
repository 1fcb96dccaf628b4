package origin

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"sync"

	"golang.org/x/sync/semaphore"

	"harborline.example/tidewater/internal/object"
)

// The ledger tests a quota only when a fetch commits, and until then its bytes lie on three disks.
// So the fetches that a bucket has under way share one more quota's worth between them.

const (
	// roomShares is how finely that is divided. Shares and not bytes are counted, since the quota can change.
	roomShares = 1024
	// peekBytes of an answer with no length are read to learn it. A longer one takes its room as it comes.
	peekBytes = 1 << 20
	// An answer of roomlessBytes takes no room, so that a long one that has it all holds up no page or playlist.
	// There are only maxRequests at once.
	roomlessBytes = 64 << 10
)

// A room admits one bucket's fetches.
type room struct{ shares *semaphore.Weighted }

func newRoom() room { return room{shares: semaphore.NewWeighted(roomShares)} }

// admit waits until there is room for an answer's body, and returns it. Call leave once it is committed or given up.
// A quota of zero is none.
func (r room) admit(ctx context.Context, name object.Name, from *response, quotaBytes int64) (body io.Reader, leave func(), err error) {
	if quotaBytes == 0 {
		return from, func() {}, nil
	}
	body, size, err := measure(from)
	if err != nil {
		return nil, nil, err
	}
	if size > object.MaxVersionBytes {
		return nil, nil, failure(fmt.Sprintf("sent more than the %d bytes that an object may have", int64(object.MaxVersionBytes)), nil)
	}
	if size > quotaBytes {
		return nil, nil, errOverQuota(name)
	}
	if size <= roomlessBytes {
		return body, func() {}, nil
	}
	c := &reservedBody{room: r, name: name, from: body, quotaBytes: quotaBytes}
	c.held = c.sharesFor(size)
	waiting, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	err = r.shares.Acquire(waiting, c.held)
	if err != nil {
		return nil, nil, errBusy(name)
	}
	return c, c.leave, nil
}

// measure returns an answer's body and the least that its length can be.
func measure(from *response) (io.Reader, int64, error) {
	if from.ContentLength >= 0 {
		return from, from.ContentLength, nil
	}
	head, err := io.ReadAll(io.LimitReader(from, peekBytes))
	if err != nil {
		return nil, 0, err
	}
	if len(head) < peekBytes {
		return bytes.NewReader(head), int64(len(head)), nil
	}
	return io.MultiReader(bytes.NewReader(head), from), peekBytes, nil
}

// A reservedBody is a body, and the room that it holds. It fails once it is longer than the room that it can get.
type reservedBody struct {
	room
	name       object.Name
	from       io.Reader
	quotaBytes int64

	mu        sync.Mutex // a failed publish may still be reading when the claim is given up
	readBytes int64
	held      int64
	gone      bool
}

func (c *reservedBody) sharesFor(size int64) int64 {
	return int64(math.Ceil(roomShares * float64(size) / float64(c.quotaBytes)))
}

func (c *reservedBody) Read(p []byte) (int, error) {
	n, err := c.from.Read(p)
	noRoom := c.grow(n)
	if noRoom != nil {
		return 0, noRoom
	}
	return n, err
}

// grow takes room for more bytes. It never waits: two answers that each held half would wait for each other, and all the rest for them.
func (c *reservedBody) grow(moreBytes int) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readBytes += int64(moreBytes)
	if c.readBytes > c.quotaBytes {
		return errOverQuota(c.name)
	}
	more := c.sharesFor(c.readBytes) - c.held
	if more <= 0 {
		return nil
	}
	if c.gone || !c.shares.TryAcquire(more) {
		return errBusy(c.name)
	}
	c.held += more
	return nil
}

func (c *reservedBody) leave() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.gone = true
	c.shares.Release(c.held)
}

func errOverQuota(name object.Name) error {
	return object.Refuse(object.NoRoom, "the origin's %s is larger than its bucket's quota; raise that with: tidewater bucket %s --quota SIZE", name, name.Bucket())
}
