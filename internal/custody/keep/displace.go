package keep

import (
	"context"
	"sync/atomic"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
)

// An upload may yet be refused or abandoned, so it deletes no trash file. It borrows from the room of demand copies,
// and trash files give that back once it is a version.

// arrivals are the bytes of the versions' copies that have come, and that trash files have yet to make way for.
type arrivals struct {
	bytes atomic.Int64
	wake  chan struct{}
}

// NoteCopy implements repair.Keepers.
func (k *TrustedHolder) NoteCopy(rec object.Record) {
	if k.shelf == nil {
		return
	}
	k.arrivals.bytes.Add(k.shelf.budget.Footprint(rec.Size))
	select {
	case k.arrivals.wake <- struct{}{}:
	default:
	}
}

// displaceTrash frees only as many bytes as have come, so that a shortage which has another cause keeps its grace.
func (k *TrustedHolder) displaceTrash(ctx context.Context) {
	var owed int64 // is negative after a file that was larger than what had come
	for {
		select {
		case <-k.arrivals.wake:
		case <-ctx.Done():
			return
		}
		owed += k.arrivals.bytes.Swap(0)
		freed := k.shelf.dropTrash(func(room store.SettledRoom) int64 {
			owed = min(owed, max(0, -room.Kept))
			return owed
		})
		owed -= freed
	}
}

// dropTrashFor makes way beforehand for a version's copy that would not fit even in the room of demand copies. It reports whether it has.
func (s *Shelf) dropTrashFor(bytes int64) bool {
	usage := s.budget.Usage()
	lacking := usage.Floor + usage.Kept + bytes - usage.Limit
	return lacking <= min(bytes, s.trashSize()) && s.dropTrash(func(room store.SettledRoom) int64 { return bytes - room.Floor }) > 0
}
