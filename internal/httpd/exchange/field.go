package exchange

import (
	"encoding/binary"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// A Field is a line of a header.
type Field struct{ Name, Value string }

// Is reports whether the field has a name, in any case.
func (f *Field) Is(name string) bool {
	return len(f.Name) == len(name) && strings.EqualFold(f.Name, name)
}

// IsHopByHop reports whether a field is about an HTTP/1.1 connection.
func (f *Field) IsHopByHop() bool {
	return f.Is("Connection") || f.Is("Keep-Alive") || f.Is("Proxy-Connection") || f.Is("Transfer-Encoding") || f.Is("Upgrade")
}

// IsValidValue is httpguts.ValidHeaderFieldValue, but skips eight bytes at a time while none is a control character.
func IsValidValue(value string) bool {
	const each = 0x0101010101010101
	for len(value) >= 8 {
		word := binary.LittleEndian.Uint64([]byte(value[:8]))
		// A byte's top bit is set by the first if it is below a space, and by the second if it is DEL.
		if ((word-' '*each)|(word+each)|word)&(0x80*each) != 0 {
			break
		}
		value = value[8:]
	}
	return httpguts.ValidHeaderFieldValue(value)
}
