package object

// A Fence keeps a write from replacing what was committed after its client left. The ledger tests it at the write's own position.
type Fence struct {
	// Position is in the ledger. The write may replace what was committed up to there.
	Position Version `cbor:"1,keyasint,omitempty"`
	// Group is set if the write's box sends it with others of its name. It goes no farther than the leader.
	Group *Group `cbor:"151,keyasint,omitempty"`
	// Preceding is how many of that group the leader has put just before it in the log. It may replace those too.
	Preceding Version `cbor:"2,keyasint,omitempty"`
	// IsAwaited says that the client was waiting when the fence was given. It stays at its own box.
	IsAwaited bool `cbor:"-"`
}

// MaxGroup bounds a Group's Size.
const MaxGroup = 256

// A Group is some writes of one name, all awaited, that are to be committed in one step. Rank is a write's place in it, from zero.
type Group struct {
	_          struct{} `cbor:",toarray"`
	ID         uint64
	Rank, Size int
}

// Admits reports whether the write may replace a name's newest record, its group aside.
func (f Fence) Admits(newest Record) bool { return newest.Version <= f.Position }

// Follows reports whether a record is of the write's own group, given the write's position.
func (f Fence) Follows(r Record, position Version) bool { return r.Version+f.Preceding >= position }

// A Sender is the client of a write of one name, as the ledger needs to know it.
type Sender interface {
	// Fence is called before the write is proposed, and again whenever the ledger has turned it back. It may wait, until
	// giveUp is closed. An error ends the write.
	Fence(giveUp <-chan struct{}) (Fence, error)
	// Committed gives the version that the write has become, before that is acknowledged.
	Committed(Version)
}
