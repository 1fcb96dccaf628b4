package object

// A position is an epoch above an index. Only a forced recovery starts a new epoch.
const (
	indexBits = 40 // seven centuries at 50 entries a second
	// MaxEpoch keeps versions under 2^53, which JavaScript's numbers hold exactly.
	MaxEpoch = 1<<(53-indexBits) - 1
)

// Epoch is the number of the epoch that a position lies in.
func Epoch(position Version) uint64 { return uint64(position) >> indexBits }

// Opening is the first position of an epoch.
func Opening(epoch uint64) Version { return Version(epoch<<indexBits | 1) }
