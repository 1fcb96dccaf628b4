package snapshot

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// holdTime is how long a question waits at a box that is getting the answer, before it is told to ask again.
	holdTime = time.Second
	// callTime is allowed for an answer from a box that is alive.
	callTime = 10 * time.Second
	// pendingTime is how long a source may go on saying "pending": enough for a busy box to cut a large catalogue into pages.
	pendingTime = 20 * time.Second
	// Both are doubled each time that one runs out, so many times at most. The largest page then needs 60 kbit/s.
	maxTimeoutDoublings = 3
	// askGap spaces the questions to a source that says "pending" at once.
	askGap = 100 * time.Millisecond
	// A source that has failed is left alone for failedTime, by every transfer.
	failedTime = 2 * time.Second
)

var errNoSource = object.Refuse(object.NotNow, "no box within reach can give a snapshot")

// A sourceRecord is what the transfers have learnt of their sources.
type sourceRecord struct {
	// last is the one that gave the latest answer. It is asked first, since it has the same manifest.
	last   roster.Box
	failed map[roster.Box]time.Time
	// lostPage is the one that last said that a page was gone, with no page having come since.
	lostPage roster.Box
	// timeouts is how often the time for an answer has been doubled. It is reset with the pace.
	timeouts int
}

// fetch puts a question to each of some sources in turn, until one gives what it asks for, or says that it is gone.
// They are listed afresh for each turn, since a fault that took one source has often taken others.
func (s *Service) fetch(t *transfer, q question, sources func() []roster.Box) (answer, error) {
	tried := append(slices.Clone(q.Via), s.Net.Self().Box)
	for s.life.Err() == nil {
		box := s.choose(t, sources(), tried)
		if box == "" {
			return answer{}, errNoSource
		}
		tried = append(tried, box)
		a, err := s.ask(box, q)
		if err == nil {
			err = s.check(q, a)
		}
		if err == nil {
			s.noteAnswer(box, q)
			return a, nil
		}
		if isGone(err) && !q.forManifest() {
			return answer{}, err
		}
		s.Log.Debug("a source of snapshots failed", "box", box, "err", err)
		// A refusal of another box's question may be that box's doing, and says nothing of the source.
		if _, refused := errors.AsType[*object.Refusal](err); !refused || t.asker == "" {
			s.noteFailure(box)
		}
		// A box that only passes the question on tries no further than the first that answers. Otherwise
		// a refusal at the top would be multiplied at every level below.
		if len(q.Via) > 0 && !errors.Is(err, peer.ErrUnreachable) {
			return answer{}, errNoSource
		}
	}
	return answer{}, s.life.Err()
}

// sourcesNow lists whom to ask. The usual sources may be just one stolen parent, so the spares follow once an answer has been late.
func (s *Service) sourcesNow() []roster.Box {
	s.mu.Lock()
	prefer := s.pace.prefer
	hasBeenLate := s.sources.timeouts > 0
	s.mu.Unlock()
	sources := s.Sources()
	if prefer != "" {
		sources = append(sources, prefer)
	}
	if hasBeenLate {
		sources = append(sources, s.Spares()...)
	}
	return sources
}

// choose picks a transfer's next source, or none.
func (s *Service) choose(t *transfer, sources, tried []roster.Box) roster.Box {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, favourite := range []roster.Box{s.sources.last, s.pace.prefer} {
		if slices.Contains(sources, favourite) {
			sources = slices.Concat([]roster.Box{favourite}, sources)
		}
	}
	t.source = ""
	for _, box := range sources {
		if !slices.Contains(tried, box) && time.Since(s.sources.failed[box]) >= failedTime && !s.Net.Link(box).Suspect {
			t.source = box
			break
		}
	}
	return t.source
}

// ask puts a question to one box, for as long as it is alive and says that the answer is on its way.
func (s *Service) ask(box roster.Box, q question) (answer, error) {
	alive, stop := peer.WhileAlive(s.life, s.Net, box)
	defer stop()
	doublings := s.timeouts()
	for began := time.Now(); time.Since(began) < pendingTime<<doublings; sleep.For(alive, askGap) {
		call, cancel := context.WithTimeout(alive, callTime<<doublings)
		a, err := wire.Ask[answer](call, s.Net, box, peer.KindLedgerSnapshot, peer.Bulk, q)
		cancel()
		if alive.Err() != nil {
			return answer{}, context.Cause(alive)
		}
		if errors.Is(call.Err(), context.DeadlineExceeded) {
			s.noteTimeout(doublings)
		}
		if err != nil || !a.Pending {
			return a, err
		}
	}
	s.noteTimeout(doublings)
	return answer{}, fmt.Errorf("asking %s about a snapshot: still pending after %v", box, pendingTime<<doublings)
}

func (s *Service) timeouts() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sources.timeouts
}

// noteTimeout allows more time than a question had. What comes late is thrown away, so on a link that is too thin for it nothing would ever arrive.
func (s *Service) noteTimeout(doublings int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sources.timeouts = max(s.sources.timeouts, min(doublings+1, maxTimeoutDoublings))
}

// check verifies an answer, whoever gave it.
func (s *Service) check(q question, a answer) error {
	if !q.forManifest() {
		if sha256.Sum256(a.Page) != q.Page {
			return fmt.Errorf("page %x of a snapshot does not match its hash", q.Page[:8])
		}
		return nil
	}
	m := a.Manifest
	if m.Mark.Position <= q.After {
		return fmt.Errorf("the snapshot at %d is not beyond %d", m.Mark.Position, q.After)
	}
	if !s.Replica.Signer.Verify(m.claim(), m.Seal) {
		return fmt.Errorf("no trusted box signed the snapshot at %d", m.Mark.Position)
	}
	return nil
}

func (s *Service) noteAnswer(box roster.Box, q question) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sources.last = box
	if !q.forManifest() {
		s.sources.lostPage = ""
	}
}

func (s *Service) noteFailure(box roster.Box) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sources.fail(box)
}

// noteGone gives a source that has lost a page of its manifest one chance to offer a better one.
func (s *Service) noteGone(t *transfer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sources.lostPage == t.source {
		s.sources.fail(t.source)
	}
	s.sources.lostPage = t.source
}

func (s *Service) forgetLastSource() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sources.last = ""
}

func (r *sourceRecord) fail(box roster.Box) {
	if r.failed == nil {
		r.failed = map[roster.Box]time.Time{}
	}
	maps.DeleteFunc(r.failed, func(_ roster.Box, at time.Time) bool { return time.Since(at) >= failedTime })
	r.failed[box] = time.Now()
}
