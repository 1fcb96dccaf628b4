// Package parts keeps the pieces of S3 multipart uploads until they are published as one version.
//
// Parts are not saved in the sense of a publish. They are on one box, count against its
// disk budget, and go when the upload is completed or aborted, is left idle, or the box restarts.
package parts

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/frontend/s3/payload"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/durable"
)

const (
	// MaxNumber is S3's highest part number.
	MaxNumber = 10_000
	// idleLimit is how long an upload outlives its last request.
	idleLimit = time.Hour
	// maxUploads and maxParts bound the memory that unfinished uploads take, to a few megabytes. See isFairShare.
	maxUploads = 2000
	maxParts   = 4 * MaxNumber
)

// A Budget is the box's room for object bytes.
type Budget interface {
	ReservePending(bytes int64) error
	ReleasePending(bytes int64)
	Unwritten(bytes int64)
}

// A Plan is what an upload will publish.
type Plan struct {
	ID string
	// Token is the ID of the one that began the upload.
	Token       string
	Name        object.Name
	ContentType string
	Meta        map[string]string
	Tags        string
	// FullChecksum says that a checksum given at the end is of the bytes, and not of the parts' checksums.
	FullChecksum bool
	Began        time.Time
	// Doubt is set once a try at completing the upload has failed without saying whether it published.
	Doubt *Doubt
}

// A Doubt is an unanswered try at completing an upload.
type Doubt struct {
	// Since is a position in the ledger from before the try.
	Since object.Version
	// Settle is as in api.Unanswered.
	Settle func(context.Context) error
}

// A Part is one piece.
type Part struct {
	Number   int
	Size     int64
	MD5      [md5.Size]byte
	Checksum payload.Checksum
	At       time.Time
	Source   Source
	path     string
}

// A Source is the version that a part was copied from. It is zero for a part that was sent.
type Source struct {
	DateUnixMs int64
	// The rest is set only if that version was asked for as its name's newest.
	Name    object.Name
	Version object.Version
	// Previous and Size are as in that version's record, and Offset is where in it the part begins.
	Previous object.Version
	Size     int64
	Offset   int64
}

type upload struct {
	Plan
	parts map[int]Part
	// joining is set while the parts are being read, when nothing may change them.
	joining bool
	expiry  *time.Timer
}

// A Store holds one box's unfinished uploads.
type Store struct {
	dir    string
	anchor durable.Anchor
	budget Budget

	mu      sync.Mutex
	uploads map[string]*upload
	parts   int
}

// Open makes a Store in dir, and clears away what an earlier run left there.
func Open(dir string, budget Budget) (*Store, error) {
	return &Store{dir: dir, anchor: durable.AnchorOf(dir), budget: budget, uploads: map[string]*upload{}}, os.RemoveAll(dir)
}

