// Package naming spreads word of the floor copies that the ledger does not name, such as those made with no leader in reach,
// so that nobody has to search for a copy. That word passes through ordinary boxes, so it is signed by the box that it is about.
package naming

import (
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/roster"
)

// A Signer makes this box's own signature, and checks any other box's.
type Signer interface {
	SignAsBox(message []byte) []byte
	VerifyBox(box roster.Member, message, signature []byte) bool
}

// A Catalog is what this package reads of the ledger.
type Catalog interface {
	Roster() *roster.Roster
	Summary() catalog.Summary
}

// idleWait is how long a loop with nothing to do sleeps. Any long time would do, since whatever brings it work wakes it.
const idleWait = time.Hour

// nudge wakes a loop, once for any number of nudges.
func nudge(loop chan<- struct{}) {
	select {
	case loop <- struct{}{}:
	default:
	}
}
