package repair

import (
	"context"

	"harborline.example/tidewater/internal/object"
)

// A copy keeps its slot for as long as its link takes, so on a thin one the shared slots are all taken, with a long line behind them.
// Each kind of copy therefore has a few slots of its own as well, and waits only for copies that are as pressing and about as long.

const (
	// sharedSlots is how many copies of any kind a box fetches at once. Links are shared out by Pull.
	sharedSlots = 64
	// slotsPerKind is how many more it fetches of each kind. They are few, since each slows the rest.
	slotsPerKind = 4
	// The sizeClasses end at one chunk, and then each at sizeClassFactor times the last: 1 MiB and 16 MiB. The fourth has no end.
	sizeClasses     = 4
	sizeClassFactor = 16
)

// A need is why a copy is fetched.
type need int

const (
	anotherCopy need = iota
	secondCopy       // its source has the last. That is the asker's word, so it must not share slots with mending
	mending          // this box's own copy is corrupt
	needs
)

// copySlots bounds the copies that a box fetches at once.
type copySlots struct {
	shared chan struct{}
	ofKind [needs][sizeClasses]chan struct{}
}

func newCopySlots() *copySlots {
	s := &copySlots{shared: make(chan struct{}, sharedSlots)}
	for why := range needs {
		for class := range sizeClasses {
			s.ofKind[why][class] = make(chan struct{}, slotsPerKind)
		}
	}
	return s
}

// acquire takes a shared slot or one of the copy's kind, whichever comes free first.
func (s *copySlots) acquire(ctx context.Context, why need, bytes int64) (leave func(), err error) {
	own := s.ofKind[why][sizeClass(bytes)]
	select {
	case own <- struct{}{}:
		return func() { <-own }, nil
	case s.shared <- struct{}{}:
		return func() { <-s.shared }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func sizeClass(bytes int64) int {
	class := 0
	for end := int64(object.ChunkBytes); bytes > end && class < sizeClasses-1; end *= sizeClassFactor {
		class++
	}
	return class
}
