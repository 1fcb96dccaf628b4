package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// migrationFillPercent keeps a popular box from being filled with floor copies by moves.
	migrationFillPercent = 90
	// A steward takes one box's moves and complaints every requestGap, and lets it save up requestBurst of that time.
	requestGap   = 50 * time.Millisecond
	requestBurst = 5 * time.Second
)

// A moveRequest is a KindMove request: make another box a version's holder in the sender's place.
type moveRequest struct {
	Version object.Version `cbor:"1,keyasint"`
	To      roster.Box     `cbor:"2,keyasint"`
	// Seen, if given, is the ChangedAt of the version's copyset. It keeps a relay from having the move made again later.
	Seen object.Version `cbor:"157,keyasint,omitempty"`
}

// HandOn moves this box's floor copy to another box. The ledger names that box, it fetches a copy, and when the name has had
// time to spread this one steps back, counts and lets go. It refuses with no leader, or if the floor is or would be short.
// Once it is recorded, the move goes on whether or not the caller waits.
func (rp *Repairer) HandOn(ctx context.Context, rec object.Record, to roster.Box) error {
	present, found, _ := rp.lookup(rec.Version) // the caller's record may be old
	if !found || !rp.hasFile(rec.Upload) {
		return object.Refuse(object.NotFound, "this box has no floor copy of version %d", rec.Version)
	}
	set := rp.copyset(present.Copyset)
	rp.mu.Lock()
	isWhole := custody.Whole(rp.answeringLocked(set.Holders))
	rp.mu.Unlock()
	if !isWhole || !rp.cfg.Ledger.HasLeader() {
		return object.Refuse(object.NotNow, "version %d can't move while its floor is short, or the ledger has no leader to record it", rec.Version)
	}
	said, err := rp.askHealth(ctx, to)
	if err != nil || said.IsUnfit || said.SpareBytes < rec.Size {
		return errNoRoomToMove(rec.Version, to)
	}
	steward := stewardOf(to, rp.cfg.Ledger.Stewards())
	err = rp.writeTo(ctx, steward, peer.KindMove, moveRequest{Version: rec.Version, To: to, Seen: set.ChangedAt}, askTimeout)
	if err != nil {
		return err
	}
	deadline := time.Now().Add(adoptionTime(rec.Size))
	for rp.hasFile(rec.Upload) {
		isOverdue := time.Now().After(deadline) && !rp.IsLettingGo(rec.Version)
		if isOverdue || !sleep.For(ctx, passTick) {
			return object.Refuse(object.NotNow, "the floor of version %d still needs this box's copy", rec.Version)
		}
	}
	return nil
}

// recordMove is the part of the destination's steward, which alone counts that box's room.
func (rp *Repairer) recordMove(ctx context.Context, from roster.Box, request moveRequest) (nothing, error) {
	if !rp.isSteward() || rp.ranks()(request.To) > 0 || !rp.allowRequest(from) {
		return nothing{}, errNotOnDuty
	}
	members := rp.cfg.Ledger.Roster()
	rec, _, _ := rp.lookup(request.Version)
	to, _ := members.Lookup(request.To)
	a, isAllowed := custody.Move(rp.copyset(rec.Copyset), rec.Version, from, to, members)
	isOutdated := request.Seen != 0 && request.Seen != a.Seen
	if !isAllowed || isOutdated || rp.cfg.TrustedHolders.Distrusts(to.Box) {
		return nothing{}, object.Refuse(object.NotNow, "%s may not hand its copy of version %d to %s", from, request.Version, request.To)
	}
	// An honest sender has asked the box itself. The steward goes by the catalogue, and so dials nobody.
	if rp.isOutOfReach(to.Box) || !rp.fills.reserve(rp.cfg.Ledger, to, rec.Size) {
		return nothing{}, errNoRoomToMove(rec.Version, to.Box)
	}
	return nothing{}, rp.cfg.Ledger.ChangeCustody(ctx, object.CustodyChange{Assignments: []object.Assignment{a}})
}

func errNoRoomToMove(v object.Version, to roster.Box) error {
	return object.Refuse(object.NoRoom, "%s is out of reach, or has no room to spare for version %d", to, v)
}

// fills has each box's floor as the catalogue lately had it, with the moves to it since. The zero value is ready.
type fills struct {
	mu    sync.Mutex
	bytes map[roster.Box]int64
	read  time.Time
}

// reserve reports whether a box has room to spare for a move, and if so counts it.
func (f *fills) reserve(l Ledger, to roster.Member, bytes int64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.read) > planInterval {
		f.bytes = custody.FillOf(l.Copysets())
		f.read = time.Now()
	}
	if to.DiskBytes != 0 && f.bytes[to.Box]+bytes > to.DiskBytes/100*migrationFillPercent {
		return false
	}
	f.bytes[to.Box] += bytes
	return true
}

func (rp *Repairer) allowRequest(box roster.Box) bool {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	owed := max(0, time.Until(rp.requestsPaidAt[box])) + requestGap
	if owed > requestBurst || rp.isGone(box) {
		return false
	}
	rp.requestsPaidAt[box] = time.Now().Add(owed)
	return true
}

// CheckDrain refuses if the other boxes that are running could not take all of this box's copies.
func (rp *Repairer) CheckDrain() error {
	if !rp.hasCopysets() {
		return object.Refuse(object.ConditionFailed, "no box can be drained until the upgrade has finished; see: tidewater upgrade --help")
	}
	silent := map[roster.Box]bool{}
	recorded := rp.cfg.Ledger.SilentBoxes()
	for _, m := range rp.cfg.Ledger.Roster().Members() {
		link := rp.cfg.Net.Link(m.Box)
		isDown := link.Suspect && time.Since(link.Heard) >= reportAfter // for longer than a restart
		silent[m.Box] = m.Box != rp.self.Box && (isDown || slices.Contains(recorded, m.Box))
	}
	stranded, leavesAFloor := custody.Stranded(rp.cfg.Ledger.Copysets(), rp.cfg.Ledger.Roster(), rp.self.Box, silent)
	const advice = "first start any box that is down, join another, or erase old versions"
	if stranded > 0 {
		return object.Refuse(object.NoRoom, "%s can't be drained: for %d bytes of its copies, no other box has room and would keep them in two sites; %s", rp.self.Box, stranded, advice)
	}
	if !leavesAFloor {
		return object.Refuse(object.NoRoom, "%s can't be drained: three other boxes in two sites must be running; %s", rp.self.Box, advice)
	}
	return nil
}

// Drain returns once no floor copy is left, or ctx ends. It is the roster's mark that drains a box: the planner then gives its copysets to others.
func (rp *Repairer) Drain(ctx context.Context) error {
	for rp.cfg.Floor.Count() > 0 {
		if !sleep.For(ctx, passTick) {
			return object.Refuse(object.NotNow, "%d floor copies are still here", rp.cfg.Floor.Count())
		}
	}
	return nil
}
