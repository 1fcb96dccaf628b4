package session

import (
	"encoding/base64"
	"encoding/binary"
	"strings"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// The builds from before release 0.1.0 have another cookie: one position, and some pairs of a name's hash and a
// higher version. A client must not go backwards between an old box and a new, so each is told the highest
// version that the other has shown. That may cost a refusal at a box that is behind, but never the promise.

const (
	oldHashBytes = 8
	// oldCookieBytes holds the position and twelve pairs.
	oldCookieBytes = binary.MaxVarintLen64 + 12*(oldHashBytes+binary.MaxVarintLen64)
)

// oldMarkOf is what follows CookiePrefix in the old cookie's name.
func oldMarkOf(networkID string) string {
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, uint32(fnv(networkID))))
}

func oldCookie(position object.Version) string {
	return base64.RawURLEncoding.EncodeToString(binary.AppendUvarint(nil, uint64(position)))
}

// highestIn reads an old cookie's value.
func highestIn(value string) object.Version {
	var buffer [oldCookieBytes]byte
	if base64.RawURLEncoding.DecodedLen(len(value)) > len(buffer) {
		return 0
	}
	size, err := base64.RawURLEncoding.Decode(buffer[:], []byte(value))
	position, n := binary.Uvarint(buffer[:size])
	if err != nil || n <= 0 {
		return 0
	}
	highest := position
	for rest := buffer[n:size]; len(rest) > oldHashBytes; rest = rest[oldHashBytes+n:] {
		var above uint64
		if above, n = binary.Uvarint(rest[oldHashBytes:]); n <= 0 {
			return 0
		}
		highest = max(highest, position+above)
	}
	return object.Version(highest)
}

// atLeast is v for a client that may have seen any name up to a position.
func (v Versions) atLeast(position object.Version) Versions {
	if position == 0 {
		return v
	}
	t, least := v.split().holding(position)
	if t.cells == "" {
		t.cells = strings.Repeat(least, 2*rowCells)
	}
	for at := 0; at < len(t.cells); at += t.width {
		if t.cells[at:][:t.width] < least {
			t.cells = t.cells[:at] + least + t.cells[at+t.width:]
		}
	}
	return t.join()
}

// betweenBoxes is Versions in a call to a service. An old box reads and writes only the first two fields.
type betweenBoxes struct {
	Position object.Version `cbor:"1,keyasint,omitempty"`
	Pairs    []struct {
		Version object.Version `cbor:"2,keyasint"`
	} `cbor:"2,keyasint,omitempty"`
	Text string `cbor:"3,keyasint,omitempty"`
}

// MarshalCBOR gives a form that an old box can read too.
func (v Versions) MarshalCBOR() ([]byte, error) {
	return wire.Encode(betweenBoxes{Position: v.Highest(), Text: string(v)}), nil
}

// UnmarshalCBOR takes an old box's form too.
func (v *Versions) UnmarshalCBOR(data []byte) error {
	sent, err := wire.Decode[betweenBoxes](data)
	for _, pair := range sent.Pairs {
		sent.Position = max(sent.Position, pair.Version)
	}
	if *v = Versions(sent.Text); *v == "" {
		*v = v.atLeast(sent.Position)
	}
	return err
}
