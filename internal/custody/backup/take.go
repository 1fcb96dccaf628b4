package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A backup holds nothing up, so a version may be erased before its turn comes. To leave it out would lose its name, since what
// replaced it came after the catalogue. So the backup then takes the entries since, and their files, until it has every file of one position.

const (
	// maxRounds bounds that. Each round has only what was published during the last, so they soon take no longer than one read.
	maxRounds = 200
	// maxTries is how often a version that is still in the catalogue is asked for. tryPause lets an erasure that is on its way arrive.
	maxTries = 4
	tryPause = 500 * time.Millisecond
)

// ErrGone is a Source's error for a version that has been erased, or for entries that its log has forgotten.
var ErrGone = errors.New("it is no longer there")

// A Source is a running network. An error that is wrapped by Fatal ends the backup.
type Source interface {
	Network(context.Context) (string, error)
	// Catalogue is for archive.Read, and Entries for archive.Apply.
	Catalogue(context.Context) (io.ReadCloser, error)
	Entries(ctx context.Context, after object.Version) ([]byte, error)
	Bytes(context.Context, object.Version) (io.ReadCloser, error)
}

// Fatal marks an error that would befall every file.
func Fatal(err error) error { return fatalError{err} }

// IsFatal reports whether an error has that mark.
func IsFatal(err error) bool {
	_, isFatal := errors.AsType[fatalError](err)
	return isFatal
}

// Options say how to take a backup.
type Options struct {
	// Verify reads again each part that the store has already, and replaces any that is damaged.
	Verify   bool
	Progress Progress
}

// A Result is a backup that was finished.
type Result struct {
	Snapshot Snapshot
	// Files and Bytes count all its versions. NewFiles and NewBytes are what had to be copied, and Mended those that replaced damaged ones.
	Files, NewFiles, Mended int
	Bytes, NewBytes         int64
	// Lacking are the versions that could not be read, other than compressed variants. Without them it is partial.
	Lacking []Failure
	// Damaged are the blobs of other snapshots that Verify found so, and that the network can't replace.
	Damaged []string
}

// A taking is a backup under way.
type taking struct {
	Options
	source Source
	store  Store
	// scratch has the catalogue, which is as of the snapshot.
	scratch   string
	catalogue *catalog.Catalog
	// churning has the names that have had a version erased during the backup.
	churning map[object.Name]bool

	mu sync.Mutex
	// stored has the size of each blob that the store had at the start, and sound those that are known to be good since.
	stored map[string]int64
	sound  map[string]bool
	result Result
}

// Take adds a snapshot to a store. It has every version that was acknowledged before the call, or else what had replaced that when it was erased.
func Take(ctx context.Context, source Source, store Store, o Options) (Result, error) {
	t := &taking{Options: o, source: source, store: store, sound: map[string]bool{}, churning: map[object.Name]bool{}}
	t.result.Snapshot.BeganUnix = time.Now().Unix()
	err := t.openStore(ctx)
	if err == nil {
		t.scratch, err = os.MkdirTemp("", "tidewater-backup-")
	}
	if err != nil {
		return Result{}, err
	}
	defer os.RemoveAll(t.scratch)
	defer t.dropCatalogue()
	if err := t.copyUntilWhole(ctx); err != nil {
		return Result{}, err
	}
	for _, f := range filesAfter(t.catalogue, 0) {
		t.result.Files++
		t.result.Bytes += f.Size
	}
	end := t.catalogue.Summary().Here()
	t.result.Snapshot.Position = end.Position
	t.result.Snapshot.HistoryID = end.HistoryID
	err = t.result.Snapshot.save(ctx, store)
	if err == nil && o.Verify {
		t.result.Damaged, err = scrubRest(ctx, store, t.sound)
	}
	return t.result, err
}

