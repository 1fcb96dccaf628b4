package origin

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"

	"golang.org/x/sync/semaphore"

	"harborline.example/tidewater/internal/object"
)

// The ledger tests a quota only when a fetch commits, and until then its bytes lie on three disks.
// So the fetches that a bucket has under way share one more quota's worth between them.

const (
	// roomShares is how finely that is divided. Shares and not bytes are counted, since the quota can change.
	roomShares = 1024
	// peekBytes of an answer with no length are read to learn it. A longer one is taken to be as long as it may be.
	peekBytes = 1 << 20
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
	if size > object.MaxBytes {
		return nil, nil, failure(fmt.Sprintf("sent more than the %d bytes that an object may have", object.MaxBytes), nil)
	}
	if size > quotaBytes {
		return nil, nil, errOverQuota(name)
	}
	if size < 0 {
		size = object.MaxBytes
	}
	shares := int64(math.Ceil(roomShares * min(1, float64(size)/float64(quotaBytes))))
	waiting, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	err = r.shares.Acquire(waiting, shares)
	if err != nil {
		return nil, nil, errBusy(name)
	}
	from.left = 0 // the wait was not the origin's slowness
	return &withinQuota{name: name, from: body, left: quotaBytes}, func() { r.shares.Release(shares) }, nil
}

// measure returns an answer's body and its length, or -1 if that is long and unknown.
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
	return io.MultiReader(bytes.NewReader(head), from), -1, nil
}

// A withinQuota is a body that fails once it is longer than the whole quota.
type withinQuota struct {
	name object.Name
	from io.Reader
	left int64
}

func (b *withinQuota) Read(p []byte) (int, error) {
	n, err := b.from.Read(p)
	b.left -= int64(n)
	if b.left < 0 {
		return 0, errOverQuota(b.name)
	}
	return n, err
}

func errOverQuota(name object.Name) error {
	return object.Refuse(object.NoRoom, "the origin's %s is larger than its bucket's quota; raise that with: tidewater bucket %s --quota SIZE", name, name.Bucket())
}
