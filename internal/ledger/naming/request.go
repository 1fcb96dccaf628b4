// Package naming keeps the ledger's names of each version's holders true, so that nobody has to search for a copy.
//
// With a leader in reach, a Courier carries the holders' signed requests up the tree, and the leader records them in
// batches. It never chooses a holder. With none in reach, a Board spreads word of the copies that could not be recorded.
// Both pass through ordinary boxes, so every statement is signed by the box that it is about.
package naming

import (
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// requestTicks is how many of the ledger's ticks a signature outlasts the one in which it was made.
const requestTicks = 2

// A Signer makes this box's own signature, and checks any other box's.
type Signer interface {
	SignAsBox(message []byte) []byte
	VerifyBox(box roster.Member, message, signature []byte) bool
}

// A Catalog is what this package reads of the ledger.
type Catalog interface {
	Roster() *roster.Roster
	Summary() catalog.Summary
	Lookup(object.Version) (object.Record, bool)
}

// A Consent is a box's word that it may be named as a holder of one version, by one sponsor.
type Consent struct {
	// Until is the last tick in which it may be used.
	Until     uint64 `cbor:"1,keyasint"`
	Signature []byte `cbor:"2,keyasint"`
}

// A request is a naming, and the word of the boxes that it needs.
type request struct {
	Naming catalog.Naming `cbor:"1,keyasint"`
	// Consent is that of the box that is named, or that resigns.
	Consent Consent `cbor:"2,keyasint"`
	// Sponsorship is the sponsor's signature, on the same statement.
	Sponsorship []byte `cbor:"3,keyasint,omitempty"`
	// Hops counts the boxes that have passed it on. It ends the circles that the tree may have for a moment.
	Hops int `cbor:"4,keyasint,omitempty"`
}

// statement is what is signed.
func statement(n catalog.Naming, until uint64) []byte {
	return wire.Encode([]any{"naming", n, until})
}

// isLive reports whether a request has not expired, and would change the catalogue. That is far cheaper than isSigned.
func (r request) isLive(c Catalog) bool {
	rec, found := c.Lookup(r.Naming.Version)
	sponsor, _ := c.Roster().Lookup(r.Naming.Sponsor)
	return found && r.Consent.Until >= c.Summary().Tick && r.Naming.Changes(rec, sponsor.Trusted)
}

// mayTeach reports whether a request has not expired, and could change the catalogue of a box that has other lineages or marks than
// this one. If the leader dropped it, its sponsor would never see its choice recorded, or never learn who is the rover.
func (r request) mayTeach(c Catalog) bool {
	rec, found := c.Lookup(r.Naming.Version)
	mayLack := r.Naming.MaySecond(rec, trustedIn(c.Roster())) || r.Naming.AsksToRove(rec)
	return found && r.Consent.Until >= c.Summary().Tick && mayLack
}

func trustedIn(members *roster.Roster) func(roster.Box) bool {
	return func(box roster.Box) bool {
		member, _ := members.Lookup(box)
		return member.Trusted
	}
}

// isSigned reports whether a request has the word of the box that it names, and of its sponsor if it has one.
func (r request) isSigned(members *roster.Roster, signer Signer) bool {
	message := statement(r.Naming, r.Consent.Until)
	signedBy := func(box roster.Box, signature []byte) bool {
		member, enrolled := members.Lookup(box)
		return enrolled && signer.VerifyBox(member, message, signature)
	}
	if !signedBy(r.Naming.Box, r.Consent.Signature) {
		return false
	}
	return r.Naming.Resigns() || signedBy(r.Naming.Sponsor, r.Sponsorship)
}

// author is the box whose allowance a request comes out of.
func (r request) author() roster.Box {
	if r.Naming.Resigns() {
		return r.Naming.Box
	}
	return r.Naming.Sponsor
}
