package peer

// Standing orders.
const (
	KindOrder Kind = 181 + iota
	KindOrderEnd
	KindOrderRegister
	KindParcel
)
