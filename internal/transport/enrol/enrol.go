// Package enrol is how a box gets its certificate, and keeps it current.
//
// A new box has an address and a join token. The token pins the network's authority, so the new box
// can tell a trusted box from an ordinary one, or from an impostor, before it shows the token. An
// ordinary box is never shown it, and can only refer the new box to trusted ones.
package enrol

import (
	"crypto/tls"
	"io"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// maxMessageBytes is many times the largest honest application or answer.
	maxMessageBytes = 32 << 10
	// visitTimeout bounds one visit, which includes a write to the ledger.
	visitTimeout = 15 * time.Second
	// A box remembers this many trusted boxes, and this many each of its site-mates and of any others.
	trustedSeeds = 8
	otherSeeds   = 3
)

// An application asks for a certificate. An empty one asks only for a referral.
type application struct {
	Token  string        `cbor:"1,keyasint,omitempty"`
	Member roster.Member `cbor:"2,keyasint,omitzero"`
	Key    []byte        `cbor:"3,keyasint,omitempty"`
	// Proof is Key's signature on the connection's challenge. Without it, anyone with
	// a token could rewrite a member's entry by quoting that member's public key.
	Proof []byte `cbor:"4,keyasint,omitempty"`
	// Reclaims asks only for the certificate of the member that has Key, and needs no Token.
	Reclaims bool `cbor:"64,keyasint,omitempty"`
}

// An answer with no grant and no reason is a referral to the trusted boxes among its seeds.
type answer struct {
	Grant  *identity.Grant `cbor:"1,keyasint,omitempty"`
	Seeds  []roster.Member `cbor:"2,keyasint,omitempty"`
	Reason object.Reason   `cbor:"3,keyasint,omitempty"`
	Detail string          `cbor:"4,keyasint,omitempty"`
}

// challenge is known only to the two ends of one connection (RFC 5705).
func challenge(conn *tls.Conn) ([]byte, error) {
	const label = "tidewater join 1"
	state := conn.ConnectionState()
	material, err := state.ExportKeyingMaterial(label, nil, 32)
	return append([]byte(label), material...), err
}

func receive[T any](r io.Reader, message *T) (err error) {
	*message, err = wire.Read[T](io.LimitReader(r, maxMessageBytes))
	return err
}

// Seeds picks the few members that self should remember, to find the network again with an empty
// disk. Each box picks differently, and a box's picks seldom change when the roster does.
func Seeds(self roster.Member, members *roster.Roster) []roster.Member {
	var trusted, mates, rest []roster.Member
	for _, m := range members.Members() {
		m.DiskBytes = 0
		m.Draining = false
		isHidden := m.Hidden()
		m.Reach = m.Reach.OnlyLocal()
		switch {
		case m.Box == self.Box:
		case m.Site == self.Site:
			mates = append(mates, m)
		case !m.Trusted && !isHidden:
			rest = append(rest, m)
		}
		if m.Trusted && m.Box != self.Box {
			trusted = append(trusted, m)
		}
	}
	key := roster.Score(self.Box, 0)
	seeds := roster.Pick(trusted, key, trustedSeeds)
	for _, m := range slices.Concat(roster.Pick(mates, key, otherSeeds), roster.Pick(rest, key, otherSeeds)) {
		if !slices.Contains(seeds, m) {
			seeds = append(seeds, m)
		}
	}
	return seeds
}
