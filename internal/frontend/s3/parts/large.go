package parts

import (
	"context"
	"crypto/md5"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// Nothing says how large an upload will be. Its parts stay on this box for as long as they may
// become one file, and there is room. From then on each gets a floor as it comes, in a staging that
// has the upload's ID. So no disk needs room for them all, and the completion has little to move.

const (
	// stagingLease lets an upload outlive an absence of its box as long as idleLimit, whenever that
	// was last renewed.
	stagingLease = idleLimit + 20*time.Minute
	// movesAtOnce are enough that a completion's link is not idle during their commits.
	movesAtOnce = 3
)

// isHere reports whether the part's bytes are on this box's disk, and not in its upload's staging.
func (p Part) isHere() bool { return len(p.Saved) == 0 }

// FileBytes is the most that an upload may have and yet become one file.
func (s *Store) FileBytes() int64 { return s.stager.FileBytes() }

func (s *Store) stagingLocked(u *upload) api.Staging {
	if u.staging == nil {
		u.staging = s.stager.Hold(u.Name, object.StagingID(u.ID), stagingLease)
	}
	return u.staging
}

// openStaging opens an upload's staging, unless that has been done.
func (s *Store) openStaging(ctx context.Context, u *upload) (api.Staging, error) {
	s.mu.Lock()
	if s.uploads[u.ID] != u {
		s.mu.Unlock()
		return nil, errNoSuchUpload()
	}
	staging := s.stagingLocked(u)
	isOpened := u.isOpened
	s.mu.Unlock()
	if isOpened {
		return staging, nil
	}
	if err := staging.Open(ctx); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	u.isOpened = true
	return staging, nil
}

// save gives a part's bytes to its upload's staging.
func save(ctx context.Context, staging api.Staging, part *Part, body io.Reader) (err error) {
	sum := md5.New()
	part.Saved, err = staging.Save(ctx, part.Number, part.Size, io.TeeReader(body, sum))
	sum.Sum(part.MD5[:0])
	return err
}

// SaveAll moves those of some parts that are still on this box to the upload's staging, and makes
// to the upload of them all. Call it only from within Finish. What it has moved stays so if it fails.
func (s *Store) SaveAll(ctx context.Context, id string, chosen []Part, to *api.Upload) error {
	s.mu.Lock()
	u := s.uploads[id]
	s.mu.Unlock()
	staging, err := s.openStaging(ctx, u)
	if err != nil {
		return err
	}
	saved := make([][]object.Part, len(chosen))
	moves, unfailed := errgroup.WithContext(ctx)
	moves.SetLimit(movesAtOnce)
	for i, part := range chosen {
		moves.Go(func() (err error) {
			if unfailed.Err() != nil {
				return unfailed.Err()
			}
			saved[i], err = s.move(ctx, u, staging, part)
			return err
		})
	}
	if err := moves.Wait(); err != nil {
		return err
	}
	return staging.Join(ctx, to, slices.Concat(saved...))
}

func (s *Store) move(ctx context.Context, u *upload, staging api.Staging, part Part) ([]object.Part, error) {
	if !part.isHere() || part.Size == 0 {
		return part.Saved, nil
	}
	bytes := Join([]Part{part})
	defer bytes.Close()
	err := save(ctx, staging, &part, bytes)
	if bytes.Err() != nil {
		err = bytes.Err()
	}
	if err == nil {
		err = s.writeNote(part.notePath(), partNote{UploadID: u.ID, Part: part})
	}
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	u.parts[part.Number] = part
	s.mu.Unlock()
	os.Remove(part.path)
	s.budget.ReleaseFloor(part.Size)
	return part.Saved, nil
}

// openSaved reads a part back from its floor.
func (p Part) openSaved() io.ReadCloser {
	reader, writer := io.Pipe()
	go func() {
		var err error
		for i := 0; i < len(p.Saved) && err == nil; i++ {
			err = p.staging.Copy(context.Background(), p.Saved[i], writer)
		}
		writer.CloseWithError(err)
	}()
	return reader
}

// endIfGivenUp passes an error on, unless it says that the upload's staging has ended.
func (s *Store) endIfGivenUp(name object.Name, id string, err error) error {
	if !errors.Is(err, api.ErrStagingEnded) {
		return err
	}
	s.Abort(name, id)
	return errNoSuchUpload()
}

// GiveUpStaging ends an upload's staging for the context's caller, though the upload is another box's, or was on a disk that is lost.
func (s *Store) GiveUpStaging(ctx context.Context, name object.Name, id string) (wasOpen bool, _ error) {
	return s.stager.Abort(ctx, name, object.StagingID(id))
}

func abandon(staging api.Staging) {
	if staging != nil {
		staging.Abandon()
	}
}
