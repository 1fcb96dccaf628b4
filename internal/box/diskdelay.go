package box

import (
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/transport/liveness"
)

// diskDelay reads the data directory's label from the medium, and syncs it, which writes nothing. It returns the time that
// the read took, and the sync beyond the usual. Only time is measured here: a disk that fails is the floor's to notice.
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
	return max(read, time.Since(began)-liveness.UsualSync)
}
