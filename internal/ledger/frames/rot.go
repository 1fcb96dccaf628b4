package frames

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"
)

// unwrittenBytes of zeros at a file's end are taken for a write whose length reached the disk, and whose content did not.
const unwrittenBytes = 8

// HasRotted reports whether Open would cut a file short for damage that is not a torn end, and so drop frames that may have been synced.
// A crash that kept a later write and lost an earlier one looks the same.
func HasRotted(path string) (bool, error) {
	rest, err := os.ReadFile(path)
	if err != nil {
		return false, err
	}
	for frame := firstFrame(rest); frame != nil && intact(frame); frame = firstFrame(rest) {
		rest = rest[len(frame):]
	}
	return isRot(rest), nil
}

// isRot is HasRotted for what follows a file's last good frame.
func isRot(rest []byte) bool {
	if len(rest) < headerBytes {
		return false
	}
	isWhole := firstFrame(rest) != nil && !bytes.HasSuffix(rest, make([]byte, unwrittenBytes))
	return isWhole || endsInAFrame(rest) || isFrameButForLength(rest)
}

// firstFrame is as much of data as its first header claims, or nil if there is less.
func firstFrame(data []byte) []byte {
	if len(data) < headerBytes {
		return nil
	}
	size := headerBytes + int64(binary.BigEndian.Uint32(data))
	if size > int64(len(data)) {
		return nil
	}
	return data[:size]
}

func endsInAFrame(data []byte) bool {
	for at := range data {
		if frame := firstFrame(data[at:]); len(frame) == len(data)-at && intact(frame) {
			return true
		}
	}
	return false
}

func isFrameButForLength(data []byte) bool {
	mended := slices.Clone(data)
	binary.BigEndian.PutUint32(mended, uint32(len(data)-headerBytes))
	return intact(mended)
}
