// Package parts keeps the pieces of S3 multipart uploads until they are published as one version.
//
// An upload lives at one box, and outlives its restart. Its parts count against that box's disk
// budget or, once they are too many for that, have floors of their own. They go when the upload is
// completed or aborted, is left idle, or its token ends.
package parts

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api"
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
	ReserveFloor(bytes int64) error
	ReleaseFloor(bytes int64)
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
	// Since is a position in the ledger from before it began.
	Since object.Version
	// Doubt is set once a try at completing the upload has failed without saying whether it published.
	Doubt *Doubt `json:"-"`
}

// A Doubt is an unanswered try at completing an upload.
type Doubt struct {
	// Since is a position in the ledger from before the try.
	Since object.Version
	// Settle is as in api.Unanswered. It is nil if the try was an earlier run's, which any write of this one settles.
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
	// Saved has the bytes, if they are in the upload's staging and not at path.
	Saved []object.Part
	path  string
	// staging is set in the parts that Finish lends.
	staging api.Staging
}

// A Source is the version that a part was copied from. It is zero for a part that was sent.
type Source struct {
	// These are as in that version's record.
	DateUnixMs int64
	Root       object.Hash
	Size       int64
	IsUnvetted bool
	// Offset is where in it the part begins.
	Offset int64
	// The rest is set only if that version was asked for as its name's newest.
	Name     object.Name
	Version  object.Version
	Previous object.Version
}

type upload struct {
	Plan
	parts map[int]Part
	// joining is set while the parts are being read, when nothing may change them. It is closed after that.
	joining chan struct{}
	expiry  *time.Timer
	// arrivingBytes is the size of the parts that are on their way.
	arrivingBytes int64
	// staging is nil until it is needed. isOpened is set once the ledger has had it.
	staging  api.Staging
	isOpened bool
	// isOfEarlierRun is set if that may have opened the staging.
	isOfEarlierRun bool
}

// A Store holds one box's unfinished uploads.
type Store struct {
	dir    string
	anchor durable.Anchor
	budget Budget
	stager api.Stager

	mu      sync.Mutex
	uploads map[string]*upload
	parts   int
}

// Open makes a Store in dir, with the uploads that an earlier run left there.
func Open(dir string, budget Budget, stager api.Stager) (*Store, error) {
	s := &Store{dir: dir, anchor: durable.AnchorOf(dir), budget: budget, stager: stager, uploads: map[string]*upload{}}
	return s, s.load()
}

// Begin starts an upload, and returns its ID.
func (s *Store) Begin(plan Plan) (string, error) {
	if err := s.anchor.Check(); err != nil {
		return "", err
	}
	if err := os.MkdirAll(s.dir, 0o755); err != nil {
		return "", err
	}
	plan.ID = rand.Text()
	plan.Began = time.Now()
	if err := s.add(plan); err != nil {
		return "", err
	}
	if err := s.writeNote(s.planPath(plan.ID), plan); err != nil {
		s.Abort(plan.Name, plan.ID)
		return "", err
	}
	return plan.ID, nil
}

func (s *Store) add(plan Plan) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if own, _ := s.heldByLocked(plan.Token); !isFairShare(own, len(s.uploads), maxUploads) {
		return errCrowded()
	}
	s.addLocked(plan)
	return nil
}

func (s *Store) addLocked(plan Plan) *upload {
	u := &upload{Plan: plan, parts: map[int]Part{}}
	u.expiry = time.AfterFunc(idleLimit, func() { s.expire(u) })
	s.uploads[plan.ID] = u
	return u
}

// expire ends an upload, unless it is in use. One that its client has not used since a restart is
// left to its lease: this disk may be an image from before its completion.
func (s *Store) expire(u *upload) {
	s.mu.Lock()
	staging := u.staging
	isIdle := u.arrivingBytes == 0 && u.joining == nil
	if isIdle {
		s.endLocked(u)
	} else {
		u.expiry.Reset(idleLimit)
	}
	s.mu.Unlock()
	if isIdle {
		go abandon(staging) // which may wait for the ledger
	}
}

// bytesBeside is the size of all the parts but one.
func (u *upload) bytesBeside(number int) int64 {
	bytes := -u.parts[number].Size
	for _, part := range u.parts {
		bytes += part.Size
	}
	return bytes
}

