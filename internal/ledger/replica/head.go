package replica

import (
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
)

// SealedHead is a trusted box's word on how far this replica has got, as a run with no entries.
// It is the zero run if the replica is empty, or has taken no entry since a snapshot.
func (r *Replica) SealedHead() chain.Run {
	position := r.Position()
	if position == 0 {
		return chain.Run{}
	}
	run, _ := r.log.Since(position-1, 0)
	return chain.Run{Head: run.Head, Seal: run.Seal}
}

// Contradicts reports whether this replica has got as far as a head of its own epoch, by other entries.
// It can tell only as far back as its log reaches. A later epoch supersedes an earlier one, and does not contradict it.
func (r *Replica) Contradicts(head chain.Mark) bool {
	own := r.Catalog.Summary().Mark
	switch {
	case object.Epoch(head.Position) != object.Epoch(own.Position) || head.Position > own.Position:
		return false
	case head.Position == own.Position:
		return head != own
	}
	next, err := r.log.Since(head.Position, 0)
	if err != nil {
		return false
	}
	_, err = next.Beyond(head)
	return err != nil
}
