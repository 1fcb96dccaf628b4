package wire

import (
	"errors"
	"reflect"
	"strconv"
)

// An empty element is one byte of CBOR, and may be hundreds in memory. So before anything is decoded, it is priced:
// the message says how many elements each list and map has, and the Go type says how large each would be.

// maxDepth is how deeply lists and maps may nest. It is the CBOR library's own limit.
const maxDepth = 32

// CBOR's major types, and the values of a head's low bits that say how many bytes of argument follow.
const (
	majorNumber   = 0
	majorNegative = 1
	majorBytes    = 2
	majorText     = 3
	majorList     = 4
	majorMap      = 5
	majorTag      = 6

	oneByteArgument   = 24
	eightByteArgument = 27
)

var (
	errCutShort = errors.New("it is cut short")
	errTooDeep  = errors.New("it is nested too deeply")
	errUnusual  = errors.New("it has a tag or an open-ended length, which no box sends")
)

// footprint is about the most memory that decoding data into a t takes, beside one copy of its strings.
func footprint(data []byte, t reflect.Type) (int, error) {
	s := scan{rest: data}
	err := s.value(shapeOf(t), 0)
	return s.bytes, err
}

// A scan adds up what a message's values would take, and makes none of them.
type scan struct {
	rest  []byte
	bytes int
}

// skipped is the shape of a value that the type has no place for.
var skipped shape

func (s *scan) value(into *shape, depth int) error {
	if into == nil {
		into = &skipped
	}
	s.bytes += into.bytes
	major, count, err := s.head()
	if err != nil || major < majorBytes || major > majorMap {
		return err
	}
	switch {
	case count > uint64(len(s.rest)):
		return errCutShort
	case major == majorBytes || major == majorText:
		s.rest = s.rest[count:]
		return nil
	case depth == maxDepth:
		return errTooDeep
	case major == majorList:
		return s.items(into, int(count), depth+1)
	}
	return s.entries(into, int(count), depth+1)
}

func (s *scan) items(into *shape, count, depth int) error {
	s.bytes += count * into.itemBytes
	for place := range count {
		if err := s.value(into.at(place), depth); err != nil {
			return err
		}
	}
	return nil
}

func (s *scan) entries(into *shape, count, depth int) error {
	s.bytes += count * into.entryBytes
	var digits [20]byte
	for range count {
		key := scan{rest: s.rest}
		if err := s.value(into.key, depth); err != nil {
			return err
		}
		if err := s.value(into.under(key.name(digits[:0])), depth); err != nil {
			return err
		}
	}
	return nil
}

// name takes a value that is known to be whole, and spells it as a field's name would be.
func (s *scan) name(digits []byte) []byte {
	major, argument, _ := s.head()
	switch major {
	case majorNumber:
		return strconv.AppendInt(digits, int64(argument), 10)
	case majorNegative:
		return strconv.AppendInt(digits, -1-int64(argument), 10)
	case majorBytes, majorText:
		return s.rest[:argument]
	}
	return nil
}

// head takes the start of a value: its major type, and its length or its number.
func (s *scan) head() (major byte, argument uint64, err error) {
	if len(s.rest) == 0 {
		return 0, 0, errCutShort
	}
	major = s.rest[0] >> 5
	low := s.rest[0] & 0x1f
	s.rest = s.rest[1:]
	if major == majorTag || low > eightByteArgument {
		return 0, 0, errUnusual
	}
	if low < oneByteArgument {
		return major, uint64(low), nil
	}
	width := 1 << (low - oneByteArgument)
	if len(s.rest) < width {
		return 0, 0, errCutShort
	}
	for _, b := range s.rest[:width] {
		argument = argument<<8 | uint64(b)
	}
	s.rest = s.rest[width:]
	return major, argument, nil
}
