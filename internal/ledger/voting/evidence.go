package voting

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/witness"
	"harborline.example/tidewater/internal/roster"
)

// A signed head was committed, so every log that could rightly win an election has it. Barring the logs that can't
// have it therefore costs a sound ledger nothing, whoever shows the head, and stops one that has gone back in time.
// The court forgets a head once the replica has it, and that may be by following, which tells Raft nothing. So the replica's own counts too.

// mayHold reports whether a log that ends here could have a committed head.
func (a logEnd) mayHold(head chain.Mark) bool {
	return a.Index >= uint64(head.Position) && !a.behind(endOf(head))
}

// awaitedHead says what a voter is waiting for if the best log that it knows of can't have a head that it was shown.
func awaitedHead(e witness.Evidence, best logEnd) string {
	if best.mayHold(e.Beyond) {
		return ""
	}
	return fmt.Sprintf("the entries up to %d, which %s has (see docs/guides/recovery.md)", e.Beyond.Position, e.Holder)
}

func awaitingRival(rival roster.Box) string {
	return fmt.Sprintf("an operator, since %s keeps another history (see docs/guides/recovery.md)", rival)
}

// heedEvidence ends a seat's work if its history is contradicted, and a leader's office if more was committed than it knows of.
func (n *node) heedEvidence() error {
	e := n.voter.ForkDetector.Evidence()
	if e.Rival != "" {
		return fmt.Errorf("%s keeps another history", e.Rival)
	}
	if n.leaderState == nil {
		return nil
	}
	known := max(n.raft.BasicStatus().Commit, n.disk.end().Index)
	if n.committed().Index > known {
		return errOutdated
	}
	if uint64(e.Beyond.Position) <= known {
		return nil
	}
	if len(n.voter.Replica.Catalog.Summary().VoterSet.Voters()) == 1 {
		return errors.New("another box has entries that the only voter lacks") // it asks for no votes, so none can be denied it
	}
	return errOutdated // it may only have been deposed, and then its vote is needed
}

// ordinaryWitnesses picks a few ordinary boxes, in this site and anywhere, to ask for their heads.
func (v *Voter) ordinaryWitnesses() []roster.Box {
	members := v.Replica.Catalog.Roster()
	var boxes []roster.Box
	for _, known := range [][]roster.Member{members.In(v.Net.Self().Site), members.Members()} {
		ordinary := slices.DeleteFunc(slices.Clone(known), func(m roster.Member) bool { return m.Trusted })
		for _, m := range roster.Pick(ordinary, rand.Uint64(), witnesses/2) {
			boxes = append(boxes, m.Box)
		}
	}
	return boxes
}
