// Package consult gets a box that is behind a trusted box's signed excerpt of the catalogue: all
// that one request looks up, at one position. Its readers then need not wait for it to catch up.
//
// A question goes up the ledger's tree, over connections that are open anyway, to the first trusted
// box that is up to date. An answer names no asker, so each box on the way asks once for all below
// it, and a trusted box's work does not grow with the number of boxes that are late.
//
//	consult.go  this box's own excerpts
//	share.go    answers, as they are signed, merged and passed down
//	crowd.go    what vouches for unchanged names when they are too many to ask about
//	told.go     those that had news, which the box never goes back from
//	facts.go    what counts as news, and as going back
//	file.go     how they outlast a restart
package consult

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// MaxLag is how old the signer's own confirmation may be. With excerptLife, it is under the 10 s
	// in which a version must be visible.
	MaxLag = 2500 * time.Millisecond
	// excerptLife is how long after it was signed an excerpt stands for the newest. One that is
	// still wanted is renewed halfway.
	excerptLife = 7 * time.Second
	// patience is how long a topic is wanted before it is asked about.
	patience = 500 * time.Millisecond
	// retryAfter is how long a question that had no answer waits to be put again.
	retryAfter = excerptLife / 4
	// headsKept is how many seconds back the box remembers the furthest position that it knew of.
	// No honest answer is that old, by MaxLag and shareLife.
	headsKept = 6
	// maxTopics are remembered, at about 2 KB each and 20 KB at most.
	maxTopics = 4096
	// maxTerms are remembered. Each is a site's rules at most, and its revoked tokens.
	maxTerms = 128
)

// Config is what a Service needs.
type Config struct {
	Net     peer.Network
	Signer  chain.Signer
	Catalog Catalog
	// Parent is the box that this one follows, if any.
	Parent func() roster.Box
	// OnAnswer is told of each answer's position, and of when it was signed.
	OnAnswer func(object.Version, time.Time)
	// IsCurrent reports whether this box is trusted, and had everything no more than MaxLag ago.
	IsCurrent func() bool
	// CompleteAt is the last time by which the catalogue is proven, by trusted boxes alone, to have all that was committed.
	CompleteAt func() time.Time
	// Origin tells this ledger from any other.
	Origin func() uint64
	// Path is the file that has what the box was told. It should outlast the catalogue's disk.
	Path string
	Log  *slog.Logger
}

// A Catalog is this box's own.
type Catalog interface {
	Position() object.Version
	Summary() catalog.Summary
	Excerpt(topic object.Topic, historyID uint64) *object.Excerpt
	Terms(object.Topic) object.Terms
	KnowsChangesAfter(object.Version) bool
}

// A Service asks this box's questions, and answers or passes on other boxes'.
type Service struct {
	Config
	sharing
	own, first, ownTerms places
	toAsk                chan errand
	told                 *told
	// foreseen is replaced, and never changed. It is nil while the box has no excerpt.
	foreseen atomic.Pointer[[]object.HistorySpan]
	// lostTrackAt is the start at which the file was found damaged, until that has been made up for.
	lostTrackAt atomic.Pointer[time.Time]

	mu     sync.Mutex
	topics *lru.LRU[string, *wanted]
	tokens wanted
	// crowded is when a topic last found no place. changing is the question that keeps changed up to date from then on.
	crowded  time.Time
	changing wanted
	// changed is replaced, and never changed. It may be nil.
	changed *changes
	// answered is when a trusted box last signed an answer that came here.
	answered time.Time
	// furthest is the highest position of any excerpt that the box has, and lastWanted the last call of Excerpt that asked.
	furthest   object.Version
	lastWanted time.Time
	// heads has the furthest position that the box knew of in each of the last seconds, oldest first.
	heads [headsKept + 1]object.Version
}

// A wanted is a topic that a read has lately looked up.
type wanted struct {
	// due is when to ask next, and failed when a question last ended with no excerpt.
	due, failed time.Time
	// asking is closed when the question that is open ends. It is nil if there is none.
	asking  chan struct{}
	excerpt *object.Excerpt
	// needs is the serial that must be synced before a read goes by the excerpt.
	needs uint64
}

