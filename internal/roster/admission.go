package roster

// An Admission is the terms on which a box joins: those of its join token.
type Admission struct {
	// Token identifies the join token, and gives nothing of it away. It is empty for a box that came by none.
	Token string `cbor:"1,keyasint,omitempty"`
	// Boxes is how many the token may admit, or zero for any number.
	Boxes int `cbor:"2,keyasint,omitempty"`
	// DiskBytes is the most that the box is believed to have. If it is zero, that is what the box says as it first joins.
	DiskBytes int64 `cbor:"3,keyasint,omitempty"`
	// MadeUnix is when the token was made, in seconds.
	MadeUnix int64 `cbor:"4,keyasint,omitempty"`
	// AnyName says that the token is not for one name, which would admit nobody else once that was taken.
	// Field 5 said the opposite.
	AnyName bool `cbor:"6,keyasint,omitempty"`
}

// CanBeUsedUp reports whether joins bring the token to an end.
func (a Admission) CanBeUsedUp() bool { return a.Boxes > 0 || !a.AnyName }
