// Package session is the cookie that keeps a client from going backwards.
//
// A cookie can't list every version that a client has seen, and one ledger position
// for all of them would make a cut-off box refuse everything. So it lists the few
// highest versions by name, and one position stands for the rest. The highest are
// the ones that a box is likeliest not to have heard of.
package session

import (
	"encoding/base64"
	"encoding/binary"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

const (
	// maxPairs keeps the cookie near 200 bytes, which the client sends with every request.
	maxPairs = 12
	// nameHashBytes makes it vanishingly unlikely that two of one client's names share a pair.
	nameHashBytes  = 8
	maxPackedBytes = binary.MaxVarintLen64 + maxPairs*(nameHashBytes+binary.MaxVarintLen64)
	// attributes keeps the cookie for a year, on every path, and away from scripts.
	attributes = "; Path=/; Max-Age=31536000; HttpOnly"
)

// A Pair is the highest version of one name that the client has seen.
type Pair struct {
	NameHash uint64         `cbor:"1,keyasint,omitempty"`
	Version  object.Version `cbor:"2,keyasint,omitempty"`
}

// Versions is what one client has seen. The zero value has seen nothing.
type Versions struct {
	// Position is at or above every version seen of the names that have no pair.
	Position object.Version `cbor:"1,keyasint,omitempty"`
	// Pairs are each above Position, or unused and zero.
	Pairs [maxPairs]Pair `cbor:"2,keyasint"`
}

// Bound narrows q to the versions of q.Name that would not take the client backwards.
func (v *Versions) Bound(q *api.Query) {
	if pair := v.find(hash(q.Name)); pair != nil {
		q.MinVersion = max(q.MinVersion, pair.Version)
	} else {
		q.MinPosition = max(q.MinPosition, v.Position)
	}
}

// Note records that the client is about to see a version or a deletion, and reports whether that changed v.
func (v *Versions) Note(name object.Name, version object.Version) bool {
	if version <= v.Position {
		return false
	}
	nameHash := hash(name)
	if pair := v.find(nameHash); pair != nil {
		changed := version > pair.Version
		pair.Version = max(pair.Version, version)
		return changed
	}
	lowest := &v.Pairs[0]
	for i := range v.Pairs {
		if v.Pairs[i].Version < lowest.Version {
			lowest = &v.Pairs[i]
		}
	}
	// Whichever is lower, the newcomer or the lowest pair, is folded into the position.
	v.Position = max(v.Position, min(version, lowest.Version))
	if version > lowest.Version {
		*lowest = Pair{nameHash, version}
	}
	return true
}

func (v *Versions) find(nameHash uint64) *Pair {
	for i := range v.Pairs {
		if pair := &v.Pairs[i]; pair.NameHash == nameHash && pair.Version > v.Position {
			return pair
		}
	}
	return nil
}

// hash is 64-bit FNV-1a, written out because hash/fnv would allocate on every read.
func hash(name object.Name) uint64 {
	h := uint64(14695981039346656037)
	for i := range len(name) {
		h = (h ^ uint64(name[i])) * 1099511628211
	}
	return h
}

// A Cookie is the name of one network's cookie.
type Cookie string

// CookieOf names a network's cookie. Version numbers mean nothing in another network, and
// a client that brought them from an earlier one on the same host would be refused for ever.
func CookieOf(networkID string) Cookie {
	sum := binary.BigEndian.AppendUint32(nil, uint32(hash(object.Name(networkID))))
	return Cookie("tidewater-" + base64.RawURLEncoding.EncodeToString(sum))
}

// Parse reads a request's Cookie headers. A cookie that is absent or damaged has seen nothing.
func (c Cookie) Parse(headers []string) Versions {
	for _, header := range headers {
		for part := range strings.SplitSeq(header, ";") {
			if name, value, _ := strings.Cut(strings.TrimSpace(part), "="); name == string(c) {
				return unpack(value)
			}
		}
	}
	return Versions{}
}

// Format is the value of the Set-Cookie header that carries v.
func (c Cookie) Format(v *Versions) string {
	packed := binary.AppendUvarint(make([]byte, 0, maxPackedBytes), uint64(v.Position))
	for _, pair := range v.Pairs {
		if pair.Version > v.Position {
			packed = binary.BigEndian.AppendUint64(packed, pair.NameHash)
			packed = binary.AppendUvarint(packed, uint64(pair.Version-v.Position))
		}
	}
	text := append(append(make([]byte, 0, 2*maxPackedBytes), c...), '=')
	return string(append(base64.RawURLEncoding.AppendEncode(text, packed), attributes...))
}

func unpack(value string) Versions {
	var buffer [maxPackedBytes]byte
	if base64.RawURLEncoding.DecodedLen(len(value)) > len(buffer) {
		return Versions{}
	}
	size, err := base64.RawURLEncoding.Decode(buffer[:], []byte(value))
	position, n := binary.Uvarint(buffer[:size])
	if err != nil || n <= 0 {
		return Versions{}
	}
	v := Versions{Position: object.Version(position)}
	for i, rest := 0, buffer[n:size]; len(rest) > 0; i++ {
		if i == maxPairs || len(rest) <= nameHashBytes {
			return Versions{}
		}
		above, n := binary.Uvarint(rest[nameHashBytes:])
		if n <= 0 || position+above <= position {
			return Versions{}
		}
		v.Pairs[i] = Pair{binary.BigEndian.Uint64(rest), object.Version(position + above)}
		rest = rest[nameHashBytes+n:]
	}
	return v
}
