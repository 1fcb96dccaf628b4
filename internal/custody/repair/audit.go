package repair

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// Holders repair a floor while one of them is left. When none is, only a box with a demand copy can,
// and nothing would tell it: its reads are hits. So it audits their floors, asking one holder at a time about many versions.

const (
	// auditTick is the least time between two of the audit's questions.
	auditTick = time.Second
	// auditRest is the time between passes.
	auditRest = 10 * time.Second
	// coldAuditRest follows a question to a box with no open connection. Custody believes nothing
	// that is relayed, so such a question costs a handshake at each end.
	coldAuditRest = 30 * time.Second
	// maxAudited bounds a pass's memory, at about a megabyte. A box with more demand copies takes them in turn.
	maxAudited = 2048
	// enoughHolders must say that they have a floor copy. One alone may be lying, and if it is not, will soon have made a second.
	enoughHolders = 2
)

// DemandCopies is what the audit needs of a box's cache.
type DemandCopies interface {
	// Begun lists the versions that the box may have whole, in no order.
	Begun() []object.Version
	// Whole reports whether it has all of one, and no floor copy.
	Whole(object.Record) bool
}

// An auditedCopy is a version of which this box has a whole demand copy. Only the audit's goroutine uses it.
type auditedCopy struct {
	rec object.Record
	// holders are the boxes that last said that they had a floor copy, and untried are those still to be asked in this pass.
	holders, untried []roster.Box
	// unconfirmed is since when fewer than enoughHolders have said so, or zero.
	unconfirmed time.Time
	// recipients have said that they made a floor copy from this one.
	recipients []roster.Box
	// unseen is since when no floor copy has been found, and next is when to seek one again. Both are zero if one has.
	unseen, next time.Time
}

func (rp *Repairer) auditFloors(ctx context.Context) {
	var audited map[object.Version]*auditedCopy
	var last object.Version // of the previous pass
	var nextPass time.Time  // when the next pass may begin
	var dialled time.Time   // when a box with no open connection was last asked
	for rp.cfg.DemandCopies != nil && sleep.Tick(ctx, auditTick) {
		to, versions := rp.nextInLine(audited, time.Since(dialled) >= coldAuditRest)
		if to != "" {
			if rp.needsDial(to) {
				dialled = time.Now()
			}
			rp.askInventory(ctx, audited, to, versions)
		}
		if to != "" || passIsOpen(audited) {
			nextPass = time.Now().Add(auditRest)
		} else if time.Now().After(nextPass) {
			audited, last = rp.beginPass(audited, last)
			nextPass = time.Now().Add(auditRest)
		}
		rp.seekAll(ctx, audited)
	}
}

// beginPass lists what to audit, starting with the versions that come next after the last pass's. Those whose
// floors are still in doubt stay, but take at most half the room, or they could hold up all the rest.
func (rp *Repairer) beginPass(old map[object.Version]*auditedCopy, last object.Version) (map[object.Version]*auditedCopy, object.Version) {
	audited := map[object.Version]*auditedCopy{}
	for v, demand := range old {
		if !demand.unconfirmed.IsZero() && len(audited) < maxAudited/2 {
			rp.addToPass(audited, v, demand)
		}
	}
	versions := rp.cfg.DemandCopies.Begun()
	slices.Sort(versions)
	from, _ := slices.BinarySearch(versions, last+1)
	for i := range min(len(versions), maxAudited-len(audited)) {
		last = versions[(from+i)%len(versions)]
		if audited[last] == nil {
			rp.addToPass(audited, last, cmp.Or(old[last], &auditedCopy{}))
		}
	}
	return audited, last
}

// addToPass adds a version, if it is live and the box has all of it.
func (rp *Repairer) addToPass(audited map[object.Version]*auditedCopy, v object.Version, demand *auditedCopy) {
	rec, found, _ := rp.lookup(v)
	if !found || !rp.cfg.DemandCopies.Whole(rec) {
		return
	}
	demand.rec = rec // its names may have changed
	audited[v] = demand
	if demand.unseen.IsZero() {
		demand.untried = rp.whomToAsk(demand)
		demand.holders = nil
	}
}

// noteHolders takes the boxes that have been found to have a floor copy, and reports whether that will do for now.
func (demand *auditedCopy) noteHolders(holders []roster.Box) bool {
	demand.holders = holders
	if len(holders) >= enoughHolders {
		demand.unconfirmed = time.Time{}
		demand.recipients = nil
		return true
	}
	if demand.unconfirmed.IsZero() {
		demand.unconfirmed = time.Now()
	}
	return len(holders) > 0 && time.Since(demand.unconfirmed) < custody.GraceWithNoneLeft
}

