package store

// Bytes on their way in or out are pending: an open upload's, a copy's that is not yet whole, or a
// file's that is being removed. They take room like any others, but may yet give it back, so
// nothing that can't be had again should be deleted on their account.

// MarkPending says that n more of the reserved bytes, or fewer if it is negative, are pending.
// Mark them before reserving them and unmark them after releasing them, so that they never seem
// settled.
func (b *Budget) MarkPending(n int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pending += n
}

// ReservePending is ReserveFloor for pending bytes.
func (b *Budget) ReservePending(n int64) error {
	b.MarkPending(n)
	err := b.ReserveFloor(n)
	if err != nil {
		b.MarkPending(-n)
	}
	return err
}

// ReleasePending gives back bytes that ReservePending took.
func (b *Budget) ReleasePending(n int64) {
	b.ReleaseFloor(n)
	b.MarkPending(-n)
}
