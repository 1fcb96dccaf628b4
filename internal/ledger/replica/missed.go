package replica

import "harborline.example/tidewater/internal/object"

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

// Unrecorded is the disk's error, for as long as the replica lacks something that it heard and could not record.
func (r *Replica) Unrecorded() error {
	if m := r.missed.Load(); m != nil && r.Position() < m.position {
		return m.err
	}
	return nil
}
