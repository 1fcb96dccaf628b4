package backup

import (
	"context"
	"encoding/hex"
	"errors"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/object"
)

// scrubbedAtOnce is small, since each blob from S3 takes room in $TMPDIR while it is read.
const scrubbedAtOnce = 4

// scrubRest reads every blob that has not been read yet, and names those that are damaged.
// They are of other snapshots, and may be the only copies of versions that have been erased.
func scrubRest(ctx context.Context, store Store, isRead map[string]bool) (damaged []string, _ error) {
	var names []string
	for _, dir := range []string{filesDir, ledgerDir, snapshotsDir} {
		sizes, err := store.List(ctx, dir)
		if err != nil {
			return nil, err
		}
		for name := range sizes {
			if !isRead[name] {
				names = append(names, name)
			}
		}
	}
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(scrubbedAtOnce)
	var mu sync.Mutex
	for _, name := range names {
		reads.Go(func() error {
			err := reading.Err()
			if err == nil {
				err = verifyBlob(reading, store, name)
			}
			if !errors.Is(err, ErrDamaged) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			damaged = append(damaged, name)
			return nil
		})
	}
	err := reads.Wait()
	slices.Sort(damaged)
	return damaged, err
}

// verifyBlob checks a blob against the hash in its name. It passes over another program's file.
func verifyBlob(ctx context.Context, store Store, name string) error {
	base := path.Base(name)
	if path.Dir(name) == snapshotsDir && positionIn(base) > 0 {
		_, err := readSnapshot(ctx, store, base)
		return err
	}
	digits, size, _ := strings.Cut(base, "-")
	decoded, _ := hex.DecodeString(digits)
	var hash object.Hash
	copy(hash[:], decoded)
	f := File{Root: hash}
	f.Size, _ = strconv.ParseInt(size, 10, 64)
	switch {
	case name == f.blob() && f.Size >= 0:
		return verifyFile(ctx, store, f)
	case name == blobName(ledgerDir, hash):
		_, err := readPart(ctx, store, hash)
		return err
	}
	return nil
}
