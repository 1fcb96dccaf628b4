package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/frames"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/durable"
)

// A history that can't be used may still be the only one. So it is moved, whole, into a folder of its own, where a recovery can find it.
// Only an operator removes it, since a damaged history can't be shown to be part of another.

const (
	// asideName has how far the box had got, and a random number.
	asideName = "aside-%016x-%08x"
	// movingDir has the files until they have all been moved.
	movingDir = "moving-aside"
	// ballastFile takes up the room that starting over will need, if the disk is full by then.
	ballastFile = "ballast"
	// entryOverheadBytes is about what an entry takes beside its command.
	entryOverheadBytes = 24
)

// SetHistoryAside leaves a replica that is closed empty, and keeps its files. reached is how far its box had got.
func SetHistoryAside(dir string, reached object.Version) error {
	_, err := moveAside(dir, reached)
	return err
}

func moveAside(dir string, reached object.Version) (aside string, _ error) {
	moving := filepath.Join(dir, movingDir)
	if err := os.MkdirAll(moving, 0o700); err != nil {
		return "", err
	}
	if err := errors.Join(abandonIfUnlistable(tables.PacksOf(filepath.Join(dir, CatalogFile))), abandonIfUnlistable(filepath.Join(dir, logDir))); err != nil {
		return "", err
	}
	for _, name := range []string{CatalogFile, tables.PacksOf(CatalogFile), logDir} {
		err := durable.Rename(filepath.Join(dir, name), filepath.Join(moving, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	aside = filepath.Join(dir, fmt.Sprintf(asideName, uint64(reached), rand.Uint32()))
	return aside, durable.Rename(moving, aside)
}

// keepBallast takes that room, if there is any, or gives it back.
func keepBallast(dir string, keeps bool) {
	path := filepath.Join(dir, ballastFile)
	if !keeps {
		_ = os.Truncate(path, 0) // there may be none
		return
	}
	ballast, err := frames.Open(path, func(frames.Place, []byte) bool { return false })
	if err == nil {
		ballast.Reserve()
		_ = ballast.Close() // nothing was written
	}
}

// abandonIfUnlistable renames a folder that is itself damaged. It stays in its parent, since a move would have to rewrite its "..".
func abandonIfUnlistable(folder string) error {
	err := durable.Insist(filepath.Dir(folder), func() error {
		_, err := os.ReadDir(folder)
		return err
	})
	if !errors.Is(err, durable.ErrCorrupt) {
		return nil // whoever uses the folder meets any other error
	}
	return durable.SetAside(folder)
}

// checkUnmoved fails if a crash has left the files half moved.
func checkUnmoved(dir string) error {
	_, err := os.Lstat(filepath.Join(dir, movingDir))
	switch {
	case err == nil:
		return fmt.Errorf("the ledger was being set aside: %w", durable.ErrCorrupt)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	}
	return err
}

// startOver sets a damaged history aside, and keeps its sound pages within reach of the empty one that follows.
func startOver(dir string, p Progress) error {
	progress, _ := openProgress(p, 0) // with no record, the folder is named for position zero
	defer progress.close()
	aside, err := moveAside(dir, progress.read().Written)
	if err != nil {
		return err
	}
	return tables.Salvage(filepath.Join(aside, CatalogFile), filepath.Join(dir, CatalogFile))
}

// SetAside lists the histories that have been set aside in a replica's folder. Each is a folder of the same form.
func SetAside(dir string) (found []string, _ error) {
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if _, isAside := reachedBy(file.Name()); isAside {
			found = append(found, filepath.Join(dir, file.Name()))
		}
	}
	return found, err
}

func reachedBy(aside string) (reached object.Version, isAside bool) {
	_, err := fmt.Sscanf(filepath.Base(aside), asideName, &reached, new(uint32))
	return reached, err == nil
}

// An Aside is a history that was set aside. Its Remnant is zero unless its checkpoint's manifest is sound.
type Aside struct {
	Dir string
	tables.Remnant
}

// FurthestAside gives the one that had got furthest, if the replica still lacks some of it, and no leader has confirmed another.
func (r *Replica) FurthestAside() (_ Aside, exists bool) {
	if r.Position() >= r.Reached() || r.Lease.Within(LeaseTime) {
		return Aside{}, false
	}
	all, _ := SetAside(r.dir) // the caller asks again
	for _, dir := range slices.Backward(all) {
		remnant, err := tables.RemnantAt(filepath.Join(dir, CatalogFile))
		reached, _ := reachedBy(dir)
		isOurs := catalog.CheckpointOf(remnant.Manifest).MayBeOf(r.Origin()) && object.Epoch(reached) == object.Epoch(r.Reached())
		if err != nil { // its log may still continue the replica
			remnant = tables.Remnant{}
			isOurs = object.Epoch(reached) == object.Epoch(r.Reached())
		}
		if isOurs && reached > r.Position() {
			return Aside{Dir: dir, Remnant: remnant}, true
		}
	}
	return Aside{}, false
}

// Replay extends the replica by whatever is sound in the log of a history that was set aside.
// It stops at a damaged entry, and can go on once another box has given that.
func (r *Replica) Replay(folder string) {
	r.salvage(chain.SoundRuns(filepath.Join(folder, logDir), false))
}

// ReplayCutOff is Replay for the entries that followed damage in the log of a replica's folder.
func (r *Replica) ReplayCutOff(folder string) {
	r.salvage(chain.SoundRuns(filepath.Join(folder, logDir), true))
}

func (r *Replica) salvage(runs iter.Seq[chain.Run]) {
	for run := range runs {
		if _, err := run.Beyond(r.Catalog.Summary().Mark); err == nil {
			_ = r.Extend(run) // the caller tries again
		}
	}
}

// SalvagedSince gives up to about so many bytes of the sound entries that follow a position in the replica's damaged logs. They are unchecked.
func (r *Replica) SalvagedSince(after object.Version, maxBytes int) (found chain.Run) {
	folders, _ := SetAside(r.dir) // what can't be listed is not sound
	for _, folder := range slices.Backward(append(folders, r.dir)) {
		for run := range chain.SoundRuns(filepath.Join(folder, logDir), folder == r.dir) {
			entries := slices.DeleteFunc(run.Entries, func(e chain.Entry) bool { return e.Position <= after })
			if len(entries) == 0 || entries[0].Position != after+1 {
				continue
			}
			for _, e := range entries {
				maxBytes -= len(e.Command) + entryOverheadBytes
			}
			found = chain.Run{Entries: append(found.Entries, entries...), Head: run.Head, Seal: run.Seal}
			after = run.Head.Position
			if maxBytes <= 0 {
				return found
			}
		}
		if len(found.Entries) > 0 {
			break // another folder may have another history
		}
	}
	return found
}