// An errand is a question that has been given a place, or needs none.
type errand struct {
	question question
	about    *wanted
	place    places
}

// New makes a Service, and registers its handler.
func New(c Config) *Service {
	s := &Service{Config: c, own: make(places, maxQuestions), first: make(places, maxFirst), told: newTold()}
	s.ownTerms = make(places, maxOfTerms)
	s.toAsk = make(chan errand, maxQuestions+maxFirst+maxOfTerms+2)
	s.topics, _ = lru.NewLRU[string, *wanted](maxTopics, nil) // fails only for a size below one
	s.sharing.init()
	if err := s.load(); err != nil {
		c.Log.Warn("this box can't tell what it has answered from, so it answers nothing until it reaches a leader", "err", err)
		s.lostTrackAt.Store(new(time.Now()))
	}
	wire.Handle(c.Net, peer.KindLedgerExcerpt, s.answer)
	return s
}

// Excerpt gives the best about a topic, or nil. It does not block: call it again, and there may
// be one. An excerpt outlasts its Until for as long as it is ahead of the catalogue, so that a box
// which is cut off again does not go back from what it has served.
func (s *Service) Excerpt(topic object.Topic, urgency object.Urgency) *object.Excerpt {
	if urgency == object.AskNever && s.foreseen.Load() == nil || checkTopic(topic) != nil {
		return nil
	}
	var unchanged *object.Excerpt
	if urgency != object.AskNever && s.Overruling(topic, nil) == 0 {
		unchanged = s.vouched(topic)
	}
	if unchanged != nil && urgency == object.AskIfLasts {
		urgency = object.AskNever // the places are for reads that this doesn't answer
	}
	last := s.want(topic, urgency)
	if unchanged != nil && (last == nil || !time.Now().Before(last.Until)) {
		return unchanged
	}
	if last != nil && s.Overruling(topic, last) == 0 {
		return last
	}
	for _, x := range s.told.covering(topic, s.Catalog.Position()) {
		if s.Overruling(topic, x) == 0 {
			return x
		}
	}
	return last
}

// want has a topic asked about when that is due, and gives its last excerpt if a read may go by that.
func (s *Service) want(topic object.Topic, urgency object.Urgency) *object.Excerpt {
	key := string(wire.Encode(topic))
	s.mu.Lock()
	defer s.mu.Unlock()
	about, known := s.topics.Get(key)
	if !known && urgency == object.AskNever {
		return nil
	}
	if !known {
		about = new(wanted)
		s.topics.Add(key, about)
	}
	if urgency != object.AskNever {
		s.askIfDueLocked(about, key, topic.IsForTerms, urgency)
	}
	if about.needs > s.told.synced.Load() {
		return nil
	}
	return about.excerpt
}

func (s *Service) askIfDueLocked(about *wanted, key string, isForTerms bool, urgency object.Urgency) {
	now := time.Now()
	s.lastWanted = now
	if now.Sub(about.due) > excerptLife {
		about.due = now
		if urgency == object.AskIfLasts {
			about.due = now.Add(patience)
		}
	}
	var least object.Version
	if about.excerpt != nil && now.Sub(about.failed) > retryAfter {
		least = s.Overruling(about.excerpt.Topic, about.excerpt)
	}
	if about.asking != nil || now.Before(about.due) && least == 0 {
		return
	}
	place := s.own
	if isForTerms {
		place = s.ownTerms
	}
	hasPlace := place.take()
	if !hasPlace && urgency == object.AskFirst {
		place = s.first
		hasPlace = place.take()
	}
	if hasPlace {
		topic, _ := wire.Decode[object.Topic]([]byte(key)) // the request's strings are in a buffer that will be reused
		s.sendLocked(errand{question: question{Topic: topic, Least: least}, about: about, place: place})
	}
	if !hasPlace || now.Sub(about.failed) < excerptLife { // its question may have found none further up
		s.crowded = now
		s.askForTokensLocked()
	}
}

