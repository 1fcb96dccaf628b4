package snapshot

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// stallTime is how long a source may give nothing. No single question has a time limit, so a link that thins loses none that it has queued.
	stallTime = 15 * time.Second
	// It is doubled each time that it runs out, so many times at most. The largest page then needs 20 kbit/s.
	maxStallDoublings = 3
	// askGap spaces the questions to a source that says "pending" at once.
	askGap = 100 * time.Millisecond
	// A source that has failed is left alone for failedTime.
	failedTime = 2 * time.Second
	// refetchTime is allowed for a dial and one page, while readers wait.
	refetchTime = 3 * time.Second
)

var errNoSource = object.Refuse(object.NotNow, "no box within reach can give a snapshot")

// choose picks the next source, or none. They are listed afresh each time, since a fault that took one has often taken others.
// The usual ones may be just one stolen parent, so the spares follow once one has stalled.
func (s *Service) choose(tried []roster.Box) roster.Box {
	sources := s.Sources()
	if s.pace.prefer != "" {
		sources = slices.Insert(sources, 0, s.pace.prefer)
	}
	if s.timeouts > 0 {
		sources = append(sources, s.Spares()...)
	}
	return s.firstUsable(sources, tried...)
}

// sourcesAndSpares lists both, but none that seems to be down.
func (s *Service) sourcesAndSpares() (boxes []roster.Box) {
	for _, box := range slices.Concat(s.Sources(), s.Spares()) {
		if box != s.Net.Self().Box && !slices.Contains(boxes, box) && !s.Net.Link(box).Suspect {
			boxes = append(boxes, box)
		}
	}
	return boxes
}

func (s *Service) firstUsable(boxes []roster.Box, except ...roster.Box) roster.Box {
	for _, box := range boxes {
		isOther := box != s.Net.Self().Box && !slices.Contains(except, box)
		if isOther && time.Since(s.failed[box]) >= failedTime && !s.Net.Link(box).Suspect {
			return box
		}
	}
	return ""
}

// ask puts a question to one box, for as long as it says that the answer is on its way.
func (s *Service) ask(ctx context.Context, box roster.Box, q question) (answer, error) {
	for {
		a, err := wire.Ask[answer](ctx, s.Net, box, peer.KindLedgerSnapshot, peer.Bulk, q)
		if ctx.Err() != nil {
			return answer{}, context.Cause(ctx)
		}
		if err != nil || !a.Pending {
			return a, err
		}
		sleep.For(ctx, askGap)
	}
}

func (s *Service) patience() time.Duration { return stallTime << min(s.timeouts, maxStallDoublings) }

// noteArrival shows the pace a page.
func (s *Service) noteArrival(a arrival) {
	members := s.Replica.Catalog.Roster()
	if member, _ := members.Lookup(a.source); member.Site == s.Net.Self().Site {
		a.mates = len(members.In(member.Site))
	}
	a.spare = s.firstUsable(s.Spares(), a.source)
	s.pace.note(a, time.Now())
}

func (s *Service) forgetSources() {
	s.pace = newPace(rand.Float64())
	s.failed = map[roster.Box]time.Time{}
	s.timeouts = 0
	s.furthest = 0
}
