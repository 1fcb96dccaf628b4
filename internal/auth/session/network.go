package session

import (
	"encoding/binary"
	"encoding/hex"
	"strings"
	"unicode/utf8"
)

const (
	// CookiePrefix begins the name of every network's cookie.
	CookiePrefix = "tidewater-"
	// attributes keeps the cookie for a year, on every path, and away from scripts.
	attributes = "; Path=/; Max-Age=31536000; HttpOnly"
)

// A Network marks what clients keep, their cookies and ETags, as one network's. Version numbers mean
// nothing in another, and a client that brought them from an earlier one at the same address would be refused for ever.
type Network struct {
	mark string
	// HTTPS is set if the box is read that way, so that browsers send the cookie no other.
	HTTPS bool
}

// NetworkOf makes a short mark, of hexadecimal digits, from a network's ID.
func NetworkOf(id string) Network {
	return Network{mark: hex.EncodeToString(binary.BigEndian.AppendUint32(nil, uint32(hash(id)>>32)))}
}

// Mark is what stands for the network in an ETag.
func (n Network) Mark() string { return n.mark }

// ParseCookie reads a request's Cookie headers. A cookie that is absent or plainly damaged has seen nothing.
func (n Network) ParseCookie(headers ...string) Versions {
	for _, header := range headers {
		for part := range strings.SplitSeq(header, ";") {
			name, value, _ := strings.Cut(strings.TrimSpace(part), "=")
			mark, prefixed := strings.CutPrefix(name, CookiePrefix)
			if prefixed && mark == n.mark && wellFormed(value) {
				return Versions(value)
			}
		}
	}
	return ""
}

func wellFormed(value string) bool {
	return value != "" && len(value) <= maxBytes && utf8.ValidString(value)
}

// Cookie is the value of the Set-Cookie header that carries v.
func (n Network) Cookie(v Versions) string {
	if n.HTTPS {
		return CookiePrefix + n.mark + "=" + string(v) + attributes + "; Secure"
	}
	return CookiePrefix + n.mark + "=" + string(v) + attributes
}
