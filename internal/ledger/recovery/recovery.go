// Package recovery brings the longest signed history that can be found onto a stopped box's disk, before a new epoch is opened there.
//
// An acknowledged write is under a signed head on three boxes, so any one of those is enough to keep it. Entries are taken from
// whoever has them, since they can be verified. A whole catalogue is taken only if a trusted box has signed it, or from a trusted box's disk.
package recovery

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Config is the stopped box.
type Config struct {
	// Dir is its ledger's directory, which may be empty.
	Dir      string
	Progress replica.Progress
	Signer   chain.Signer
	// Seeds are asked besides the roster's members.
	Seeds []roster.Member
}

// A Head is how far a box is known to have got.
type Head struct {
	Box      roster.Box
	Position object.Version
}

// A Report is what a Search has found.
type Report struct {
	// Own is how far the box's own disk had got, and Reached how far the box ever had.
	Own, Reached object.Version
	// Position is the end of the history that was chosen. Source is what gave that, or empty for the box's own disk.
	Position object.Version
	Source   string
	Records  int64
	// LatestEpoch is the highest of which there is any sign, in any history.
	LatestEpoch uint64
	// Answered counts the boxes that did. Silent are the others.
	Answered int
	Silent   []roster.Box
	// Hidden are those of the silent that take no connection, and so may be running all the same.
	Hidden []roster.Box
	// Led are the boxes that say that they still have a leader.
	Led []roster.Box
	// Unhalted are the trusted ones among those that can't be halted.
	Unhalted []roster.Box
	// Parted have another history, which is to be given up. So has the box's own disk, if OwnParted.
	Parted    []Head
	OwnParted bool
	// Unobtained have a signed head beyond Position, and did not give all that leads to it.
	Unobtained []Head
	// LacksBackup says that a backup was offered, and has entries which the history that was chosen has not.
	LacksBackup bool

	// emptied counts the boxes that answered with no ledger, and othersReached is how far any that answered had ever got.
	emptied       int
	othersReached object.Version
	// mayHaveGoneOn says that voters who were not heard could have gone on from that history, with boxes that it doesn't name.
	mayHaveGoneOn bool
}

// saversOfAWrite is how many boxes have an entry before it is acknowledged.
const saversOfAWrite = 3

// MayGiveUp reports whether the history that was chosen may lack something that was acknowledged.
func (r Report) MayGiveUp() bool {
	unheard := len(r.Silent) + r.emptied
	if r.Own == 0 {
		unheard++
	}
	isKnown := len(r.Parted)+len(r.Unobtained) > 0 || r.OwnParted || r.LacksBackup || max(r.Reached, r.othersReached) > r.Position
	return isKnown || r.mayHaveGoneOn || unheard >= saversOfAWrite
}

// A Search holds the best history so far. Only Catalog and Met may be called beside its other methods.
type Search struct {
	cfg    Config
	self   roster.Box
	report Report
	own    *candidate
	// local is the best that the box has: its own, or one that it had set aside.
	local  *candidate
	backup *candidate
	best   atomic.Pointer[candidate]
	// opened are closed with the Search.
	opened []*candidate
	// isChosen says that the operator has picked the history, so that no later epoch supersedes it.
	isChosen bool
	// replies has the latest of each box that has been asked.
	replies map[roster.Box]*reply
	// met has each box that has shown its certificate.
	met sync.Map
}

// Open begins with the box's own disk. Entries that continue that are saved there as they come. All else waits for Keep.
func Open(cfg Config) (*Search, error) {
	s := &Search{cfg: cfg, replies: map[roster.Box]*reply{}}
	if err := s.clearScratch(); err != nil { // of one that was interrupted
		return nil, err
	}
	own, err := s.open(cfg.Dir, cfg.Progress)
	if err != nil {
		return nil, err
	}
	s.own = own
	s.local = own
	s.best.Store(own)
	s.report.Own = own.Position()
	s.report.Reached = own.Reached()
	s.noteEpoch(max(own.Position(), own.Reached()))
	return s, nil
}

// Catalog is that of the best history so far.
func (s *Search) Catalog() *catalog.Catalog { return s.best.Load().Catalog }

// Report says what has been found so far.
func (s *Search) Report() Report {
	r := s.report
	summary := s.Catalog().Summary()
	r.Position = summary.Mark.Position
	r.Records = summary.Records
	r.LatestEpoch = max(r.LatestEpoch, object.Epoch(r.Position))
	s.reportReplies(&r)
	r.mayHaveGoneOn = s.areMostVotersUnheard()
	r.OwnParted = !contains(s.best.Load(), s.local)
	r.LacksBackup = s.backup != nil && !contains(s.best.Load(), s.backup)
	return r
}

