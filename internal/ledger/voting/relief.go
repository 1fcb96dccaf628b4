package voting

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/roster"
)

// Every site orders a busy publisher's new versions from that box, so its work grows with the
// network. Such a voter gives its seat to a steward that publishes far less. If it leads, it first
// hands over, and its successor makes the change. Each takes a window's count, which spaces them.

const (
	// Among fewer than reliefSites sites, a publisher's work is too little to be worth a change.
	reliefSites = 16
	// A voter is busy if it takes busyUploads in uploadWindow, which is five a second.
	uploadWindow = 30 * time.Second
	busyUploads  = 150
	// A box that takes its place has taken at most one part in quieterBy as many.
	quieterBy = 4
	// reliefTime is allowed for the change of seats.
	reliefTime = time.Minute
)

// A relief is a leader's count of uploads, and the last change of seats that it began for them.
type relief struct {
	counted  time.Time
	statuses map[roster.Box]voterStatus
	from, to roster.Box
	began    time.Time
}

func (r *relief) isUnderWay() bool { return time.Since(r.began) < reliefTime }

// countUploads gives those that each voter and steward has taken in the window that has just ended.
// It is empty at any other time, and leaves out a box that did not answer at both ends.
func (s *reconfigurer) countUploads(ctx context.Context, summary catalog.Summary) map[roster.Box]int64 {
	waited := time.Since(s.relief.counted)
	if waited < uploadWindow {
		return nil
	}
	before := s.relief.statuses
	s.relief.counted = time.Now()
	s.relief.statuses = s.voter.askStatuses(ctx, slices.Concat(summary.VoterSet.Voters(), summary.Stewards))
	uploads := map[roster.Box]int64{}
	for box, now := range s.relief.statuses {
		if was, hasAnswered := before[box]; hasAnswered && waited < 2*uploadWindow {
			uploads[box] = now.Uploads - was.Uploads
		}
	}
	return uploads
}

// relieveBusyVoter runs while the seats need no other change.
func (s *reconfigurer) relieveBusyVoter(ctx context.Context, members []member) {
	summary := s.voter.Replica.Catalog.Summary()
	all := s.voter.Replica.Catalog.Roster()
	isWhole := len(members) == MaxVoters && !slices.ContainsFunc(members, func(m member) bool { return m.health != healthy })
	if !isWhole || len(all.Sites()) < reliefSites {
		return
	}
	uploads := s.countUploads(ctx, summary)
	busiest := slices.MaxFunc(members, func(a, b member) int { return cmp.Compare(uploads[a.Box], uploads[b.Box]) })
	isQuiet := func(box roster.Box) bool {
		count, isKnown := uploads[box]
		return isKnown && count*quieterBy <= uploads[busiest.Box]
	}
	spare := slices.IndexFunc(summary.Stewards, func(box roster.Box) bool {
		steward, _ := all.Lookup(box)
		sharesSite := func(m member) bool { return m.Box == box || m.site == steward.Site && m.Box != busiest.Box }
		return isQuiet(box) && !slices.ContainsFunc(members, sharesSite)
	})
	if uploads[busiest.Box] < busyUploads || spare < 0 {
		return
	}
	if !busiest.leads {
		s.relief.from = busiest.Box
		s.relief.to = summary.Stewards[spare]
		s.relief.began = time.Now()
		s.voter.Log.Info("giving a busy publisher's seat to another box", "from", s.relief.from, "to", s.relief.to)
		return
	}
	s.do(ctx, func() {
		if !s.leadsIn(s.term) {
			return
		}
		heirs := slices.DeleteFunc(s.fitHeirs(), func(seat catalog.Seat) bool { return !isQuiet(seat.Box) })
		if len(heirs) > 0 {
			s.handOver(heirs, "this box takes most uploads, and is to lose its seat")
		}
	})
}
