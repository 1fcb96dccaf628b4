package sim

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"strconv"
	"testing/iotest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// write publishes, deletes or releases, through a trusted box.
func (s *sim) write(random *rand.Rand) {
	b := pick(random, s.boxes)
	name := nameOf(random.IntN(names))
	kind := random.IntN(20)
	for !b.Trusted {
		b = pick(random, s.boxes)
	}
	rec, known := s.anyRecord(random)
	r := s.runOf(b)
	switch {
	case r == nil:
	case kind == 0:
		s.delete(r, name)
	case kind <= 3 && known:
		s.release(r, rec)
	default:
		upload := api.Upload{Name: name}
		switch newest, ok := r.ledger.Newest(name); {
		case kind == 4 && ok && !newest.Deleted:
			upload.Condition.OneOf = []object.Version{newest.Version}
		case kind == 5:
			upload.Condition.Absent = true
		case kind == 7:
			upload.Size = -1
		case kind == 8:
			upload.Body = iotest.ErrReader(object.Refuse(object.Malformed, "the checksum is wrong"))
		}
		s.publish(r, upload, anyContent(random))
	}
}

// anyContent is mostly small. Some is of several chunks or pieces, and a little is large enough to be streamed.
func anyContent(random *rand.Rand) []byte {
	size := random.IntN(3000)
	switch n := random.IntN(200); {
	case n == 0:
		size += 17 * object.ChunkBytes
	case n < 5:
		size += object.PieceBytes
	case n < 30:
		size += object.ChunkBytes
	case n < 35:
		size = 0
	}
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(random.Int()), byte(random.Int()), byte(random.Int())}).Read(content) // can't fail
	return content
}

// publish sends content, and then whatever upload.Body has. A Size of zero stands for the content's.
func (s *sim) publish(r *run, upload api.Upload, content []byte) (acknowledged bool) {
	name := upload.Name
	p := &publication{name: name, content: content, condition: upload.Condition, began: time.Now()}
	var number int
	s.locked(func() {
		number = len(s.history.publications)
		s.history.publications = append(s.history.publications, p)
		p.mustPass = s.newestAcknowledged(name, time.Now())
	})
	upload.ContentType = strconv.Itoa(number) // which lets a record be traced to its publish
	if upload.Size == 0 {
		upload.Size = int64(len(content))
	}
	if ending := upload.Body; ending != nil {
		upload.Body = io.MultiReader(bytes.NewReader(content), ending)
	} else {
		upload.Body = bytes.NewReader(content)
	}
	become(r.process)
	rec, err := r.publisher.Publish(r.net.Context(), upload)
	become(outside)
	s.locked(func() {
		if r.alive() {
			s.tell("%s: publish %d of %s, %d bytes: version %d on %v, %v", r.Box, number, name, len(content), rec.Version, rec.Holders, err)
			s.checkPublish(r, p, rec, err)
		}
	})
	return err == nil
}

func (s *sim) delete(r *run, name object.Name) {
	become(r.process)
	rec, err := r.publisher.Delete(r.net.Context(), name, object.Condition{})
	become(outside)
	s.locked(func() {
		s.tell("%s: delete %s: version %d, %v", r.Box, name, rec.Version, err)
		if err == nil && r.alive() {
			s.counts["deletions acknowledged"]++
			s.acknowledge(r, rec)
		}
	})
}

func (s *sim) release(r *run, rec object.Record) {
	s.locked(func() { s.history.versions[rec.Version].releaseAsked = true })
	become(r.process)
	deletion, err := r.publisher.Erase(r.net.Context(), rec.Name, rec.Version)
	become(outside)
	s.locked(func() {
		s.tell("%s: release %d: deletion %d, %v", r.Box, rec.Version, deletion.Version, err)
		if err == nil && r.alive() {
			s.counts["releases acknowledged"]++
			s.history.versions[rec.Version].released = true
			if deletion.Version != 0 {
				s.acknowledge(r, deletion)
			}
		}
	})
}

// move is placement at its worst: every holder of a version hands it on at once, to one box or to several.
func (s *sim) move(random *rand.Rand) {
	rec, ok := s.anyRecord(random)
	to := pick(random, s.boxes)
	together := random.IntN(2) == 0
	for _, b := range s.boxes {
		if !together {
			to = pick(random, s.boxes)
		}
		r := s.runOf(b)
		to := to.Box
		if r != nil && ok && !rec.Deleted {
			s.work.Go(func() {
				become(r.process)
				ctx, cancel := context.WithTimeout(r.net.Context(), movePatience)
				defer cancel()
				_ = r.repairer.HandOn(ctx, rec, to) // a move may always be refused
			})
		}
	}
}
