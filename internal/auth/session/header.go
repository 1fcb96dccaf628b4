package session

import (
	"iter"
	"strings"
)

// Cookies yields the names and values in a Cookie header. A client that follows RFC 2965, as Java's does,
// puts each value in quotes and its attributes after it, as in name="value";$Path="/". Neither is part of the cookie.
func Cookies(header string) iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		for cookie := range strings.SplitSeq(header, ";") {
			name, value, _ := strings.Cut(strings.TrimSpace(cookie), "=")
			if isAttribute(name) {
				continue
			}
			if !yield(name, unquoted(value)) {
				return
			}
		}
	}
}

func isAttribute(name string) bool {
	return name == "$Version" || name == "$Path" || name == "$Domain" || name == "$Port"
}

func unquoted(value string) string {
	if len(value) >= len(`""`) && value[0] == '"' && value[len(value)-1] == '"' {
		return value[1 : len(value)-1]
	}
	return value
}
