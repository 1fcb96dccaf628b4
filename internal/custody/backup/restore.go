package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// epochsDir has a blob for each epoch that a restore has opened, so that no later one gives its numbers again.
	epochsDir = "epochs"
	// maxPasses bounds how often a restore goes over what is still short. passPause lets a box that has just started catch up.
	maxPasses = 8
	passPause = time.Second
)

// RestoreLedger verifies a snapshot's catalogue, and writes it to a new file. It lists the versions whose files the store lacks.
func RestoreLedger(ctx context.Context, store Store, s Snapshot, network string, signer chain.Signer, path string) (lacking []Failure, _ error) {
	if err := checkNetwork(ctx, store, network); err != nil {
		return nil, err
	}
	c, err := s.build(ctx, store, path, signer.Verify)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	if err := s.checkRivals(ctx, store, c); err != nil {
		return nil, err
	}
	sizes, err := store.List(ctx, filesDir)
	if err != nil {
		return nil, err
	}
	for _, f := range filesAfter(c, 0) {
		if size, found := sizes[f.blob()]; !found {
			lacking = append(lacking, Failure{File: f, Err: fmt.Errorf("%s %w", f.blob(), ErrAbsent)})
		} else if size != f.Size {
			lacking = append(lacking, Failure{File: f, Err: fmt.Errorf("%s %w", f.blob(), ErrDamaged)})
		}
	}
	return losses(lacking), c.Flush()
}

// A Verdict is what Check found.
type Verdict struct {
	// Files counts the snapshot's versions, and Bad are those that it could not give back.
	Files int
	Bad   []Failure
	// Damaged are blobs of other snapshots.
	Damaged []string
}

// Check reads all of a snapshot and, unless that was named, the rest of the store. It has no key, so it checks hashes and no signature.
func Check(ctx context.Context, store Store, s Snapshot, progress Progress) (Verdict, error) {
	scratch, err := os.MkdirTemp("", "tidewater-backup-")
	if err != nil {
		return Verdict{}, err
	}
	defer os.RemoveAll(scratch)
	c, err := s.build(ctx, store, filepath.Join(scratch, "catalog.db"), func(_, _ []byte) bool { return true })
	if err != nil {
		return Verdict{}, err
	}
	defer c.Close()
	if err := s.checkRivals(ctx, store, c); err != nil {
		return Verdict{}, err
	}
	all := filesAfter(c, 0)
	bad, err := transferAll(ctx, all, MaxTransfers, progress, func(ctx context.Context, f File) error { return verifyFile(ctx, store, f) })
	v := Verdict{Files: len(all), Bad: slices.DeleteFunc(bad, Failure.isAbsentVariant)}
	if err != nil || !s.isDefault {
		return v, err
	}
	isRead := map[string]bool{}
	for _, f := range all {
		isRead[f.blob()] = true
	}
	v.Damaged, err = scrubRest(ctx, store, isRead)
	return v, err
}

// UsedEpoch is the highest that the store knows of: that of any snapshot, or of any restore from it.
func UsedEpoch(ctx context.Context, store Store) (epoch uint64, _ error) {
	names, err := Snapshots(ctx, store)
	if err != nil {
		return 0, err
	}
	for _, name := range names {
		epoch = max(epoch, object.Epoch(positionIn(name)))
	}
	notes, err := store.List(ctx, epochsDir)
	for name := range notes {
		noted, _ := strconv.ParseUint(path.Base(name), 10, 64)
		epoch = max(epoch, noted)
	}
	return epoch, err
}

// NoteEpoch records that a restore has opened an epoch, and which snapshots it chose among.
func NoteEpoch(ctx context.Context, store Store, epoch uint64, snapshots []string) error {
	return store.Put(ctx, epochBlob(epoch), strings.NewReader(strings.Join(snapshots, "\n")))
}

func epochBlob(epoch uint64) string { return fmt.Sprint(epochsDir, "/", epoch) }

// A Target is a running network. An error that is wrapped by Fatal ends the restore.
type Target interface {
	Network(context.Context) (string, error)
	// Short lists the versions whose floors are not whole.
	Short(context.Context) ([]File, error)
	// Restore makes one whole.
	Restore(context.Context, File, io.Reader) error
}

// A Refill is what RestoreFiles did.
type Refill struct {
	Files int
	Bytes int64
	// Short are the versions whose floors are still not whole.
	Short []Failure
}

var errStillShort = errors.New("its holders took it, but don't all answer for it")

// RestoreFiles gives a network the bytes of each version whose floor is not whole, until it says that none is left that the store has.
func RestoreFiles(ctx context.Context, store Store, target Target, progress Progress) (r Refill, _ error) {
	network, err := target.Network(ctx)
	if err == nil {
		err = checkNetwork(ctx, store, network)
	}
	if err != nil {
		return r, err
	}
	outcomes := map[File]error{}
	for pass := 0; ; pass++ {
		short, err := target.Short(ctx)
		if err != nil {
			return r, err
		}
		short = slices.DeleteFunc(short, func(f File) bool {
			_, wasShort := outcomes[f]
			return pass > 0 && !wasShort // it was published meanwhile, and its holders may not all have heard
		})
		wanted := slices.DeleteFunc(slices.Clone(short), func(f File) bool { return isStoresFault(outcomes[f]) })
		if len(wanted) == 0 || pass == maxPasses {
			return summarise(outcomes, short), nil
		}
		if pass > 0 {
			sleep.For(ctx, passPause)
		}
		// Each pass sends fewer at once, in case they were too many for the room that is left.
		failures, err := transferAll(ctx, wanted, max(1, MaxTransfers>>pass), progress, func(ctx context.Context, f File) error {
			return readFile(ctx, store, f, func(bytes io.Reader) error { return target.Restore(ctx, f, bytes) })
		})
		if err != nil {
			return r, err
		}
		for _, f := range wanted {
			outcomes[f] = nil
		}
		for _, f := range failures {
			outcomes[f.File] = f.Err
		}
	}
}

func isStoresFault(err error) bool { return errors.Is(err, ErrAbsent) || errors.Is(err, ErrDamaged) }

func summarise(outcomes map[File]error, short []File) (r Refill) {
	for _, f := range short {
		r.Short = append(r.Short, Failure{File: f, Err: cmp.Or(outcomes[f], errStillShort)})
		delete(outcomes, f)
	}
	r.Short = slices.DeleteFunc(r.Short, Failure.isAbsentVariant)
	for f, err := range outcomes {
		if err == nil {
			r.Files++
			r.Bytes += f.Size
		}
	}
	return r
}
