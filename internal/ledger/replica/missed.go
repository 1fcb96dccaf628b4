package replica

import (
	"errors"
	"time"

	"harborline.example/tidewater/internal/object"
)

// lateAfter is how long entries may wait for the disk while the box goes on answering without them. It
// fits, with a lease, in the ten seconds within which a version must be visible.
const lateAfter = 2 * time.Second

var errLate = errors.New("the disk has taken over 2 s to sync the ledger's newest entries")

// A miss is a position that is known to be committed, and the error that kept it from the disk.
type miss struct {
	position object.Version
	err      error
}

// Missed notes that the disk would not take what leads to a committed position. It returns err, which may be nil.
func (r *Replica) Missed(position object.Version, err error) error {
	if err != nil {
		r.missed.Store(&miss{position, err})
	}
	return err
}

// Unrecorded is the disk's error, for as long as the replica lacks something that it heard, and could not record or is late in syncing.
func (r *Replica) Unrecorded() error {
	if since := r.writingSince.Load(); since != nil && time.Since(*since) > lateAfter {
		return errLate
	}
	if m := r.missed.Load(); m != nil && r.Position() < m.position {
		return m.err
	}
	return nil
}
