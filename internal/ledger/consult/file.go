package consult

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"harborline.example/tidewater/internal/ledger/frames"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/durable"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// slackBytes of excerpts that have been replaced may lie in the file before it is written anew.
	slackBytes = 4 << 20
	// writeRetry is the wait after a write has failed.
	writeRetry = time.Second
)

// A frame of the file has one of these. Terms come before the first excerpt that has them.
type frame struct {
	Terms []byte `cbor:"1,keyasint,omitempty"`
	Kept  *kept  `cbor:"2,keyasint,omitempty"`
	// Origin is the ledger's. It ends each write, so that rot in an excerpt never looks like a torn end.
	Origin uint64 `cbor:"3,keyasint,omitempty"`
}

// load reads what an earlier run was told, unless that was of another ledger.
func (s *Service) load() error {
	hasRotted, err := frames.HasRotted(s.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || hasRotted {
		return errors.Join(err, fmt.Errorf("read %s: %w", s.Path, durable.ErrCorrupt))
	}
	var found []*kept
	var synced int
	terms := map[object.Hash]*knownTerms{}
	for payload := range frames.Salvage(s.Path) {
		f, err := wire.Decode[frame](payload)
		switch {
		case err != nil || f.Kept != nil && terms[f.Kept.TermsHash] == nil:
			return fmt.Errorf("read %s: %w", s.Path, durable.ErrCorrupt)
		case f.Kept != nil:
			found = append(found, f.Kept)
		case f.Terms != nil:
			known := decodeTerms(f.Terms)
			terms[known.hash] = known
		case f.Origin == s.Origin():
			synced = len(found)
		}
	}
	for _, k := range found[:synced] {
		k.terms = terms[k.TermsHash]
		k.Excerpt.Terms = k.terms.terms
		k.Excerpt.IsOurs = true
		s.told.addLocked(k) // nothing else runs yet
		if !k.LacksTerms {
			s.foreseeLocked(k.Excerpt)
		}
	}
	s.told.synced.Store(s.told.serial)
	s.told.wakeWriter()
	return nil
}

// A toldFile is the open file, and what it has.
type toldFile struct {
	*frames.File
	serial uint64
	terms  map[object.Hash]bool
}

// keepSynced writes what the box is told until ctx ends. One sync serves all that came during the last.
func (s *Service) keepSynced(ctx context.Context) {
	file := new(toldFile)
	defer file.close()
	for wasFailing := false; ; {
		select {
		case <-s.told.toWrite:
		case <-ctx.Done():
			return
		}
		if s.HasLostTrack() {
			continue // the damage must show at the next start too
		}
		err := s.write(file)
		if err != nil && !wasFailing {
			s.Log.Warn("can't record newer versions, so this box refuses them until it has caught up", "err", err)
		}
		wasFailing = err != nil
		if wasFailing {
			file.close()
			sleep.For(ctx, writeRetry)
			s.told.wakeWriter()
		}
	}
}

func (s *Service) write(file *toldFile) (err error) {
	bytes, serial := s.told.size()
	if bytes == 0 {
		file.close()
		s.told.synced.Store(serial)
		_ = os.Remove(s.Path) // if it stays, it is overtaken again after the next start
		return nil
	}
	isNew := file.File == nil || file.Size() > int64(bytes+slackBytes)
	if isNew {
		file.close()
		file.terms = map[object.Hash]bool{}
		file.File, err = frames.Create(s.Path + ".new")
	}
	if err == nil {
		err = file.add(s.told.after(file.serial), s.Origin())
	}
	if err == nil && isNew {
		err = durable.Rename(s.Path+".new", s.Path)
	}
	if err != nil {
		_ = os.Remove(s.Path + ".new") // for its room
		return fmt.Errorf("write in %s: %w", filepath.Dir(s.Path), err)
	}
	s.told.synced.Store(max(serial, file.serial))
	return nil
}

// add appends and syncs some excerpts.
func (f *toldFile) add(all []*kept, origin uint64) error {
	var added []frame
	for _, k := range all {
		f.serial = k.serial
		if !f.terms[k.TermsHash] {
			added = append(added, frame{Terms: k.terms.encoded})
			f.terms[k.TermsHash] = true
		}
		added = append(added, frame{Kept: k})
	}
	for _, next := range append(added, frame{Origin: origin}) {
		if _, err := f.Append(wire.Encode(next)); err != nil {
			return err
		}
	}
	return f.Sync()
}

func (f *toldFile) close() {
	if f.File != nil {
		_ = f.Close() // all that counts has been synced
	}
	*f = toldFile{}
}
