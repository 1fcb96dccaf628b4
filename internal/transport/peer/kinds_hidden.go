package peer

// Reaching boxes that take no inbound connections.
const (
	KindIntroduce Kind = 9 + iota
	KindSummon
	KindVisit
	KindDialMe
)

// A Visit is the body of a KindVisit. The answer is the IP address that the visitor is seen at, or "".
type Visit uint8

const (
	Passing  Visit = iota // asks for nothing more
	Staying               // asks the box to be the visitor's NAT relay for a while
	Choosing              // asks the same of one that may decline, if it has its share
)
