package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/ledger/archive"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/tables"
)

// Pages and entries go into the scratch catalogue first. They are saved, and their files are listed, only once checkPrivacy has passed them.

// takeCatalogue starts from a new catalogue, and lists all its files.
func (t *taking) takeCatalogue(ctx context.Context) ([]File, error) {
	t.dropCatalogue()
	stream, err := t.source.Catalogue(ctx)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	pages, err := spool(stream)
	if err != nil {
		return nil, err
	}
	defer pages.Close()
	s := &t.result.Snapshot
	s.Runs = nil
	t.catalogue, err = archive.Build(t.cataloguePath(), func(add func([]byte) error) (_ chain.Mark, err error) {
		s.Manifest, err = archive.Read(pages, add)
		return s.Manifest.Mark, err
	})
	if err != nil {
		return nil, err
	}
	if err := t.checkPrivacy(ctx, anyPrivateBucket(t.catalogue)); err != nil {
		return nil, err
	}
	return filesAfter(t.catalogue, 0), t.savePages(ctx, pages)
}

func (t *taking) savePages(ctx context.Context, pages *os.File) error {
	if _, err := pages.Seek(0, io.SeekStart); err != nil {
		return err
	}
	saves, saving := errgroup.WithContext(ctx)
	saves.SetLimit(MaxTransfers)
	_, err := archive.Read(pages, func(page []byte) error {
		saves.Go(func() error { return t.savePart(saving, page) })
		return saving.Err()
	})
	return cmp.Or(saves.Wait(), err)
}

func (t *taking) cataloguePath() string { return filepath.Join(t.scratch, "catalog.db") }

func (t *taking) dropCatalogue() {
	if t.catalogue != nil {
		t.catalogue.Close()
		t.catalogue = nil
		tables.Remove(t.cataloguePath())
	}
}

// catchUp takes entries until the catalogue has the erasure of each file that was found gone, or there are no more.
// It lists the new files, and those of the failures that are still in the catalogue.
func (t *taking) catchUp(ctx context.Context, failures []Failure) ([]File, error) {
	before := t.catalogue.Position()
	for {
		tookAny, err := t.takeEntries(ctx)
		if errors.Is(err, ErrGone) || errors.Is(err, chain.ErrDiverged) { // the log has forgotten this history, or a recovery has given it up
			return t.takeCatalogue(ctx)
		}
		if err != nil {
			return nil, err
		}
		failures = slices.DeleteFunc(failures, func(f Failure) bool {
			r, kept := t.catalogue.Lookup(f.Version)
			return !kept || !r.HasFile()
		})
		if !tookAny || !slices.ContainsFunc(failures, Failure.isGone) {
			break
		}
	}
	wanted := filesAfter(t.catalogue, before)
	for _, f := range failures {
		wanted = append(wanted, f.File)
	}
	return wanted, nil
}

// takeEntries adds one run to the catalogue and the snapshot.
func (t *taking) takeEntries(ctx context.Context) (tookAny bool, _ error) {
	encoded, err := t.source.Entries(ctx, t.catalogue.Position())
	if err != nil {
		return false, err
	}
	// An entry may name what was private at its own position, though nothing is by the run's end.
	private := ""
	run, err := archive.Apply(t.catalogue, encoded, func(c catalog.Change) {
		private = cmp.Or(private, privateBucketOf(t.catalogue, c.Record))
		if c.Erased {
			t.churning[c.Record.Name.Printable()] = true
		}
	})
	if err != nil || len(run.Entries) == 0 {
		return false, err
	}
	if err := t.checkPrivacy(ctx, cmp.Or(private, catalog.BucketGivenSecretsBy(run.Entries), bucketSetPrivate(t.catalogue))); err != nil {
		return false, err
	}
	t.result.Snapshot.Runs = append(t.result.Snapshot.Runs, sha256.Sum256(encoded))
	return true, t.savePart(ctx, encoded)
}
