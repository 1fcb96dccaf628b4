package store

import (
	"encoding/binary"
	"hash/crc32"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// frameMagic begins each frame, so that those after a damaged one can be found. A length and a
	// checksum follow.
	frameMagic       = "\xf1\x00\x72\x5c"
	frameHeaderBytes = len(frameMagic) + 4 + crc32.Size
)

// A sidecar is what the disk knows of a copy besides its label and its bytes. Any part may be
// missing.
type sidecar struct {
	Upload object.UploadID `cbor:"1,keyasint"`
	// Intent is the publisher's signed description. The store does not read it.
	Intent []byte `cbor:"2,keyasint,omitempty"`
	// Hashes is empty for a copy of one chunk, whose record has its hash.
	Hashes object.ChunkHashes `cbor:"3,keyasint,omitempty"`
	// Name is what a copy with no intent was published as.
	Name object.Name `cbor:"4,keyasint,omitempty"`
}

func (s sidecar) isEmpty() bool { return s.Intent == nil && s.Hashes == nil }

// encodeFrame takes a sidecar, or a struct that begins with one.
func encodeFrame(s any) []byte {
	payload := wire.Encode(s)
	frame := binary.BigEndian.AppendUint32([]byte(frameMagic), uint32(len(payload)))
	frame = binary.BigEndian.AppendUint32(frame, crc32.ChecksumIEEE(payload))
	return append(frame, payload...)
}

// frameBytes is the length that a frame's header gives it.
func frameBytes(header []byte) int64 {
	return int64(frameHeaderBytes) + int64(binary.BigEndian.Uint32(header[len(frameMagic):]))
}

// checkFrame finds the frame at the start of data, and says whose it is. It is nil if it is torn or
// damaged. It decodes nothing, since a start comes here for every copy.
func checkFrame(data []byte) (frame []byte, upload object.UploadID) {
	const uploadAt = frameHeaderBytes + 3 // after CBOR's heads of the map, of its first key, and of that one's value
	const leastBytes = uploadAt + len(upload)
	if len(data) < leastBytes || frameBytes(data) < int64(leastBytes) || frameBytes(data) > int64(len(data)) {
		return nil, upload
	}
	frame = data[:frameBytes(data)]
	if crc32.ChecksumIEEE(frame[frameHeaderBytes:]) != binary.BigEndian.Uint32(frame[frameHeaderBytes-crc32.Size:]) {
		return nil, upload
	}
	return frame, object.UploadID(frame[uploadAt:])
}

// Intent returns the signed intent that came with an upload's file, or nil. Nothing has checked its
// signature.
func (f *Floor) Intent(upload object.UploadID) []byte { return f.sidecars.get(upload).Intent }

// NoteName remembers what a file with no intent was published as.
func (f *Floor) NoteName(upload object.UploadID, name object.Name) {
	_ = f.amendSidecar(upload, func(s *sidecar) bool {
		s.Name = name
		return s.Intent == nil
	})
}

// amendSidecar saves a change to the sidecar of a file that is here, if amend reports one.
func (f *Floor) amendSidecar(upload object.UploadID, amend func(*sidecar) bool) error {
	defer f.locks.lock(upload)()
	s := f.sidecars.get(upload)
	if f.find(upload).exists() && amend(&s) {
		return f.faults.note(f.sidecars.put(s))
	}
	return nil
}

// keepHashes gives a verified copy the chunk hashes that it lacks: an earlier format kept none, and
// a sidecar may rot.
func (f *Floor) keepHashes(rec object.Record, hashes object.ChunkHashes) {
	if rec.Chunks() > 1 && !rec.Matches(f.sidecars.get(rec.Upload).Hashes) {
		_ = f.amendSidecar(rec.Upload, func(s *sidecar) bool {
			s.Hashes = hashes
			return true
		})
	}
}