// openStore claims the store for this network, and finds what it has.
func (t *taking) openStore(ctx context.Context) error {
	network, err := t.source.Network(ctx)
	if err != nil {
		return err
	}
	err = checkNetwork(ctx, t.store, network)
	if err == errNoBackup {
		err = t.store.Put(ctx, networkBlob, strings.NewReader(network+"\n"))
	}
	if err != nil {
		return err
	}
	if f, isFolder := t.store.(folder); isFolder {
		f.tidy()
	}
	t.stored, err = t.store.List(ctx, filesDir)
	if err != nil {
		return err
	}
	parts, err := t.store.List(ctx, ledgerDir)
	maps.Copy(t.stored, parts)
	return err
}

// copyUntilWhole ends when the store has every file of the catalogue, but for those that have failed maxTries times.
// A file that is gone is never given up: the catalogue is then behind, and catches up.
func (t *taking) copyUntilWhole(ctx context.Context) error {
	wanted, err := t.takeCatalogue(ctx)
	tries := map[object.Version]int{}
	for round := 1; err == nil; round++ {
		var failures []Failure
		failures, err = transferAll(ctx, t.churningFirst(wanted), MaxTransfers, t.Progress, t.copyFile)
		isWorthAnother := false
		for _, f := range failures {
			tries[f.Version]++
			isWorthAnother = isWorthAnother || f.isGone() || tries[f.Version] < maxTries
		}
		t.result.Lacking = losses(failures)
		if err != nil || !isWorthAnother {
			break
		}
		if round == maxRounds {
			return fmt.Errorf("versions were erased faster than they could be copied, in each of %d rounds; run it again, and it goes on from what has been copied", maxRounds)
		}
		if !slices.ContainsFunc(failures, func(f Failure) bool { return tries[f.Version] == 1 }) {
			sleep.For(ctx, tryPause)
		}
		wanted, err = t.catchUp(ctx, failures)
	}
	return err
}

// churningFirst puts first the files that are the likeliest to be erased before their turn.
func (t *taking) churningFirst(files []File) []File {
	var first, rest []File
	for _, f := range files {
		if t.churning[f.Name] {
			first = append(first, f)
		} else {
			rest = append(rest, f)
		}
	}
	return append(first, rest...)
}

func (t *taking) savePart(ctx context.Context, part []byte) error {
	digest := sha256.Sum256(part)
	verify := func() error {
		_, err := readPart(ctx, t.store, digest)
		return err
	}
	name := blobName(ledgerDir, digest)
	_, err := t.ensure(name, int64(len(part)), verify, func() error { return t.store.Put(ctx, name, bytes.NewReader(part)) })
	return err
}

func (t *taking) copyFile(ctx context.Context, f File) error {
	isNew, err := t.ensure(f.blob(), f.Size, func() error { return verifyFile(ctx, t.store, f) }, func() error {
		stream, err := t.source.Bytes(ctx, f.Version)
		if err != nil {
			return err
		}
		defer stream.Close()
		bytes := f.checked(stream)
		err = t.store.Put(ctx, f.blob(), bytes)
		if err != nil && (bytes.err == nil || bytes.err == io.EOF) {
			return Fatal(fmt.Errorf("write to the backup: %w", err))
		}
		return err
	})
	if isNew {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.result.NewFiles++
		t.result.NewBytes += f.Size
	}
	return err
}

// ensure writes a blob unless the store has it, and reports whether it did.
func (t *taking) ensure(name string, size int64, verify, write func() error) (isNew bool, _ error) {
	t.mu.Lock()
	storedBytes, isStored := t.stored[name]
	isSound := t.sound[name]
	t.mu.Unlock()
	isGood := isSound || isStored && storedBytes == size && (!t.Verify || verify() == nil)
	if !isGood {
		if err := write(); err != nil {
			return false, err
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	isNew = !isGood && !t.sound[name] // another version with the same bytes may have come first
	t.sound[name] = true
	if isNew && isStored {
		t.result.Mended++
	}
	return isNew, nil
}
