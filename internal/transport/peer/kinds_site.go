package peer

// Hints between the boxes of one site.
const (
	KindGuesses Kind = 191 + iota
	KindBooking
	KindCannotWrite
)
