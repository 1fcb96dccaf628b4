package catalog

import "encoding/binary"

// A coder moves fields to bytes, which leaves them zero, or back again. So one list of fields serves both ways.
type coder struct {
	data                  []byte
	isReading, isCutShort bool
}

func newWriter(mark byte) coder {
	const usualBytes = 176
	return coder{data: append(make([]byte, 0, usualBytes), mark)}
}

func number[N ~uint8 | ~uint32 | ~uint64 | ~int64](c *coder, field *N) {
	if !c.isReading {
		c.data = binary.AppendVarint(c.data, int64(*field))
		*field = 0
		return
	}
	value, length := binary.Varint(c.data)
	c.isCutShort = c.isCutShort || length <= 0
	c.data = c.data[max(length, 0):]
	*field = N(value)
}

// has writes whether something is so, or reads it.
func (c *coder) has(isSo bool) bool {
	var bit uint8
	if isSo {
		bit = 1
	}
	number(c, &bit)
	return bit != 0 || isSo && !c.isReading
}

func (c *coder) flag(field *bool) { *field = c.has(*field) && c.isReading }

// optional returns what to code of a field that may be nil. A writer gets a copy, since others may have the same pointer.
func optional[T any](c *coder, field **T) *T {
	switch {
	case !c.has(*field != nil):
		return nil
	case c.isReading:
		*field = new(T)
		return *field
	}
	value := **field
	*field = nil
	return &value
}

func (c *coder) fixed(field []byte) {
	if c.isReading {
		copy(field, c.take(uint64(len(field))))
		return
	}
	c.data = append(c.data, field...)
	clear(field)
}

func text[S ~string](c *coder, field *S) {
	length := uint64(len(*field))
	number(c, &length)
	if c.isReading {
		*field = S(c.take(length))
		return
	}
	c.data = append(c.data, *field...)
	*field = ""
}

func (c *coder) take(length uint64) []byte {
	if length > uint64(len(c.data)) {
		c.isCutShort = true
		return nil
	}
	taken := c.data[:length]
	c.data = c.data[length:]
	return taken
}
