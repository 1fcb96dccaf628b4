package store

import (
	"bytes"
	"io/fs"
	"iter"
	"path"

	"harborline.example/tidewater/internal/transport/peer/wire"
)

// Each entry of a segment of the log is the segment's own name, a byte, and a frame. No publisher
// knows that name, so the entries after a damaged one can be found, and none that is planted in an object's bytes.

const (
	// The byte says whether an entry is the first of its append.
	beginsAppend    = '1'
	continuesAppend = '2'
	// sectorBytes is the least that a power cut leaves unwritten.
	sectorBytes = 512
)

func appendEntryHeader(data []byte, segmentPath string, isFirst bool) []byte {
	data = append(data, path.Base(segmentPath)...)
	if isFirst {
		return append(data, beginsAppend)
	}
	return append(data, continuesAppend)
}

// LoggedCopies yields the path and the bytes of each copy in a segment of the log. After a power
// cut these are on the disk as surely as its plain files are.
func LoggedCopies(segmentPath string, segment []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		copies, _ := parseSegment(segmentPath, segment)
		for _, c := range copies {
			if !yield(c.Path, c.Bytes) {
				return
			}
		}
	}
}

// parseSegment gives every intact entry, and says whether any other has damage that no power cut
// explains. An append begins only once the one before has been synced, so only the last can be torn.
func parseSegment(segmentPath string, data []byte) (copies []loggedCopy, hasRotted bool) {
	name := []byte(path.Base(segmentPath))
	headerBytes := len(name) + 1
	hasGap := false
	for at := 0; at < len(data); {
		var frame []byte
		if bytes.HasPrefix(data[at:], name) && at+headerBytes <= len(data) {
			frame, _ = checkFrame(data[at+headerBytes:])
		}
		if frame == nil {
			end := len(data)
			if next := bytes.Index(data[at+1:], name); next >= 0 {
				end = at + 1 + next
			}
			hasGap = true
			hasRotted = hasRotted || !mayBeTorn(data, at, end, headerBytes)
			at = end
			continue
		}
		hasRotted = hasRotted || hasGap && data[at+len(name)] == beginsAppend
		at += headerBytes + len(frame)
		c, err := wire.DecodeRow[loggedCopy](frame[frameHeaderBytes:])
		if err == nil && fs.ValidPath(c.Path) {
			copies = append(copies, c)
		}
	}
	return copies, hasRotted
}

// mayBeTorn reports whether a damaged stretch of a segment is cut short by its end, or has a sector that was never written.
func mayBeTorn(data []byte, from, to, headerBytes int) bool {
	frameAt := from + headerBytes
	if to == len(data) && (frameAt+frameHeaderBytes > to || frameBytes(data[frameAt:]) > int64(to-frameAt)) {
		return true
	}
	for at := from; at < to; {
		end := min(to, (at/sectorBytes+1)*sectorBytes)
		if len(bytes.Trim(data[at:end], "\x00")) == 0 {
			return true
		}
		at = end
	}
	return false
}
