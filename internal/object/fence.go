package object

// A Fence keeps a write from replacing what was committed after its client left. The ledger tests it at the write's own position.
type Fence struct {
	// Position is in the ledger. The write may replace what was committed up to there.
	Position Version `cbor:"1,keyasint,omitempty"`
	// Writer, unless zero, is one run of a box. The write may also replace a record that has the same, since that box keeps
	// their order itself. So rivals at one box commit together.
	Writer uint32 `cbor:"2,keyasint,omitempty"`
}

// Admits reports whether the write may replace a name's newest record.
func (f Fence) Admits(newest Record) bool {
	return newest.Version <= f.Position || f.Writer != 0 && f.Writer == newest.Writer
}

// A Sender is the client of a write of one name, as the ledger needs to know it.
type Sender interface {
	// Fence is called before the write is proposed, and again whenever the ledger has turned it back. It may wait, until
	// giveUp is closed. An error ends the write.
	Fence(giveUp <-chan struct{}) (Fence, error)
	// Committed gives the version that the write has become, before that is acknowledged.
	Committed(Version)
}
