package peer

// OfLedger reports whether a kind of message commits entries, spreads them, or shows how fresh they are.
// Every box waits for those, so they wait behind no reader's messages at either end of a connection.
func (k Kind) OfLedger() bool { return k >= KindRaft && k <= KindLedgerPush || k == KindLedgerExcerpt }
