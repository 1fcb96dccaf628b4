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
)

const (
	// maxTransfers bounds the pages in memory, at about 16 MB: several askers' windows, each at a different place.
	maxTransfers = 8 * pagesInFlight
	// maxHops is twice the depth of the tree.
	maxHops = 12
	// restPerMake is how many times as long as it took to make a snapshot a trusted box rests, before it makes another.
	restPerMake = 4
)

// errGone means that a page's maker no longer has it, or can't be reached, so that its manifest is of no more use.
var errGone = object.Refuse(object.NotFound, "a page of that snapshot is nowhere within reach")

// A transfer is the getting of one page or manifest, for everyone who asks for it meanwhile.
type transfer struct {
	source roster.Box // whom it is waiting for; guarded by Service.mu

	done   chan struct{}
	result answer
	err    error
}

func finished(result answer, err error) *transfer {
	t := &transfer{done: make(chan struct{}), result: result, err: err}
	close(t.done)
	return t
}

// begin starts to get what a question asks for, or joins the transfer that is getting it already.
func (s *Service) begin(q question) *transfer {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.transfers[q.Page]
	switch {
	case t != nil && slices.Contains(q.Via, t.source):
		return finished(answer{}, object.Refuse(object.NotNow, "%s is itself waiting for %s", s.Net.Self().Box, t.source))
	case t != nil:
		return t
	case s.life.Err() != nil:
		return finished(answer{}, s.life.Err())
	case len(s.transfers) >= maxTransfers && len(q.Via) > 0:
		return finished(answer{Pending: true}, nil)
	}
	t = &transfer{done: make(chan struct{})}
	s.transfers[q.Page] = t
	s.workers.Go(func() {
		if q.forManifest() {
			t.result.Manifest, t.err = s.getManifest(t, q)
		} else {
			t.result.Page, t.err = s.getPage(t, q)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.transfers, q.Page)
		close(t.done)
	})
	return t
}

func (s *Service) getManifest(t *transfer, q question) (manifest, error) {
	if m := s.spool.manifest(); m.Mark.Position > q.After && s.leadsOn(m) {
		return m, nil
	}
	if s.Net.Self().Trusted && !s.Busy() && s.Replica.Position() > q.After {
		return s.make()
	}
	s.forgetLastSource()
	a, err := s.fetch(t, q, s.Sources)
	if err == nil {
		s.spool.offer(a.Manifest)
	}
	return a.Manifest, err
}

// leadsOn reports whether a box that takes a snapshot could then follow this one. One snapshot serves everyone while that holds.
func (s *Service) leadsOn(m manifest) bool {
	_, err := s.Replica.Since(m.Mark.Position, 0)
	return err == nil && chain.Epoch(m.Mark.Position) >= chain.Epoch(s.Replica.Position())
}

// make cuts this box's catalogue into pages, and signs them.
func (s *Service) make() (manifest, error) {
	// Only the manifest's transfer comes here, and there is one at a time.
	rest := time.NewTimer(time.Until(s.nextMake))
	defer rest.Stop()
	select {
	case <-rest.C:
	case <-s.life.Done():
		return manifest{}, s.life.Err()
	}
	began := time.Now()
	m := manifest{Maker: s.Net.Self().Box}
	var err error
	m.Mark, err = s.Replica.Catalog.Export(func(data []byte) error {
		page := sha256.Sum256(data)
		m.Pages = append(m.Pages, page)
		if s.spool.read(page) != nil {
			return nil
		}
		return s.spool.write(page, data)
	})
	s.nextMake = time.Now().Add(restPerMake * time.Since(began))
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

func (s *Service) getPage(t *transfer, q question) ([]byte, error) {
	if data := s.spool.read(q.Page); data != nil {
		return data, nil
	}
	a, err := s.fetch(t, q, func() []roster.Box { return s.pageSources(q.Maker) })
	if err == nil {
		s.spool.keep(q.Page, a.Page)
		return a.Page, nil
	}
	if errors.Is(err, errNoSource) && s.Net.Self().Trusted {
		err = errGone // and no box further up could do better
	}
	if isGone(err) && s.spool.withdraw(q.Page) {
		s.noteGone(t)
	}
	return nil, err
}

// pageSources is whom to ask for a page. Every way up the tree ends at a trusted box, which turns to the page's maker.
func (s *Service) pageSources(maker roster.Box) []roster.Box {
	self := s.Net.Self()
	if maker == self.Box {
		return nil
	}
	if !self.Trusted || s.Busy() || s.spool.manifest().Maker == maker {
		return s.Sources()
	}
	if member, _ := s.Replica.Catalog.Roster().Lookup(maker); member.Trusted {
		return []roster.Box{maker}
	}
	return nil
}

func isGone(err error) bool {
	refusal, ok := errors.AsType[*object.Refusal](err)
	return ok && refusal.Reason == object.NotFound
}
