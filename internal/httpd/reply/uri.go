package reply

import (
	"fmt"
	"strings"
)

// URI escapes a Location's bytes that a browser would. It leaves escapes as they are.
func URI(text string) string {
	var out strings.Builder
	for _, c := range []byte(text) {
		if c <= ' ' || c > '~' || c == '"' || c == '<' || c == '>' {
			fmt.Fprintf(&out, "%%%02X", c)
		} else {
			out.WriteByte(c)
		}
	}
	return out.String()
}
