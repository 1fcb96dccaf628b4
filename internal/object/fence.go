package object

// A Fence keeps a write from replacing what was committed after its client left. The ledger tests it at the write's own position.
type Fence struct {
	// Position is in the ledger. The write may replace what was committed up to there.
	Position Version `cbor:"1,keyasint,omitempty"`
	// IsAwaited says that the client was waiting when the fence was given. It stays at its own box.
	IsAwaited bool `cbor:"-"`
}

// Admits reports whether the write may replace a name's newest record.
func (f Fence) Admits(newest Record) bool { return newest.Version <= f.Position }

// A Basis is what a request has read, and does not write. Its Fence covers that too.
type Basis struct {
	Name    Name   `cbor:"1,keyasint,omitempty"`
	Setting string `cbor:"2,keyasint,omitempty"`
	// Bucket stands for its publishes and releases.
	Bucket string `cbor:"3,keyasint,omitempty"`
}

// A Sender is the client of a write of one name, as the ledger needs to know it.
type Sender interface {
	// Fence is called before the write is proposed, and again whenever the ledger has turned it back. It may wait, until
	// giveUp is closed. An error ends the write.
	Fence(giveUp <-chan struct{}) (Fence, error)
	// Committed gives the version that the write has become, before that is acknowledged, or zero if the ledger has refused it.
	Committed(Version)
}