func (s *Store) fitsLocked(u *upload, part Part) error {
	if part.Size > object.MaxVersionBytes-u.bytesBeside(part.Number) {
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

// Parts lists an upload's parts, by number.
func (s *Store) Parts(name object.Name, id string) (parts []Part, err error) {
	err = s.with(name, id, func(u *upload) error {
		parts = slices.SortedFunc(maps.Values(u.parts), func(a, b Part) int { return a.Number - b.Number })
		return nil
	})
	return parts, err
}

// BytesBeside is the size of a bucket's parts that the ledger doesn't count, but for one that is about to be replaced.
func (s *Store) BytesBeside(bucket, id string, number int) (bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, u := range s.uploads {
		if u.Name.Bucket() != bucket {
			continue
		}
		for _, part := range u.parts {
			if part.isHere() && (u.ID != id || part.Number != number) {
				bytes += part.Size
			}
		}
	}
	return bytes
}

// TokenOf is the Token of an unfinished upload, or "" if there is none.
func (s *Store) TokenOf(id string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if u := s.uploads[id]; u != nil {
		return u.Token
	}
	return ""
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
	return s.Finish(name, id, func(*Plan, map[int]Part) error { return nil })
}

// Finish lends an upload's parts to publish, by number. If that succeeds the upload ends. If not, it
// may be tried again, with the Doubt that publish has left in the plan.
func (s *Store) Finish(name object.Name, id string, publish func(*Plan, map[int]Part) error) error {
	var lent *upload
	var plan Plan
	stored := map[int]Part{}
	if err := s.with(name, id, func(u *upload) error {
		lent = u
		plan = u.Plan
		u.joining = make(chan struct{})
		for number, part := range u.parts {
			part.staging = u.staging
			stored[number] = part
		}
		return nil
	}); err != nil {
		return err
	}
	err := publish(&plan, stored)
	s.mu.Lock()
	staging := lent.staging
	close(lent.joining)
	lent.joining = nil
	lent.Doubt = plan.Doubt
	lent.expiry.Reset(idleLimit)
	if err == nil {
		s.endLocked(lent)
	}
	s.mu.Unlock()
	if err != nil {
		return s.endIfGivenUp(name, id, err)
	}
	_ = durable.SyncDir(s.dir) // if the upload does come back, it is in doubt, and goes once it has been idle
	abandon(staging)           // whose parts may have been joined into one file
	return nil
}

// AwaitFinish returns once no Finish of an upload is under way, or ctx has ended. On a thin link one
// may outlast its client's patience, and a tool whose retries are refused at once soon gives up.
func (s *Store) AwaitFinish(ctx context.Context, id string) {
	var joining chan struct{}
	s.mu.Lock()
	if u := s.uploads[id]; u != nil {
		joining = u.joining
	}
	s.mu.Unlock()
	if joining != nil {
		select {
		case <-joining:
		case <-ctx.Done():
		}
	}
}

// with calls do under the lock, if the upload exists and may be changed.
func (s *Store) with(name object.Name, id string, do func(*upload) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.uploads[id]
	switch {
	case u == nil || u.Name != name:
		return errNoSuchUpload()
	case u.joining != nil:
		return object.Refuse(object.NotNow, "the upload is being completed")
	}
	u.expiry.Reset(idleLimit)
	if u.isOfEarlierRun {
		s.stagingLocked(u) // which renews its lease
	}
	return do(u)
}

func (s *Store) endLocked(u *upload) {
	u.expiry.Stop()
	os.Remove(s.planPath(u.ID))
	for number := range u.parts {
		s.dropLocked(u, number)
	}
	delete(s.uploads, u.ID)
}

func (s *Store) replaceLocked(u *upload, part Part) {
	s.dropLocked(u, part.Number)
	u.parts[part.Number] = part
	s.parts++
}

func (s *Store) dropLocked(u *upload, number int) {
	if part, ok := u.parts[number]; ok {
		s.discard(part)
		delete(u.parts, number)
		s.parts--
	}
}

// discard frees what a part has on this box.
func (s *Store) discard(part Part) {
	os.Remove(part.notePath())
	if part.isHere() {
		os.Remove(part.path)
		s.budget.ReleaseFloor(part.Size)
	}
}

func errNoSuchUpload() error {
	return fault.New(http.StatusNotFound, "NoSuchUpload", "this box has no such upload: it has ended, or began at another box; start it again, at one box")
}

func errCrowded() error {
	return fault.New(http.StatusServiceUnavailable, "SlowDown", "this key has its share of this box's unfinished uploads; complete or abort some")
}
