package parts

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"time"

	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/frontend/s3/payload"
	"harborline.example/tidewater/internal/object"
)

// Put stores a part, of which the Number, Size and Source are given, in place of any other with its number.
func (s *Store) Put(ctx context.Context, name object.Name, id string, part Part, body io.Reader, checksum *payload.Checksum) (Part, error) {
	part.At = time.Now()
	part.path = filepath.Join(s.dir, rand.Text())
	if err := s.receive(ctx, name, id, &part, body); err != nil {
		return Part{}, s.endIfGivenUp(name, id, err)
	}
	part.Checksum = *checksum // known only now, if it came in a trailer
	err := s.writeNote(part.notePath(), partNote{UploadID: id, Part: part})
	if err == nil {
		err = s.with(name, id, func(u *upload) error {
			if err := s.fitsLocked(u, part); err != nil {
				return err
			}
			s.replaceLocked(u, part)
			return nil
		})
	}
	if err != nil {
		s.discard(part)
	}
	return part, err
}

// receive puts a part's bytes on this box's disk, or in its upload's staging.
func (s *Store) receive(ctx context.Context, name object.Name, id string, part *Part, body io.Reader) error {
	var u *upload
	var mayStay bool
	err := s.with(name, id, func(found *upload) error {
		u = found
		u.arrivingBytes += part.Size
		mayStay = part.Size == 0 || !u.isOpened && u.bytesBeside(part.Number)+u.arrivingBytes <= s.FileBytes()
		return s.fitsLocked(u, *part)
	})
	if u != nil {
		defer s.noteArrival(u, part.Size)
	}
	if err != nil {
		return err
	}
	var noRoom error
	if mayStay {
		noRoom = s.budget.ReserveFloor(part.Size)
		if noRoom == nil {
			return s.keep(part, body)
		}
	}
	staging, err := s.openStaging(ctx, u)
	if err != nil {
		return cmp.Or(noRoom, err)
	}
	return save(ctx, staging, part, body)
}

func (s *Store) noteArrival(u *upload, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u.arrivingBytes -= bytes
}

// keep writes a part for which room has been reserved.
func (s *Store) keep(part *Part, body io.Reader) error {
	err := s.write(part, body)
	if err != nil {
		s.discard(*part)
	}
	return err
}

func (s *Store) write(part *Part, body io.Reader) error {
	if err := s.anchor.Check(); err != nil {
		return err
	}
	file, err := os.OpenFile(part.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	sum := md5.New()
	rest := expect(s.budget, part.Size)
	defer rest.end()
	// Reading past the size is what makes the body give its verdict.
	n, err := io.Copy(io.MultiWriter(file, sum, rest), io.LimitReader(body, part.Size+1))
	if err == nil {
		err = file.Sync()
	}
	err = cmp.Or(err, file.Close())
	if err == nil && n != part.Size {
		err = fault.Bad("IncompleteBody", "the part does not have the %d bytes that were declared", part.Size)
	}
	sum.Sum(part.MD5[:0])
	return err
}

// A remainder tells the budget how much of a part has yet to be written.
type remainder struct {
	budget Budget
	bytes  int64
}

func expect(budget Budget, bytes int64) *remainder {
	budget.Unwritten(bytes)
	return &remainder{budget: budget, bytes: bytes}
}

func (r *remainder) Write(p []byte) (int, error) {
	r.bytes -= int64(len(p))
	r.budget.Unwritten(-int64(len(p)))
	return len(p), nil
}

func (r *remainder) end() { r.budget.Unwritten(-r.bytes) }