// KeepInTouch is for a box that is behind. It asks the one question that all such boxes share, if
// that is due, so the box knows whether a trusted one is in reach before any read needs to.
func (s *Service) KeepInTouch() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.askForTokensLocked()
}

func (s *Service) askForTokensLocked() {
	if s.tokens.asking == nil && !time.Now().Before(s.tokens.due) {
		s.sendLocked(errand{question: tokensQuestion, about: &s.tokens})
	}
}

func (s *Service) sendLocked(e errand) {
	e.about.asking = make(chan struct{})
	s.toAsk <- e // it has room for as many as there are places, and for the tokens and the changes
}

// Revoked lists the tokens that a trusted box has lately said are revoked. If none has, it gives
// the question to wait for, unless the last has just failed: the box is then as good as cut off.
func (s *Service) Revoked() (ids []string, asking <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.askForTokensLocked()
	if x := s.tokens.excerpt; x != nil && time.Now().Before(x.Until) {
		return x.Terms.Revoked, nil
	}
	if time.Since(s.tokens.failed) < excerptLife {
		return nil, nil
	}
	return nil, s.tokens.asking
}

// IsAnswered reports whether a trusted box that is up to date has lately answered this one.
func (s *Service) IsAnswered() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.answered) < excerptLife
}

// Overruling is the position of any excerpt that a read of a topic would go back from, if it went
// by x, or by the catalogue if that is nil. Otherwise it is zero.
func (s *Service) Overruling(topic object.Topic, x *object.Excerpt) object.Version {
	if x != nil {
		return s.told.overruling(topic, x.AsOf, func() *object.Excerpt { return x })
	}
	return s.told.overruling(topic, s.Catalog.Position(), func() *object.Excerpt { return s.Catalog.Excerpt(topic, 0) })
}

// Shown is what excerpts from beyond a position have said of who may read in a bucket.
func (s *Service) Shown(bucket string, beyond object.Version) (said object.Shown) {
	if k := s.told.about(fact{Kind: ofBucket, Text: bucket}, beyond); k != nil {
		said.Settings = new(k.Excerpt.Bucket(bucket).Settings)
	}
	if k := s.told.about(fact{Kind: ofTokens}, beyond); k != nil {
		said.Revoked = k.Excerpt.Terms.Revoked
	}
	return said
}

// IsAhead reports whether the box has been told news that its catalogue lacks.
func (s *Service) IsAhead() bool { return s.told.isBeyond(0) && s.told.isBeyond(s.Catalog.Position()) }

// HasLostTrack reports whether the box may have answered from excerpts that it has since lost.
func (s *Service) HasLostTrack() bool {
	since := s.lostTrackAt.Load()
	if since != nil && s.CompleteAt().After(*since) && s.lostTrackAt.CompareAndSwap(since, nil) {
		s.told.wakeWriter()
	}
	return s.lostTrackAt.Load() != nil
}

// Foreseen has the history spans of the furthest excerpt that follows this box's history.
func (s *Service) Foreseen() []object.HistorySpan {
	if spans := s.foreseen.Load(); spans != nil {
		return *spans
	}
	return nil
}

// Review is called every second, with the furthest position that a signed head has shown. It
// forgets the excerpts once the catalogue has overtaken them all, and no read wants them.
func (s *Service) Review(head object.Version) {
	completeAt := s.CompleteAt()
	position := s.Catalog.Position()
	s.HasLostTrack()
	s.told.forget(position, completeAt)
	s.mu.Lock()
	defer s.mu.Unlock()
	copy(s.heads[:], s.heads[1:])
	s.heads[headsKept] = max(head, position)
	isOvertaken := s.furthest <= position || completeAt.After(s.answered.Add(excerptLife)) && !s.told.isBeyond(0)
	if isOvertaken && time.Since(s.lastWanted) > excerptLife && (s.topics.Len() > 0 || s.furthest > 0) {
		s.topics.Purge()
		s.forgetAnswers()
		s.foreseen.Store(nil)
		s.changed = nil
		s.furthest = 0
	}
}

