package peer

// Custody by copyset.
const (
	KindCustodyProbe Kind = 211 + iota
	KindSecondProbe
	KindCustodyReport
	KindMove
	KindBundle
	KindVouch
	KindStandIn
)