// Begin starts an upload, and returns its ID.
func (s *Store) Begin(plan Plan) (string, error) {
	if err := s.anchor.Check(); err != nil {
		return "", err
	}
	if err := os.MkdirAll(s.dir, 0o755); err != nil {
		return "", err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if own, _ := s.heldByLocked(plan.Token); !isFairShare(own, len(s.uploads), maxUploads) {
		return "", errCrowded()
	}
	plan.ID = rand.Text()
	plan.Began = time.Now()
	expiry := time.AfterFunc(idleLimit, func() { s.Abort(plan.Name, plan.ID) })
	s.uploads[plan.ID] = &upload{Plan: plan, parts: map[int]Part{}, expiry: expiry}
	return plan.ID, nil
}

// Put stores a part, in place of any other with its number.
func (s *Store) Put(name object.Name, id string, number int, size int64, body io.Reader, checksum *payload.Checksum, from Source) (Part, error) {
	part := Part{Number: number, Size: size, At: time.Now(), Source: from}
	if err := s.with(name, id, func(u *upload) error { return s.fitsLocked(u, part) }); err != nil {
		return Part{}, err
	}
	if err := s.budget.ReservePending(size); err != nil {
		return Part{}, err
	}
	err := s.write(&part, body)
	if err == nil {
		part.Checksum = *checksum // known only now, if it came in a trailer
		err = s.with(name, id, func(u *upload) error {
			if err := s.fitsLocked(u, part); err != nil {
				return err
			}
			s.dropLocked(u, number)
			u.parts[number] = part
			s.parts++
			return nil
		})
	}
	if err != nil {
		s.discard(part)
	}
	return part, err
}

func (s *Store) fitsLocked(u *upload, part Part) error {
	total := part.Size - u.parts[part.Number].Size
	for _, other := range u.parts {
		total += other.Size
	}
	if part.Size > object.MaxBytes || total > object.MaxBytes {
		return reply.TooLarge()
	}
	if _, own := s.heldByLocked(u.Token); !isFairShare(own, s.parts, maxParts) {
		return errCrowded()
	}
	return nil
}

// isFairShare lets a token take one more only while it has fewer than are left, so that it always leaves some for another.
func isFairShare(own, taken, most int) bool { return own < most-taken }

func (s *Store) heldByLocked(token string) (uploads, parts int) {
	for _, u := range s.uploads {
		if u.Token == token {
			uploads++
			parts += len(u.parts)
		}
	}
	return uploads, parts
}

func (s *Store) write(part *Part, body io.Reader) error {
	if err := s.anchor.Check(); err != nil {
		return err
	}
	file, err := os.CreateTemp(s.dir, "part-")
	if err != nil {
		return err
	}
	part.path = file.Name()
	sum := md5.New()
	rest := expect(s.budget, part.Size)
	defer rest.end()
	// Reading past the size is what makes the body give its verdict.
	n, err := io.Copy(io.MultiWriter(file, sum, rest), io.LimitReader(body, part.Size+1))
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

// Parts lists an upload's parts, by number.
func (s *Store) Parts(name object.Name, id string) (parts []Part, err error) {
	err = s.with(name, id, func(u *upload) error {
		parts = slices.SortedFunc(maps.Values(u.parts), func(a, b Part) int { return a.Number - b.Number })
		return nil
	})
	return parts, err
}

// BytesBeside is the size of all of a bucket's parts, but for one that is about to be replaced.
func (s *Store) BytesBeside(bucket, id string, number int) (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, u := range s.uploads {
		if u.Name.Bucket() != bucket {
			continue
		}
		for _, part := range u.parts {
			if u.ID != id || part.Number != number {
				bytes += part.Size
			}
		}
	}
	return bytes
}

// Plans lists the unfinished uploads, by name and then by ID.
func (s *Store) Plans() (plans []Plan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, u := range s.uploads {
		plans = append(plans, u.Plan)
	}
	slices.SortFunc(plans, func(a, b Plan) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	return plans
}

// Abort ends an upload, and frees its parts.
func (s *Store) Abort(name object.Name, id string) error {
	return s.with(name, id, func(u *upload) error {
		s.endLocked(u)
		return nil
	})
}

// Finish lends an upload's parts to publish, by number. If that succeeds the upload ends. If not, it
// may be tried again, with the Doubt that publish has left in the plan.
func (s *Store) Finish(name object.Name, id string, publish func(*Plan, map[int]Part) error) error {
	var lent *upload
	var plan Plan
	if err := s.with(name, id, func(u *upload) error {
		lent = u
		plan = u.Plan
		u.joining = true
		return nil
	}); err != nil {
		return err
	}
	err := publish(&plan, lent.parts)
	s.mu.Lock()
	defer s.mu.Unlock()
	lent.joining = false
	lent.Doubt = plan.Doubt
	lent.expiry.Reset(idleLimit)
	if err == nil {
		s.endLocked(lent)
	}
	return err
}

// with calls do under the lock, if the upload exists and may be changed.
func (s *Store) with(name object.Name, id string, do func(*upload) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.uploads[id]
	switch {
	case u == nil || u.Name != name:
		return fault.New(http.StatusNotFound, "NoSuchUpload", "this box has no such upload: it has ended, or began at another box or before a restart; start it again, at one box")
	case u.joining:
		return object.Refuse(object.NotNow, "the upload is being completed")
	}
	u.expiry.Reset(idleLimit)
	return do(u)
}

func (s *Store) endLocked(u *upload) {
	u.expiry.Stop()
	for number := range u.parts {
		s.dropLocked(u, number)
	}
	delete(s.uploads, u.ID)
}

func (s *Store) dropLocked(u *upload, number int) {
	if part, ok := u.parts[number]; ok {
		s.discard(part)
		delete(u.parts, number)
		s.parts--
	}
}

func (s *Store) discard(part Part) {
	os.Remove(part.path)
	s.budget.ReleasePending(part.Size)
}

func errCrowded() error {
	return fault.New(http.StatusServiceUnavailable, "SlowDown", "this key has its share of this box's unfinished uploads; complete or abort some")
}
