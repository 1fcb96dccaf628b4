package box

import "harborline.example/tidewater/internal/sys/volatile"

// noteDir is where a voter keeps the note by which it knows its disk after a restart, or empty if there is no such place.
func (b *box) noteDir() string {
	if !b.self.Trusted {
		return ""
	}
	dir, err := volatile.Dir()
	if err != nil {
		b.log.Warn("this box will take each restart for a reboot, and so may wait longer to vote", "err", err)
	}
	return dir
}
