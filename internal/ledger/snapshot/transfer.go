package snapshot

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// maxPages bounds the pages in memory, at about 16 MB: several askers' windows, each at a different place.
	maxPages = 8 * maxWindow
	// One asker may cause half of them, and only a window of those that no manifest here lists, since it may have made them up.
	maxPerAsker         = maxPages / 2
	maxUnlistedPerAsker = maxWindow
	// maxHops is twice the depth of the tree.
	maxHops = 12
	// remakeAfter is how long a snapshot that the log still continues from is the only one on offer, whoever says that it needs a later one.
	// Each new one frees the pages of the last but one, which a box on a slow link may still be fetching.
	remakeAfter = idleLife / 2
	// restPerMake is how many times as long as it took to make a snapshot a trusted box rests, before it makes another.
	restPerMake = 4
)

// errGone means that a page's maker no longer has it, or can't be reached, so that its manifest is of no more use.
var errGone = object.Refuse(object.NotFound, "a page of that snapshot is nowhere within reach")

// A questionKey is all of a question that decides how it goes, in a form that can be compared.
type questionKey struct {
	page  hash
	maker roster.Box
	after object.Version
	via   string
}

func (q question) key() questionKey {
	return questionKey{page: q.Page, maker: q.Maker, after: q.After, via: fmt.Sprintf("%q", q.Via)}
}

// asker is the box that put the question, or none if it is this box's own.
func (q question) asker() roster.Box {
	if len(q.Via) == 0 {
		return ""
	}
	return q.Via[len(q.Via)-1]
}

// A transfer is the getting of one page or manifest, for one question.
type transfer struct {
	asker    roster.Box
	unlisted bool       // no manifest here has its page
	source   roster.Box // whom it is waiting for; guarded by Service.mu

	done chan struct{}
	// began and ended time it, unless this box had the page already.
	began, ended time.Time
	result       answer
	err          error
}

func finished(result answer, err error) *transfer {
	t := &transfer{done: make(chan struct{}), result: result, err: err}
	close(t.done)
	return t
}

// begin starts to get what a question asks for, unless that same question is being answered already.
//
// If another is getting the same page, it waits for that, so that the page comes once. But it shares only
// a success: the other question may be a stolen box's, and worded so as to fail.
func (s *Service) begin(q question) *transfer {
	t := &transfer{asker: q.asker(), unlisted: !s.spool.lists(q.Page), done: make(chan struct{})}
	s.mu.Lock()
	defer s.mu.Unlock()
	same := s.transfers[q.key()]
	first := s.firsts[q.Page]
	switch {
	case first != nil && slices.Contains(q.Via, first.source):
		return finished(answer{}, object.Refuse(object.NotNow, "%s is itself waiting for %s", s.Net.Self().Box, first.source))
	case same != nil:
		return same
	case s.life.Err() != nil:
		return finished(answer{}, s.life.Err())
	case t.asker != "" && !s.hasRoomLocked(t, first == nil):
		return finished(answer{Pending: true}, nil)
	}
	s.transfers[q.key()] = t
	if first == nil {
		s.firsts[q.Page] = t
	}
	s.workers.Go(func() {
		t.result, t.err = s.get(t, q, first)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.transfers, q.key())
		if first == nil {
			delete(s.firsts, q.Page)
		}
		close(t.done)
	})
	return t
}

func (s *Service) hasRoomLocked(t *transfer, newPage bool) bool {
	var all, unlisted int
	for _, other := range s.transfers {
		if other.asker != t.asker {
			continue
		}
		all++
		if other.unlisted {
			unlisted++
		}
	}
	tooManyUnlisted := t.unlisted && unlisted >= maxUnlistedPerAsker
	if all >= maxPerAsker || tooManyUnlisted {
		return false
	}
	return !newPage || len(s.firsts) < maxPages
}

func (s *Service) get(t *transfer, q question, first *transfer) (a answer, err error) {
	if !q.forManifest() {
		a.Page = s.spool.read(q.Page)
		if a.Page != nil {
			return a, nil
		}
	}
	t.began = time.Now()
	defer func() { t.ended = time.Now() }()
	// Whoever has come to a page's maker has tried all others. If the maker is asking for it too, it may be what they are asking for.
	atMaker := t.asker != "" && q.Maker == s.Net.Self().Box
	if first != nil && !atMaker {
		<-first.done
		if first.err == nil && (!q.forManifest() || first.result.Manifest.Mark.Position > q.After) {
			return first.result, nil
		}
	}
	if q.forManifest() {
		a.Manifest, err = s.getManifest(t, q)
	} else {
		a.Page, err = s.fetchPage(t, q)
	}
	return a, err
}

func (s *Service) getManifest(t *transfer, q question) (manifest, error) {
	if m := s.spool.manifest(); m.Mark.Position > q.After && s.logContinuesFrom(m) {
		return m, nil
	}
	if s.Net.Self().Trusted && !s.Busy() && s.Replica.Position() > q.After {
		return s.makeBeyond(q.After)
	}
	if t.asker == "" {
		s.forgetLastSource()
	}
	a, err := s.fetch(t, q, s.sourcesNow)
	if err != nil {
		return manifest{}, err
	}
	return s.completeAndOffer(t, q, a.Manifest)
}