// whomToAsk puts the last holders first, and then site-mates. The rest have one order for all versions, so that few boxes answer for many.
func (rp *Repairer) whomToAsk(demand *auditedCopy) []roster.Box {
	members := rp.cfg.Ledger.Roster()
	rank := func(box roster.Box) uint64 {
		if m, _ := members.Lookup(box); m.Site == rp.self.Site {
			return 0
		}
		return roster.Score(box, roster.Score(rp.self.Box, 0))
	}
	boxes := slices.SortedFunc(slices.Values(demand.rec.Holders), func(a, b roster.Box) int { return cmp.Compare(rank(a), rank(b)) })
	return slices.Concat(demand.holders, slices.DeleteFunc(boxes, func(box roster.Box) bool { return slices.Contains(demand.holders, box) }))
}

// passIsOpen reports whether some version's holders are still to be asked.
func passIsOpen(audited map[object.Version]*auditedCopy) bool {
	for _, demand := range audited {
		if len(demand.untried) > 0 {
			return true
		}
	}
	return false
}

// needsDial is false of a suspect, which the audit passes over without a question.
func (rp *Repairer) needsDial(box roster.Box) bool {
	link := rp.cfg.Net.Link(box)
	return !link.Warm && !link.Suspect
}

// nextInLine picks a box that is to be asked next, and the versions to ask about. Its chance is in proportion to their number.
// If the most always won, thousands of boxes would dial the holder of the newest versions at the same moment.
func (rp *Repairer) nextInLine(audited map[object.Version]*auditedCopy, mayDial bool) (roster.Box, []object.Version) {
	lists := map[roster.Box][]object.Version{}
	for v, demand := range audited {
		if len(demand.untried) > 0 {
			lists[demand.untried[0]] = append(lists[demand.untried[0]], v)
		}
	}
	var next roster.Box
	counted := 0
	for box, versions := range lists {
		if !mayDial && rp.needsDial(box) {
			continue
		}
		counted += len(versions)
		if rand.N(counted) < len(versions) {
			next = box
		}
	}
	return next, lists[next]
}

// askInventory asks a box which of some versions it lacks, and moves those on to their next holders.
func (rp *Repairer) askInventory(ctx context.Context, audited map[object.Version]*auditedCopy, to roster.Box, versions []object.Version) {
	lacking := slices.Clone(versions)
	if !rp.cfg.Net.Link(to).Suspect {
		reply, err := call[inventoryReply](ctx, rp, to, peer.KindInventory, versions, askTimeout)
		if err == nil {
			lacking = reply.Lacks
		}
	}
	slices.Sort(lacking)
	for _, v := range versions {
		demand := audited[v]
		_, lacks := slices.BinarySearch(lacking, v)
		if !lacks {
			demand.holders = append(demand.holders, to)
		}
		demand.untried = demand.untried[1:]
		if len(demand.holders) >= enoughHolders {
			demand.untried = nil
		}
		if len(demand.untried) == 0 && !demand.noteHolders(demand.holders) {
			demand.unseen = time.Now()
			demand.next = demand.unseen
		}
	}
}

// answerInventory names those of the versions of which this box has no good floor copy. Unlike a list of shared versions, it says nothing of the sender.
func (rp *Repairer) answerInventory(_ context.Context, _ roster.Box, versions []object.Version) (reply inventoryReply, _ error) {
	for _, v := range versions[:min(len(versions), maxListed)] {
		rec, found, _ := rp.lookup(v)
		if found && rp.copyState(rec).Has() {
			continue
		}
		reply.Lacks = append(reply.Lacks, v)
		kept := rp.cfg.TrustedHolders.KeptState(rec)
		if kept != custody.Lacks || rp.mayHave(v) {
			reply.Unsure = append(reply.Unsure, v)
		}
		if kept == custody.Holds {
			reply.Kept = append(reply.Kept, v)
		}
	}
	return reply, nil
}

// mayHave reports whether a copy that this box can't show may turn up on its disk: it has yet to get
// the version's record, or it has a file that is not known to be corrupt.
func (rp *Repairer) mayHave(v object.Version) bool {
	rec, found, passed := rp.lookup(v)
	if !found {
		return !passed
	}
	_, hasFile := rp.cfg.Floor.Label(rec.Upload)
	return hasFile && !rp.cfg.Floor.Corrupt(rec)
}
