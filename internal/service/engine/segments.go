package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

const (
	moduleHeaderBytes = 8
	dataSection       = 11
	dataCountSection  = 12
	opI32Const        = 0x41
	opEnd             = 0x0b
	// maxGapBytes of zeros take less time to copy than one more segment takes to set up.
	maxGapBytes = 512
)

// mergeSegments returns a module that starts with the same memory, from fewer data segments.
// Go's linker leaves out every run of zeros, and so writes tens of thousands of segments;
// setting those up was half the cost of a call. A module that isn't of that plain kind, or
// isn't well formed, is returned as it is, for the engine to judge.
func mergeSegments(module []byte) []byte {
	for at := moduleHeaderBytes; at < len(module); {
		size, n := binary.Uvarint(module[at+1:])
		body := at + 1 + n
		// With a data count, code may refer to segments by their numbers.
		if n <= 0 || size > uint64(len(module)-body) || module[at] == dataCountSection {
			break
		}
		end := body + int(size)
		if module[at] == dataSection {
			merged, ok := mergeData(module[body:end])
			if !ok {
				break
			}
			return slices.Concat(module[:at+1], binary.AppendUvarint(nil, uint64(len(merged))), merged, module[end:])
		}
		at = end
	}
	return module
}

type segment struct {
	// head is its mode and the expression for its address, as they were written.
	head    []byte
	address uint64
	bytes   []byte
}

func mergeData(section []byte) (merged []byte, ok bool) {
	count, n := binary.Uvarint(section)
	if n <= 0 {
		return nil, false
	}
	var written, segments []segment
	rest := section[n:]
	end := uint64(0)
	for range count {
		var s segment
		s, rest, ok = cutSegment(rest)
		if !ok {
			return nil, false
		}
		written = append(written, s)
	}
	slices.SortFunc(written, func(a, b segment) int { return cmp.Compare(a.address, b.address) })
	for _, s := range written {
		if s.address < end { // where segments overlap, their order matters
			return nil, false
		}
		if last := len(segments) - 1; last >= 0 && s.address-end <= maxGapBytes {
			gap := make([]byte, s.address-end)
			segments[last].bytes = append(segments[last].bytes, gap...)
			segments[last].bytes = append(segments[last].bytes, s.bytes...)
		} else {
			segments = append(segments, s)
		}
		end = s.address + uint64(len(s.bytes))
	}
	merged = binary.AppendUvarint(nil, uint64(len(segments)))
	for _, s := range segments {
		merged = append(merged, s.head...)
		merged = binary.AppendUvarint(merged, uint64(len(s.bytes)))
		merged = append(merged, s.bytes...)
	}
	return merged, len(rest) == 0
}

// cutSegment reads an active segment of memory 0 whose address is a constant, and not negative.
func cutSegment(data []byte) (s segment, rest []byte, ok bool) {
	const (
		activeInMemory0 = 0
		signBit         = 0x40 // in a number's last byte
	)
	rest, ok = bytes.CutPrefix(data, []byte{activeInMemory0, opI32Const})
	if !ok {
		return s, nil, false
	}
	address, n := binary.Uvarint(rest)
	if n <= 0 || n > binary.MaxVarintLen32 || rest[n-1]&signBit != 0 {
		return s, nil, false
	}
	rest, ok = bytes.CutPrefix(rest[n:], []byte{opEnd})
	if !ok {
		return s, nil, false
	}
	head := data[:len(data)-len(rest)]
	size, n := binary.Uvarint(rest)
	if n <= 0 || size > uint64(len(rest)-n) {
		return s, nil, false
	}
	return segment{head: head, address: address, bytes: slices.Clip(rest[n : n+int(size)])}, rest[n+int(size):], true
}
