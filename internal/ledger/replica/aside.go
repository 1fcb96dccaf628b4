package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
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
	for _, name := range []string{CatalogFile, tables.PacksOf(CatalogFile), logDir} {
		err := durable.Rename(filepath.Join(dir, name), filepath.Join(moving, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	aside = filepath.Join(dir, fmt.Sprintf(asideName, uint64(reached), rand.Uint32()))
	return aside, durable.Rename(moving, aside)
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

// An Aside is a history that was set aside, and whose checkpoint's manifest is sound.
type Aside struct {
	dir string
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
		if err == nil && isOurs && reached > r.Position() {
			return Aside{dir: dir, Remnant: remnant}, true
		}
	}
	return Aside{}, false
}

// Replay extends the replica by the log of a history that was set aside. It reads a copy, since opening a log may shorten it.
func (r *Replica) Replay(a Aside) error {
	copied := filepath.Join(a.dir, "replaying")
	defer os.RemoveAll(copied)
	if err := errors.Join(os.RemoveAll(copied), os.CopyFS(copied, os.DirFS(filepath.Join(a.dir, logDir)))); err != nil {
		return err
	}
	var refused error
	log, err := chain.OpenLog(copied, r.Catalog.Summary().Mark, func(run chain.Run) { refused = cmp.Or(refused, r.Extend(run)) })
	if err != nil {
		return err
	}
	return errors.Join(refused, log.Close())
}
