package usage

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"harborline.example/tidewater/internal/sys/durable"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// keptFiles is a week and a day. They go by their count and not their age, so that a wrong clock erases nothing.
	keptFiles = 8 * 24
	// maxAppendedBytes is what a file may grow by before it is rewritten: about a minute of a busy box.
	maxAppendedBytes = 256 << 10
	// A frame begins with the length and the CRC-32 of its sheet.
	frameHeaderBytes = 8
)

// files is a folder with a file for each hour in which something was read. A file is a series of sheets, which add up.
// Each second's is appended with no sync, and now and then their sum atomically takes their place.
type files struct {
	dir    string
	anchor durable.Anchor
	// roomBytes is how much may be appended to the open hour's file. It is zero while that may end in half a frame.
	roomBytes int
}

func newFiles(dir string) *files { return &files{dir: dir, anchor: durable.AnchorOf(dir)} }

func (f *files) path(h hour) string { return filepath.Join(f.dir, strconv.FormatInt(int64(h), 10)) }

// open is read for the hour that is to be added to.
func (f *files) open(h hour) (sheet, error) {
	f.roomBytes = 0
	return f.read(h)
}

// read adds up an hour's file, as far as it is whole.
func (f *files) read(h hour) (sheet, error) {
	sum := newSheet()
	data, err := os.ReadFile(f.path(h))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !durable.Damaged(err) {
		return sum, err
	}
	for {
		s, rest, ok := cutFrame(data)
		if !ok {
			return sum, nil
		}
		sum.add(s)
		data = rest
	}
}

func frame(s sheet) []byte {
	body := wire.Encode(s)
	header := binary.BigEndian.AppendUint32(nil, uint32(len(body)))
	header = binary.BigEndian.AppendUint32(header, crc32.ChecksumIEEE(body))
	return append(header, body...)
}

func cutFrame(data []byte) (s sheet, rest []byte, ok bool) {
	if len(data) < frameHeaderBytes {
		return s, nil, false
	}
	length := uint64(binary.BigEndian.Uint32(data))
	checksum := binary.BigEndian.Uint32(data[frameHeaderBytes/2:])
	rest = data[frameHeaderBytes:]
	if length > uint64(len(rest)) || crc32.ChecksumIEEE(rest[:length]) != checksum {
		return s, nil, false
	}
	s, err := wire.DecodeRow[sheet](rest[:length])
	return s, rest[length:], err == nil
}

func (f *files) mayAppend() bool { return f.roomBytes > 0 }

func (f *files) append(h hour, s sheet) error {
	data := frame(s)
	leftBytes := f.roomBytes - len(data)
	f.roomBytes = 0
	file, err := os.OpenFile(f.path(h), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	err = errors.Join(err, file.Close())
	if err == nil {
		f.roomBytes = leftBytes
	}
	return err
}

func (f *files) rewrite(h hour, s sheet) error {
	f.roomBytes = 0
	if err := f.anchor.Check(); err != nil {
		return err
	}
	if err := os.Mkdir(f.dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := durable.WriteFile(f.path(h), frame(s)); err != nil {
		return err
	}
	f.roomBytes = maxAppendedBytes
	return f.removeFarthestFrom(h)
}

// removeFarthestFrom leaves keptFiles. A clock that was wrong may have left some on either side.
func (f *files) removeFarthestFrom(now hour) error {
	entries, err := os.ReadDir(f.dir)
	var hours []hour
	for _, entry := range entries {
		if h, err := strconv.ParseInt(entry.Name(), 10, 32); err == nil {
			hours = append(hours, hour(h))
		}
	}
	distance := func(h hour) int { return int(max(h-now, now-h)) }
	slices.SortFunc(hours, func(a, b hour) int { return distance(a) - distance(b) })
	for _, h := range hours[min(len(hours), keptFiles):] {
		err = errors.Join(err, os.Remove(f.path(h)))
	}
	return err
}
