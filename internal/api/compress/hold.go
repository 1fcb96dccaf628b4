package compress

import (
	"context"
	"io"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// promptTime is how long memory is set aside for bytes that have been declared and have yet to come.
	promptTime = 10 * time.Second
	// An upload goes without variants once it has waited for memory for patience, and none has been given back for
	// as long. If the line is moving it waits on, up to maxWait for all of its body.
	patience = 30 * time.Second
	maxWait  = 2 * time.Minute
	// A fetch has readers waiting, and one of its bucket's few turns at the origin. Those matter more than its variants.
	fetchPatience = 2 * time.Second
	fetchMaxWait  = 5 * time.Second
	// retryPause is little beside the time that a megabyte takes to come and be compressed.
	retryPause = 20 * time.Millisecond
)

// A hold is an upload's body in memory. Its client sets the pace, so it keeps no more than has come, but for a moment at first.
type hold struct {
	blocks
	memory *memory
	// isFetch says that the body is an origin's.
	isFetch bool
	// wholeBytes is the memory that all of it needs, or zero if its length is not known.
	wholeBytes int64
	// waited is how long it has waited for memory.
	waited time.Duration

	mu sync.Mutex
	// taken is this upload's part of memory, of which its blocks need used.
	taken, used int64
}

// read gathers a body, and gives the error that ended it: io.EOF if it is whole. It gives nil if there is no memory for the rest.
func (h *hold) read(ctx context.Context, u api.Upload) error {
	defer h.memory.gathered(h)
	if u.Size > smallBytes {
		// All at once, or a crowd of honest uploads would each get a part, and none the whole.
		h.wholeBytes = u.Size - smallBytes
		if !h.take(ctx, h.wholeBytes, false) {
			return nil
		}
		defer time.AfterFunc(promptTime, h.trim).Stop()
	}
	most := int64(mostBytes)
	if u.Size >= 0 {
		most = u.Size
	}
	for h.size <= most {
		n := min(blockBytes, most+1-h.size) // one more, to see the end
		if !h.take(ctx, h.use(min(h.size+n, most)-smallBytes), true) {
			return nil
		}
		if err := h.fill(u.Body, n); err != nil {
			return err
		}
	}
	return nil
}

// use says how much memory is about to be needed, and returns how much of that has yet to be taken.
func (h *hold) use(bytes int64) (lacking int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.used = max(bytes, 0)
	return h.used - h.taken
}

func (h *hold) take(ctx context.Context, bytes int64, piecemeal bool) bool {
	if bytes <= 0 {
		return true
	}
	// Not in turn: a large upload that waited for a slow one would hold up all the small ones that fit beside it.
	for !h.memory.tryTake(h, h.held(), bytes, piecemeal) {
		if h.hasWaitedEnough() || !sleep.For(ctx, retryPause) {
			return false
		}
		h.waited += retryPause
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.taken += bytes
	return true
}

func (h *hold) held() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.taken
}

func (h *hold) hasWaitedEnough() bool {
	if h.isFetch {
		return h.waited >= fetchMaxWait || h.waited >= fetchPatience && !h.memory.hasMoved(fetchPatience)
	}
	return h.waited >= maxWait || h.waited >= patience && !h.memory.hasMoved(patience)
}

// trim gives back the memory that is not in use.
func (h *hold) trim() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.taken > h.used {
		h.memory.give(h.taken - h.used)
		h.taken = h.used
	}
}

func (h *hold) release() {
	h.use(0)
	h.trim()
}

// Read gives the bytes once, and then lets their memory go, however long the rest of the body takes.
func (h *hold) Read(p []byte) (int, error) {
	n, err := h.pieces.Read(p)
	if err == io.EOF {
		h.release()
	}
	return n, err
}
