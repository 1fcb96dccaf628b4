package session

import (
	"encoding/binary"
	"encoding/hex"
)

// A Network marks what clients keep, their cookies and ETags, as one network's. Version numbers mean
// nothing in another, and a client that brought them from an earlier one at the same address would be refused for ever.
type Network struct {
	mark string
	// HTTPS is set if the box is read that way, so that browsers send the cookie no other.
	HTTPS bool
	// History, if set, tells which of a client's positions were given up.
	History History
	// Visits, if set, merges a browser's cookies whichever connections it uses.
	Visits *Visits
}

// NetworkOf makes a short mark, of hexadecimal digits, from a network's ID.
func NetworkOf(id string) Network {
	return Network{mark: hex.EncodeToString(binary.BigEndian.AppendUint32(nil, uint32(hash(id)>>32)))}
}

// Mark is what stands for the network in an ETag.
func (n Network) Mark() string { return n.mark }
