package tables

import (
	"errors"
	"slices"

	"harborline.example/tidewater/internal/ledger/tables/packs"
)

// Page returns a page for another store, or nil if this one doesn't have it.
func (s *Store) Page(page Hash) []byte {
	data, err := s.disk.Packs.Read(page)
	if err != nil && !errors.Is(err, packs.ErrAbsent) {
		s.mendUnawaited(page) // the asker turns elsewhere
	}
	return data
}

// Expect lists the pages to fetch next for another store's checkpoint, and keeps them when they come. The oldest
// are first, since they are the last to be merged away. Call it until it lists none. The caller must have verified the manifest.
func (s *Store) Expect(m Manifest) (missing []Hash, _ error) {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	s.disk.Packs.Salvage()
	pages, _, err := s.pagesKnownOf(m)
	if s.expected == nil {
		s.expected = packs.Set{}
	}
	for _, page := range pages {
		s.expected[page] = true
	}
	return slices.DeleteFunc(pages, s.disk.Packs.Has), s.mendAfter(err)
}

// pagesKnownOf gives a checkpoint's lists and, if they are all here, its other pages too.
func (s *Store) pagesKnownOf(m Manifest) (pages []Hash, areAll bool, _ error) {
	lists := slices.Concat(m.Segments...)
	for _, list := range lists {
		if !s.disk.Packs.Has(list) {
			return lists, false, nil
		}
	}
	c, err := s.open(m)
	return c.pages(), err == nil, err
}

// ExpectOnly lets go of what was gathered for any other checkpoint than one, or for any if the Manifest is zero.
// It reports false if it can't tell yet, since some of the lists are missing.
func (s *Store) ExpectOnly(m Manifest) bool {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	pages, areAll, _ := s.pagesKnownOf(m)
	if !areAll || len(s.expected) == 0 {
		return areAll
	}
	s.expected = packs.Set{}
	for _, page := range pages {
		s.expected[page] = true
	}
	s.freePages()
	return true
}

// Branch gives a store that begins at a checkpoint whose pages have all come. It can be read and changed, and then adopted, and nothing else.
func (s *Store) Branch(m Manifest) (*Store, error) {
	c, err := s.open(m)
	if err != nil {
		return nil, s.mendAfter(err)
	}
	branch := new(Store)
	branch.beginAt(c, &s.disk)
	return branch, nil
}

// Adopt replaces the store's rows with a branch's, and saves the checkpoint at which that began.
// It calls swapped before any reader sees them.
func (s *Store) Adopt(branch *Store, swapped func(*View)) error {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	saved := branch.saved.Load()
	if err := s.commit((*saved)[0]); err != nil {
		return s.mendAfter(err)
	}
	s.Update(func(e *Edit) {
		s.saved.Store(saved)
		e.View = branch.rows
		swapped(&e.View)
	})
	s.expected = nil
	s.freePages()
	return nil
}

// Receive keeps a page that Expect listed. The caller has checked it against its hash.
func (s *Store) Receive(page Hash, data []byte) error { return s.disk.Packs.Put(page, data) }
