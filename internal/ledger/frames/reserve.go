package frames

import (
	"io/fs"
	"syscall"
)

const (
	// reserveBytes is room for some hundreds of erasures, or some hours of ticks.
	reserveBytes = 256 << 10
	// topUpBytes of it are used before the file system is asked again.
	topUpBytes = 8 << 10
)

// Reserve has the file system set room aside for the next frames, where no other writer can take it. It reports false if the disk is full.
func (f *File) Reserve() (hasRoom bool) {
	if f.reserved == 0 {
		f.reserved = f.allocated()
	}
	from := max(f.reserved, f.size)
	if from-f.size > reserveBytes-topUpBytes {
		return true
	}
	if err := allocate(f.file, from, f.size+reserveBytes-from); IsFull(err) {
		return false
	}
	f.reserved = f.size + reserveBytes // or the file system can't do this, and is not asked again soon
	return true
}

// Unreserve gives back the room of a file that will grow no more.
func (f *File) Unreserve() {
	_ = f.file.Truncate(f.size) // if the room stays taken, it goes with the file
	f.reserved = 0
}

func (f *File) allocated() int64 {
	info, err := f.file.Stat()
	if err != nil {
		return 0
	}
	return allocatedBytes(info)
}

func allocatedBytes(info fs.FileInfo) int64 {
	const blockBytes = 512
	return info.Sys().(*syscall.Stat_t).Blocks * blockBytes
}
