package object

// An Opinion is a trusted box's word, to a box that is behind, on whether the entries that it lacks bear on reads of one name.
type Opinion int

const (
	NoOpinion Opinion = iota
	Unchanged
	Changed
)

// TokenPrefix begins the ledger's settings that hold tokens. They bear on every read of a private bucket.
const TokenPrefix = "token/"