// completeAndOffer fetches a manifest's lists, if it has any. It is offered only then, since the spool frees each page that it doesn't name.
func (s *Service) completeAndOffer(t *transfer, q question, m manifest) (_ manifest, err error) {
	lists := make([][]byte, len(m.Lists))
	for i, list := range m.Lists {
		lists[i] = s.spool.read(list)
		if lists[i] == nil {
			lists[i], err = s.fetchPage(t, question{Page: list, Maker: m.Maker, Via: q.Via})
		}
		if err != nil {
			return manifest{}, err
		}
	}
	if len(lists) > 0 {
		m.Pages, err = pagesIn(lists)
		if err != nil {
			return manifest{}, err
		}
	}
	s.spool.offer(m)
	for i, list := range m.Lists {
		s.spool.keep(list, lists[i])
	}
	return m, nil
}

// logContinuesFrom reports whether a box that takes a snapshot could then follow this one. One snapshot serves everyone while that holds.
func (s *Service) logContinuesFrom(m manifest) bool {
	_, err := s.Replica.Since(m.Mark.Position, 0)
	return err == nil && object.Epoch(m.Mark.Position) >= object.Epoch(s.Replica.Position())
}

// makeBeyond gives a snapshot of this box's own that is past a position, if it is time for a new one. They are made one at a time.
func (s *Service) makeBeyond(after object.Version) (manifest, error) {
	var last makeTiming
	select {
	case last = <-s.lastMade:
	case <-s.life.Done():
		return manifest{}, s.life.Err()
	}
	defer func() { s.lastMade <- last }()
	m := s.spool.manifest()
	offered := m.Mark.Position != 0 && s.logContinuesFrom(m)
	switch {
	case offered && m.Mark.Position > after:
		return m, nil
	case offered && time.Since(last.ended) < remakeAfter:
		return manifest{}, object.Refuse(object.NotNow, "the log of %s goes on from %d, so no snapshot is needed", s.Net.Self().Box, after)
	case !sleep.For(s.life, restPerMake*last.took-time.Since(last.ended)):
		return manifest{}, s.life.Err()
	}
	began := time.Now()
	m, err := s.make(s.Replica.Catalog.Export)
	last = makeTiming{ended: time.Now(), took: time.Since(began)}
	return m, err
}

// A makeTiming is when a snapshot was made, and how long that took.
type makeTiming struct {
	ended time.Time
	took  time.Duration
}

// make keeps the pages that a catalogue is cut into, and signs them.
func (s *Service) make(export func(emit func(page []byte) error) (chain.Mark, error)) (manifest, error) {
	m := manifest{Maker: s.Net.Self().Box}
	keep := func(among *[]hash, data []byte) error {
		page := sha256.Sum256(data)
		*among = append(*among, page)
		if s.spool.read(page) != nil {
			return nil
		}
		return s.spool.write(page, data)
	}
	var err error
	m.Mark, err = export(func(data []byte) error { return keep(&m.Pages, data) })
	for _, list := range listsOf(m.Pages) {
		err = errors.Join(err, keep(&m.Lists, list))
	}
	if err == nil {
		m.Seal, err = s.Replica.Signer.Sign(m.claim())
	}
	if err != nil {
		s.spool.prune()
		return manifest{}, fmt.Errorf("making a snapshot: %w", err)
	}
	s.spool.offer(m)
	return m, nil
}

func (s *Service) fetchPage(t *transfer, q question) ([]byte, error) {
	// The news that a page is gone costs its manifest, so it must not rest on an asker's word for who made it.
	if maker, ok := s.spool.makerOf(q.Page); ok {
		q.Maker = maker
	}
	var a answer
	var err error
	if s.isLastStop(t, q.Maker) {
		a, err = s.fetchFromMaker(t, q)
	} else {
		a, err = s.fetch(t, q, s.sourcesNow)
	}
	if err == nil {
		s.spool.keep(q.Page, a.Page)
	} else if isGone(err) && s.spool.withdraw(q.Page) {
		s.noteGone(t)
	}
	return a.Page, err
}

// isLastStop reports whether only a page's maker is left to ask. Every way up the tree ends at such a box, unless it is
// a trusted one that got the manifest from further up itself.
func (s *Service) isLastStop(t *transfer, maker roster.Box) bool {
	self := s.Net.Self()
	if maker == self.Box {
		return t.asker != "" // if it wants the page itself, it has lost its disk since, and others may have it still
	}
	return self.Trusted && !s.Busy() && s.spool.manifest().Maker != maker
}

func (s *Service) fetchFromMaker(t *transfer, q question) (answer, error) {
	if member, _ := s.Replica.Catalog.Roster().Lookup(q.Maker); !member.Trusted {
		return answer{}, errGone
	}
	q.Via = nil // a maker passes nothing on, so there can be no loop
	a, err := s.fetch(t, q, func() []roster.Box { return []roster.Box{q.Maker} })
	if errors.Is(err, errNoSource) {
		return answer{}, errGone
	}
	return a, err
}

func isGone(err error) bool {
	refusal, ok := errors.AsType[*object.Refusal](err)
	return ok && refusal.Reason == object.NotFound
}
