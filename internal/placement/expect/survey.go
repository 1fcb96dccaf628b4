package expect

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
)

// versionsBack is how far a survey looks for a version that this box has all its part of, while the newest is on its way.
const versionsBack = 4

// A survey goes through names, leases this box's pieces of them as far as there is room, and notes which it lacks.
type survey struct {
	*Holder
	plan *plan
	left allowance
	// amounts has each prefix's own, without those of the prefixes under it.
	amounts map[string]placement.Amounts
	lacking []object.Piece
	// isHandingOver has this box's copies of its site-mates' pieces noted in others.
	isHandingOver bool
	others        []object.Piece
}

// all surveys every prefix, the smallest first, so that one which has outgrown the room crowds no other out.
// The room that they leave goes to what is being handed over, and then to the names that releases have dropped.
func (s *survey) all(ctx context.Context, before map[string]placement.Amounts) {
	size := func(prefix string) int64 { return cmp.Or(before[prefix].Needed, s.plan.declared[prefix]) }
	prefixes := slices.SortedFunc(maps.Keys(s.plan.declared), func(a, b string) int {
		return cmp.Or(cmp.Compare(size(a), size(b)), cmp.Compare(a, b))
	})
	var withDropped []string
	for _, prefix := range prefixes {
		sum, hasDropped := s.names(ctx, prefix, false)
		s.amounts[prefix] = sum
		if hasDropped {
			withDropped = append(withDropped, prefix)
		}
	}
	s.keepOthers()
	for _, prefix := range withDropped {
		dropped, _ := s.names(ctx, prefix, true)
		sum := s.amounts[prefix]
		sum.Add(placement.Amounts{Lacking: dropped.Lacking})
		s.amounts[prefix] = sum
	}
}

// names surveys those of a prefix's own names that its release has dropped, or else the rest. It reports whether it left any out.
func (s *survey) names(ctx context.Context, prefix string, areDropped bool) (sum placement.Amounts, hasLeftOut bool) {
	present := releaseOver(s.Ledger, prefix)
	for rec := range newestUnder(ctx, s.Ledger, prefix) {
		switch {
		case s.plan.innermost(rec.Name) != prefix:
		case present.hasDropped(rec) == areDropped:
			sum.Add(s.version(rec))
		default:
			hasLeftOut = true
		}
	}
	return sum, hasLeftOut
}

// keepOthers leases, room permitting, the copies that site-mates may have yet to fetch from this box.
func (s *survey) keepOthers() {
	var file object.Record
	for _, piece := range s.others {
		if file.Version != piece.Version {
			file = fileAt(s.Ledger, piece.Version)
		}
		if piece.Index < file.Pieces() {
			s.keepIfRoom(file, piece.Index)
		}
	}
}

func (s *survey) keepIfRoom(file object.Record, index int) {
	if bytes := roomFor(file, index); s.left.box >= bytes {
		s.left.box -= bytes
		s.Placement.Lease(file, index)
	}
}

// version surveys a name's newest version. Until that has come, the one before is kept, to be served in a cut.
func (s *survey) version(rec object.Record) (found placement.Amounts) {
	for file := range filesOf(s.Ledger, rec) {
		for index := range file.Pieces() {
			found.Add(s.piece(file, index))
		}
	}
	if rec.Previous == 0 && rec.Stored == 0 { // a new name, such as a stream's segment
		found.LackingSince = rec.Version
	}
	for back := 0; found.Lacking > 0 && back < versionsBack; back++ {
		var ok bool
		rec, ok = s.Ledger.Before(rec.Name, rec.Version)
		if !ok || rec.Deleted || s.keepFormer(rec) {
			break
		}
	}
	return found
}

func (s *survey) piece(file object.Record, index int) placement.Amounts {
	bytes := roomFor(file, index)
	found := placement.Amounts{Needed: bytes}
	s.left.site -= bytes
	piece := object.Piece{Version: file.Version, Index: index}
	if !s.isOwn(file, index) {
		if s.isHandingOver && s.Cache.Held(piece) != 0 {
			s.others = append(s.others, piece)
		}
		return found
	}
	if s.left.site < 0 || s.left.box < bytes {
		found.NoRoom = bytes
		return found
	}
	s.left.box -= bytes
	if s.has(file, index) {
		s.Placement.Lease(file, index) // a floor copy's too, which then stays as a demand copy if it is handed on
		found.Held = bytes
		return found
	}
	found.Lacking = bytes
	if len(s.lacking) < maxQueued {
		s.lacking = append(s.lacking, piece)
	}
	return found
}

// keepFormer leases this box's part of an older version, room permitting, and reports whether it has all of that.
func (s *survey) keepFormer(rec object.Record) (isWhole bool) {
	isWhole = true
	for file := range filesOf(s.Ledger, rec) {
		for index := range file.Pieces() {
			if !s.isOwn(file, index) {
				continue
			}
			if s.has(file, index) {
				s.keepIfRoom(file, index)
			} else {
				isWhole = false
			}
		}
	}
	return isWhole
}

func (s *survey) isOwn(file object.Record, index int) bool {
	return s.plan.holderOf(file.Name, index, "") == s.self.Box
}

// share is the survey's account of itself, in which a prefix includes those under it. It began after so many losses.
func (s *survey) share(position object.Version, losses uint64) *placement.Share {
	share := &placement.Share{
		Position: position,
		Division: s.plan.division(),
		Boxes:    len(s.plan.holders),
		Prefixes: map[uint64]placement.Amounts{},
	}
	add := func(key uint64, more placement.Amounts) {
		sum := share.Prefixes[key]
		sum.Add(more)
		share.Prefixes[key] = sum
	}
	for inner, amounts := range s.amounts {
		amounts.IsUnverified = !s.scrubbed.isClean(inner, losses, s.plan.checks[inner])
		add(placement.AllPrefixes, amounts)
		for outer := range s.amounts {
			if strings.HasPrefix(inner, outer) {
				add(placement.PrefixKey(outer), amounts)
			}
		}
	}
	return share
}
