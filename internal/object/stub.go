package object

// A Stub is what is left of the versions that were erased from between two that are kept. The later one's record has it.
// None of them was a deletion, so the earlier one may still stand in for the later in a cut.
type Stub struct {
	_ struct{} `cbor:",toarray"`
	// Previous is the earlier one, and ReplacedAt the oldest of those that were erased.
	Previous, ReplacedAt Version
}

// Fallback is the version that may stand in for a record, or zero, and the position at which that stopped being the newest.
// It may be a deletion, or have been erased.
func (r *Record) Fallback() (previous, replacedAt Version) {
	if r.Stub != nil {
		return r.Stub.Previous, r.Stub.ReplacedAt
	}
	return r.Previous, r.Version
}

// Over is the record once a version just before it has been erased. A deletion leaves no stub, so nothing from before it comes back.
func (r Record) Over(released Record) Record {
	if previous, _ := r.Fallback(); previous == released.Version && !released.Deleted && !r.Deleted {
		r.Stub = new(Stub)
		r.Stub.Previous, r.Stub.ReplacedAt = released.Fallback()
	}
	return r
}
