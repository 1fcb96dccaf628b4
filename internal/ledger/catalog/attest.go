package catalog

import (
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// attestedKey is the setting in which the leader names each checkpoint.
const attestedKey = "ledger/checkpoint"

// An Attestation says which catalogue the log leads to. A box that has come to another must take this one.
type Attestation struct {
	Position object.Version `cbor:"1,keyasint"`
	Manifest tables.Hash    `cbor:"2,keyasint"`
	// First is the Position of the ledger's first attestation. Until then a box may have acknowledged what the others refused.
	First object.Version `cbor:"3,keyasint"`
}

// Attest is the command that names a checkpoint, in a ledger that has got as far as the summary.
func (s Summary) Attest(m tables.Manifest) Command {
	a := Attestation{Position: CheckpointOf(m).Mark.Position, Manifest: m.Hash()}
	a.First = a.Position
	if s.Attested != nil {
		a.First = s.Attested.First
	}
	return Command{Op: OpSet, ID: NewRequestID(), Until: s.Tick + 1, Key: attestedKey, Value: encodeRow(a)}
}

// Attestation is the latest of the present epoch, or zero. A forced recovery makes one box's catalogue the right one.
func (s Summary) Attestation() Attestation {
	if s.Attested == nil || object.Epoch(s.Attested.Position) != object.Epoch(s.Mark.Position) {
		return Attestation{}
	}
	return *s.Attested
}

// AwaitsComparison reports whether the catalogue must match an attestation before anything rests
// on it. Builds from before Format4 saved theirs at different positions, and later ones replay the
// rest by other rules.
func (s Summary) AwaitsComparison() bool { return s.Format < Format4 || s.Upgraded }

// MayHaveDiffered reports whether a box can be believed, that its catalogue had another result at a position.
func (s Summary) MayHaveDiffered(at object.Version) bool {
	return s.Upgraded && at <= s.Attestation().First
}

// awaitsFirstAttestation holds sweeps back, since each would take catalogues that differ further
// apart. Format4 had no attestations to wait for.
func (s *Summary) awaitsFirstAttestation() bool {
	return s.Attested == nil && s.AwaitsComparison() && s.Format != Format4
}

func (s *step) noteAttestation(key string) {
	if key != attestedKey || s.Format < Format5 {
		return
	}
	a, _ := get[Attestation](&s.View, settings, key)
	s.Attested = &a
}