func (s *Search) noteEpoch(position object.Version) {
	s.report.LatestEpoch = max(s.report.LatestEpoch, object.Epoch(position))
}

// AddSetAside offers the histories that the box has set aside in its ledger's directory. It changes none of them.
func (s *Search) AddSetAside(dir string) error {
	candidates, err := s.openSetAside(dir, CopyOwnLedger)
	for _, c := range candidates {
		s.offer(c, "a ledger that this box had set aside")
	}
	s.local = s.best.Load()
	return err
}

// AddBackup offers the catalogue that load verifies, and writes to a file.
func (s *Search) AddBackup(load func(path string) error) error {
	c, err := s.openScratch(func(dir string) error { return load(catalogIn(dir)) })
	if err == nil {
		s.backup = c
		s.offer(c, "the backup")
	}
	return err
}

// AddDisk offers the ledger in a directory of another stopped box, and prefers it to any history that parts from it.
// An ordinary box may have been tampered with, so only its entries are taken.
func (s *Search) AddDisk(box roster.Box, dir string) error {
	c, err := s.openScratch(func(scratch string) error { return copyWhole(scratch, dir) })
	if err != nil {
		return err
	}
	setAside, err := s.openSetAside(dir, copyWhole) // which stops at a bad sector, since the report has only this box's own progress
	if err != nil {
		return err
	}
	for _, other := range setAside {
		if contains(other, c) {
			c = other
		}
	}
	if c.Position() == 0 {
		return fmt.Errorf("the ledger in %s is empty, or damaged", dir)
	}
	source := "the disk of " + string(box)
	member, known := s.Catalog().EverEnrolled(box)
	if !known {
		member, _ = c.Catalog.EverEnrolled(box)
	}
	s.isChosen = true
	if member.Trusted {
		if !contains(s.best.Load(), c) {
			s.choose(c, source)
		}
		s.noteEpoch(c.Position())
		return nil
	}
	err = s.extend(source, c.Position(), func(after object.Version) (chain.Run, error) { return c.Since(after, runBytes) })
	if err != nil {
		return fmt.Errorf("%s is an ordinary box, so only its signed entries can be taken: %w", box, err)
	}
	return nil
}

// offer takes a verified catalogue if it continues the best history, or supersedes it. It reports whether the two have parted, and it lost.
func (s *Search) offer(c *candidate, source string) (parted bool) {
	best := s.best.Load()
	s.noteEpoch(c.Position())
	supersedes := !s.isChosen && object.Epoch(c.Position()) > object.Epoch(best.Position())
	switch {
	case contains(best, c):
		return false
	case contains(c, best) || supersedes:
		s.choose(c, source)
		return false
	}
	return true
}

func (s *Search) choose(c *candidate, source string) {
	s.best.Store(c)
	s.report.Source = source
}

// contains reports whether one history has all of another.
func contains(whole, part *candidate) bool {
	return part.Position() == 0 || whole.Catalog.Relate(part.Catalog.Summary().Here()) == catalog.Ours
}

// runBytes is how much of a log is read at once.
const runBytes = 256 << 10

// extend adds to the best history what a source has, up to a position.
func (s *Search) extend(source string, target object.Version, since func(object.Version) (chain.Run, error)) error {
	best := s.best.Load()
	for best.Position() < target {
		before := best.Position()
		run, err := since(before)
		if err == nil {
			err = best.Extend(run)
		}
		if err != nil {
			return err
		}
		if best.Position() == before {
			return fmt.Errorf("it gave no entry after %d", before)
		}
		s.report.Source = source
	}
	return nil
}

// Keep closes the Search, and leaves the best history in the box's own directory.
func (s *Search) Keep() error {
	best := s.best.Load()
	if best == s.own {
		return s.Close()
	}
	isGivenUp := !contains(best, s.own)
	reached := s.own.Position()
	if err := errors.Join(best.Catalog.Flush(), s.closeCandidates()); err != nil {
		return err
	}
	if isGivenUp {
		if err := replica.SetHistoryAside(s.cfg.Dir, reached); err != nil {
			return err
		}
	}
	return errors.Join(replaceLedger(s.cfg.Dir, best.dir), s.Close())
}

// Close ends the Search. It may be called again.
func (s *Search) Close() error { return errors.Join(s.closeCandidates(), s.clearScratch()) }