// Run asks this box's questions until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { s.keepSynced(ctx) })
	for {
		select {
		case e := <-s.toAsk:
			running.Go(func() { s.ask(ctx, e) })
		case <-ctx.Done():
			return
		}
	}
}

func (s *Service) ask(ctx context.Context, e errand) {
	began := time.Now()
	q := e.question
	if e.place != nil {
		defer e.place.leave(began)
	}
	if e.about != &s.tokens {
		q.HistoryID = s.Catalog.Summary().HistorySpan.ID
	}
	s.mu.Lock()
	least := s.heads[0]
	s.mu.Unlock()
	s.rememberTerms(wire.Encode(s.Catalog.Terms(q.Topic)), q.Topic, false)
	got, err := s.obtain(ctx, q, nil)
	var h heard
	// A stolen box may play an old answer back, but not for longer than it can hide every newer head.
	if err == nil && got.excerpt.AsOf >= least {
		s.OnAnswer(got.excerpt.AsOf, got.signed)
		h = s.compare(got)
	}
	s.note(e, h, began)
}

// A heard is how a question ended. It is zero if no trusted box answered.
type heard struct {
	signed time.Time
	// excerpt is nil if the answer is of no use. needs is as in wanted.
	excerpt *object.Excerpt
	needs   uint64
}

// compare holds an answer against the box's own catalogue, and keeps whatever is news.
func (s *Service) compare(got *shared) heard {
	x := *got.excerpt
	x.Entries = slices.Clone(x.Entries)
	x.Staged = slices.Clone(x.Staged)
	x.Until = got.signed.Add(excerptLife)
	x.IsOurs = isInSameHistory(&x, s.Catalog.Summary().Here())
	h := heard{signed: got.signed, excerpt: &x}
	if x.Topic.ChangedAfter != 0 {
		return h
	}
	own := s.Catalog.Excerpt(x.Topic, 0)
	x.IsUnchanged = x.ReadsAlike(own)
	if !x.IsOurs || x.AsOf <= own.AsOf {
		return h
	}
	needs, hadRoom := s.told.take(&x, own, got.terms)
	if !x.IsUnchanged {
		h.needs = needs
	}
	if !x.IsUnchanged && !hadRoom {
		h.needs = math.MaxUint64
	}
	return h
}

// isInSameHistory reports whether an excerpt is of the ledger that a box at some place follows. In
// another, its numbers would mean other versions. A box that has yet to hear of a recovery can't
// tell which of a client's versions were given up, so that counts as another too.
func isInSameHistory(x *object.Excerpt, here catalog.Place) bool {
	isHere := func(span object.HistorySpan) bool {
		return span.ID == here.HistoryID && (here.Position <= span.Through || span.Through == x.AsOf)
	}
	return object.Epoch(here.Position) == object.Epoch(x.AsOf) && slices.ContainsFunc(x.Spans, isHere)
}

// note records how a question ended.
func (s *Service) note(e errand, h heard, began time.Time) {
	position := s.Catalog.Position()
	s.mu.Lock()
	defer s.mu.Unlock()
	about := e.about
	close(about.asking)
	about.asking = nil
	s.noteAnsweredLocked(h.signed)
	x := h.excerpt
	about.due = h.signed.Add(excerptLife / 2)
	if x == nil || x.AsOf < e.question.Least || time.Now().After(x.Until) {
		about.due = began.Add(retryAfter)
		about.failed = time.Now()
	}
	if x == nil || about.excerpt != nil && about.excerpt.IsOurs && x.AsOf < about.excerpt.AsOf {
		return
	}
	about.excerpt = x
	about.needs = h.needs
	s.foreseeLocked(x)
	if about == &s.changing {
		s.noteChangesLocked(x, position)
	}
}

func (s *Service) noteAnsweredLocked(signed time.Time) {
	if signed.After(s.answered) {
		s.answered = signed
	}
}

func (s *Service) foreseeLocked(x *object.Excerpt) {
	if x.IsOurs && x.AsOf >= s.furthest {
		s.furthest = x.AsOf
		s.foreseen.Store(&x.Spans)
	}
}
