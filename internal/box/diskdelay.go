package box

import (
	"time"

	"harborline.example/tidewater/internal/custody/store"
)

// usualSync is how long a sync may take at a disk that is well, and busy with publishes.
const usualSync = 250 * time.Millisecond

// diskDelay reads the data directory's label from the medium, and syncs it, which writes nothing. It returns the time that
// the read took, and the sync beyond usualSync. Only time is measured here: a disk that fails is the floor's to notice.
func (b *box) diskDelay() time.Duration {
	store.Uncache(b.volume, labelFile)
	began := time.Now()
	file, err := b.volume.Open(labelFile)
	if err != nil {
		return time.Since(began)
	}
	defer file.Close()
	_, _ = file.ReadAt(make([]byte, 1), 0)
	read := time.Since(began)
	_ = file.Sync()
	return max(read, time.Since(began)-usualSync)
}
