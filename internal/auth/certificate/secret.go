package certificate

import (
	"cmp"
	"crypto/hkdf"
	"crypto/sha256"
)

// Secret derives a key for some purpose from the network's certificate, or else from the box's own. Every box that serves that derives the same.
func (s *Store) Secret(purpose string) (key [sha256.Size]byte, err error) {
	root, err := deriveTicketKey(cmp.Or(s.shared.Load(), s.fromFiles()))
	if err != nil {
		return key, err
	}
	derived, err := hkdf.Key(sha256.New, root, nil, "tidewater "+purpose, sha256.Size)
	copy(key[:], derived)
	return key, err
}
