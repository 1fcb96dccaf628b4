// Package frames keeps a sequence of byte strings in a file that only grows.
// A crash can tear the end of such a file, so each frame has a length and a checksum.
package frames

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"syscall"

	"harborline.example/tidewater/internal/sys/blocking"
	"harborline.example/tidewater/internal/sys/durable"
	"harborline.example/tidewater/internal/sys/pagecache"
)

// A frame's header is the payload's length, and then a checksum.
const (
	lengthBytes = 4
	headerBytes = lengthBytes + crc32.Size
)

// A Place is where a frame lies in its file.
type Place struct {
	Offset int64
	Bytes  int // of the payload
}

// A File is a file of frames. Read and Sync may run beside one Append.
type File struct {
	file *os.File
	size int64
	// reserved is how far the file system has set room aside, or zero if that is not known.
	reserved int64
}

// Open opens or creates a file and shows visit each frame in turn. The file is cut
// short at the first frame that is damaged, or for which visit returns false.
func Open(path string, visit func(Place, []byte) bool) (*File, error) {
	return openAndCut(path, visit, func(*File) error { return nil })
}

// OpenKeepingRest is Open, but first saves what it cuts off in a file beside this one, unless that is a torn end.
func OpenKeepingRest(path string, visit func(Place, []byte) bool) (*File, error) {
	return openAndCut(path, visit, (*File).keepRest)
}

func (f *File) keepRest() error {
	all, err := os.ReadFile(f.file.Name())
	if err != nil {
		return err
	}
	rest := all[min(f.size, int64(len(all))):]
	frame := firstFrame(rest)
	if !isRot(rest) && (frame == nil || !intact(frame)) {
		return nil
	}
	return durable.WriteFile(fmt.Sprintf("%s.cut-%08x", f.file.Name(), crc32.ChecksumIEEE(rest)), rest)
}

func openAndCut(path string, visit func(Place, []byte) bool, beforeCut func(*File) error) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	pagecache.Drop(file) // memory may have frames whose sync failed, and which no later sync would write
	f := &File{file: file}
	if err := f.scan(visit, beforeCut); err != nil {
		return nil, errors.Join(fmt.Errorf("reading %s: %w", path, err), file.Close())
	}
	return f, nil
}

// Create makes an empty file, in place of any that is there.
func Create(path string) (*File, error) {
	return Open(path, func(Place, []byte) bool { return false })
}

// CheckAt fails if the file still exists, and its path no longer leads to it, as when its volume has been
// unmounted. A file that was to follow it would then be made on another volume, and be hidden when this one came back.
func (f *File) CheckAt(path string) error {
	held, err := f.file.Stat()
	if err != nil {
		return err
	}
	stat, known := held.Sys().(*syscall.Stat_t)
	if known && stat.Nlink == 0 {
		return nil
	}
	named, err := os.Stat(path)
	if err != nil || !os.SameFile(held, named) {
		return fmt.Errorf("%s no longer leads to the file that is open", path)
	}
	return nil
}

func (f *File) scan(visit func(Place, []byte) bool, beforeCut func(*File) error) error {
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	r := bufio.NewReader(f.file)
	for f.size+headerBytes <= info.Size() {
		header, err := r.Peek(headerBytes)
		if err != nil {
			return err
		}
		length := int64(binary.BigEndian.Uint32(header))
		if f.size+headerBytes+length > info.Size() {
			break
		}
		frame := make([]byte, headerBytes+length)
		if _, err := io.ReadFull(r, frame); err != nil {
			return err
		}
		if !intact(frame) || !visit(Place{f.size, int(length)}, frame[headerBytes:]) {
			break
		}
		f.size += int64(len(frame))
	}
	if f.size == info.Size() {
		return nil
	}
	if err := beforeCut(f); err != nil {
		return err
	}
	return f.file.Truncate(f.size)
}

// checksum covers the length too, so that a stretch of zeros is not a valid empty frame.
func checksum(frame []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(frame[:lengthBytes]), crc32.IEEETable, frame[headerBytes:])
}

func intact(frame []byte) bool {
	return binary.BigEndian.Uint32(frame[lengthBytes:]) == checksum(frame)
}

// Append adds a frame. It outlives the process at once, and a power cut after Sync.
func (f *File) Append(payload []byte) (Place, error) {
	frame := append(make([]byte, headerBytes, headerBytes+len(payload)), payload...)
	binary.BigEndian.PutUint32(frame, uint32(len(payload)))
	binary.BigEndian.PutUint32(frame[lengthBytes:], checksum(frame))
	if _, err := f.file.WriteAt(frame, f.size); err != nil {
		return Place{}, err
	}
	place := Place{f.size, len(payload)}
	f.size += int64(len(frame))
	return place, nil
}

// Read returns the frame at a place that Open or Append gave.
func (f *File) Read(place Place) ([]byte, error) {
	frame := make([]byte, headerBytes+place.Bytes)
	if _, err := f.file.ReadAt(frame, place.Offset); err != nil {
		return nil, err
	}
	if !intact(frame) {
		return nil, fmt.Errorf("%s is damaged at byte %d", f.file.Name(), place.Offset)
	}
	return frame[headerBytes:], nil
}

// Size is the file's length in bytes.
func (f *File) Size() int64 { return f.size }

// Sync makes the frames durable. A new file also needs durable.SyncDir.
func (f *File) Sync() error { return blocking.SyncData(f.file) }

// Close closes the file.
func (f *File) Close() error { return f.file.Close() }
