package ledger

import (
	"context"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A write is acknowledged once three boxes in two sites have synced a signed head that covers it. An entry in a seat's
// log won't do: nothing there shows that it was committed, so no recovery can use it.
//
// The leader and the writer's own box are two of them, unless they are one box. The rest are asked to say when they have got
// so far. Stewards come first, which spares the voters. The writes that a box hears of together
// share their questions. See journal/signed-acknowledgement.md.

const (
	// saveTime is allowed for other boxes to hear of an entry and sync it, beside the round trips that their answers take.
	saveTime = 3 * time.Second
	// The first boxes get firstSaversTime, which is three far round trips. Then moreSavers are asked at a time, every saveRoundTime.
	firstSaversTime = 250 * time.Millisecond
	saveRoundTime   = time.Second
	moreSavers      = 8
	// spareSaverTime is how long a write waits for a box that it needs only in case another lies.
	spareSaverTime = 2 * time.Second
	// questionsPerSaver may be open at once. That is one for each 10 ms of the longest round trip, and all that a hung box is sent.
	questionsPerSaver = 8
)

// ErrUnsaved ends a write that has taken effect, but is on too few disks to be acknowledged.
var ErrUnsaved = object.Refuse(object.NotNow, "it has taken effect, but is not yet on three boxes in two sites, so a lost disk could undo it; see `tidewater status`, and repeat it once more boxes are up")

// A saver is another box, as far as this one has asked it to sync the log.
type saver struct {
	// synced is its latest answer.
	synced catalog.Place
	// asked is the furthest position in a question that is open, and open counts those.
	asked object.Version
	open  int
	// failed is when it last refused, or gave no answer.
	failed time.Time
}

// savers has one for each box that has been asked.
type savers struct {
	net      peer.Network
	catalog  *catalog.Catalog
	answered replica.Signal
	// checkOwn refuses if this box may not count itself.
	checkOwn func() error

	mu sync.Mutex
	of map[roster.Box]saver
}

func newSavers(net peer.Network, c *catalog.Catalog) *savers {
	return &savers{net: net, catalog: c, checkOwn: func() error { return nil }, of: map[roster.Box]saver{}}
}

// askAhead asks about the next entry before it exists. In a quiet ledger that is the write's own, and the answer comes with the receipt.
func (s *savers) askAhead(ctx context.Context) {
	summary := s.catalog.Summary()
	boxes := s.first(summary.VoterSet.Leader, nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, box := range boxes {
		if s.of[box].open == 0 {
			s.askLocked(ctx, box, summary.Mark.Position+1)
		}
	}
}

// await returns once an entry that this box and the leader have is on three boxes in two sites. A version's holders are a hint.
func (s *savers) await(ctx context.Context, position object.Version, leader roster.Box, holders []roster.Box) error {
	asked := s.first(leader, holders)
	candidates := sync.OnceValue(func() []roster.Box { return s.candidates(leader, holders) })
	askMore := func() bool {
		unasked := slices.DeleteFunc(slices.Clone(candidates()), func(box roster.Box) bool { return slices.Contains(asked, box) })
		asked = append(asked, unasked[:min(moreSavers, len(unasked))]...)
		return len(unasked) > 0
	}
	began := time.Now()
	roundBegan := began
	for roundOver := time.After(firstSaversTime); ; {
		answered := s.answered.Next()
		saved, awaited := s.review(ctx, position, asked, roundBegan)
		saved = append(saved, leader, s.net.Self().Box)
		if s.outlastALiar(saved) {
			return s.checkOwn()
		}
		awaited = slices.DeleteFunc(awaited, func(box roster.Box) bool { return s.net.Link(box).Suspect })
		if !s.outlastALiar(slices.Concat(saved, awaited)) {
			if askMore() {
				continue
			}
			if s.suffice(saved) { // there is nobody else to ask
				return s.checkOwn()
			}
		}
		members := s.catalog.Roster()
		if len(members.Members()) < floorBoxes || len(members.Sites()) < floorSites {
			return ErrUnsaved
		}
		select {
		case <-answered:
		case <-roundOver:
			if time.Since(began) >= spareSaverTime && s.suffice(saved) {
				return s.checkOwn()
			}
			if !slices.ContainsFunc(asked, func(box roster.Box) bool { return time.Since(began) < s.timeFor(box) }) {
				return ErrUnsaved
			}
			askMore()
			roundBegan = time.Now() // those that failed are asked again
			roundOver = time.After(saveRoundTime)
		case <-ctx.Done():
			return ErrUnsaved
		}
	}
}

// timeFor is how long a box has to say that it has synced an entry.
func (s *savers) timeFor(box roster.Box) time.Duration {
	member, _ := s.catalog.Roster().Lookup(box)
	return peer.Allow(s.net, member, saveTime)
}

// review sorts boxes into those that have synced a position and those that still may, and asks any that has yet to be asked about it.
// It leaves out those that have failed since a moment.
func (s *savers) review(ctx context.Context, position object.Version, boxes []roster.Box, since time.Time) (saved, awaited []roster.Box) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, box := range boxes {
		b := s.of[box]
		switch {
		case b.synced.Position >= position && s.isOfThisHistory(b.synced):
			saved = append(saved, box)
		case !b.failed.Before(since):
		default:
			awaited = append(awaited, box)
			if b.asked < position && b.open < questionsPerSaver {
				s.askLocked(ctx, box, max(position, s.catalog.Position())) // which serves the rest of the batch too
			}
		}
	}
	return saved, awaited
}

// isOfThisHistory reports whether a place is in this box's log, or further on in its last leader's. A box that has got as far by
// another way, as after a forced recovery, does not have these entries.
func (s *savers) isOfThisHistory(p catalog.Place) bool {
	return s.catalog.HistoryOf(p.Position).ID == p.HistoryID
}

// askLocked puts a question that outlasts the write that it is for, since others may come to rely on it.
func (s *savers) askLocked(ctx context.Context, box roster.Box, position object.Version) {
	b := s.of[box]
	b.asked = position
	b.open++
	s.of[box] = b
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.timeFor(box))
		defer cancel()
		place, _ := wire.Ask[catalog.Place](ctx, s.net, box, peer.KindLedgerSave, peer.Urgent, position)
		s.note(box, position, place)
	}()
}

// note records the end of a question. The place is zero if there was no answer.
func (s *savers) note(box roster.Box, asked object.Version, place catalog.Place) {
	defer s.answered.Raise()
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.of[box]
	b.open--
	if b.asked == asked {
		b.asked = 0
	}
	if place.Position < asked || !s.isOfThisHistory(place) {
		b.failed = time.Now()
	} else if place.Position > b.synced.Position || !s.isOfThisHistory(b.synced) {
		b.synced = place
	}
	s.of[box] = b
}

// answerSave says how far this box has synced its log, once that is as far as a position.
func (l *Ledger) answerSave(ctx context.Context, _ roster.Member, position object.Version) (catalog.Place, error) {
	ctx, cancel := context.WithTimeout(ctx, writeTime) // or until the asker gives up
	defer cancel()
	if err := l.awaitOwn(ctx, position); err != nil {
		return catalog.Place{}, err
	}
	place := l.catalog.Summary().Here()
	return place, l.checkHalt()
}
