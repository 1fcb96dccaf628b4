package session

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"strings"
	"unicode/utf8"

	"harborline.example/tidewater/internal/object"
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
	mark, oldMark string
	upgradedAt    func() object.Version // nil if it never had an old build
}

// NetworkOf makes a short mark, of hexadecimal digits, from a network's ID.
func NetworkOf(id string) Network {
	return Network{mark: hex.EncodeToString(binary.BigEndian.AppendUint32(nil, uint32(hash(id)>>32))), oldMark: oldMarkOf(id)}
}

// UpgradedAt is n for a network that had old builds up to a position, which is the highest there is while it still has.
func (n Network) UpgradedAt(position func() object.Version) Network {
	n.upgradedAt = position
	return n
}

// sharedWithOld reports whether an old build may have served a version.
func (n Network) sharedWithOld(v object.Version) bool {
	return n.upgradedAt != nil && v < n.upgradedAt()
}

// Mark is what stands for the network in a version's ETag. The old builds have none, and a version's ETag never changes.
func (n Network) Mark(v object.Version) string {
	if n.sharedWithOld(v) {
		return ""
	}
	return n.mark
}

// Owns reports whether an ETag with this mark and version is the network's.
func (n Network) Owns(mark string, v object.Version) bool { return mark == n.mark || mark == n.Mark(v) }

// ParseCookie reads a request's Cookie headers. A cookie that is absent or plainly damaged has seen nothing.
func (n Network) ParseCookie(headers ...string) (v Versions) {
	var old object.Version
	for _, header := range headers {
		for part := range strings.SplitSeq(header, ";") {
			name, value, _ := strings.Cut(strings.TrimSpace(part), "=")
			switch mark, ours := strings.CutPrefix(name, CookiePrefix); {
			case ours && mark == n.mark && v == "" && len(value) <= maxBytes && utf8.ValidString(value):
				v = Versions(value)
			case ours && mark == n.oldMark:
				old = highestIn(value)
			}
		}
	}
	return v.atLeast(old)
}

// Cookie is the value of the Set-Cookie header that carries v.
func (n Network) Cookie(v Versions) string {
	if n.sharedWithOld(math.MaxUint64 - 1) { // as will be every version to come
		return CookiePrefix + n.oldMark + "=" + oldCookie(v.Highest()) + attributes
	}
	return CookiePrefix + n.mark + "=" + string(v) + attributes
}
