package object

// MaxGivenUpWrites bounds those that one write names.
const MaxGivenUpWrites = 32

// A WriteMark is what a client says of a write of one name, since a proxy may repeat that write, or hold it back after the client has left.
type WriteMark struct {
	// ID is the same in every try of the write.
	ID ReceiptID `cbor:"1,keyasint"`
	// GivenUp are the client's earlier writes of the name that it has stopped waiting for. None of them takes effect after this one.
	GivenUp []ReceiptID `cbor:"2,keyasint,omitempty"`
	// Name is the write's, and Erased is the version that it erases, if any. They stay at its own box.
	Name   Name    `cbor:"-"`
	Erased Version `cbor:"-"`
}

// A WriteOutcome is what became of a marked write's first try, and so of all. One that its client gave up is refused with Conflict.
type WriteOutcome struct {
	_ struct{} `cbor:",toarray"`
	// Position is where it took effect, unless it was refused.
	Position Version
	Refused  Reason
}

// WriteIDOf is the ID of a client's write of a name. It equals none of another name's, and none of a service's call.
func WriteIDOf(name Name, clientsID string) ReceiptID {
	sum := Sum([]byte("\x00write\x00" + string(name) + "\x00" + clientsID))
	return ReceiptID(sum[:])
}
