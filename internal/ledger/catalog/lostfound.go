package catalog

import (
	"encoding/binary"
	"fmt"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A file may be deleted only on proof. Where an upload's ticket outlasted its history span, having no record is none, so the
// catalogue keeps the upload's result for longer. An upload of which it knows nothing is adopted into object.LostFound.

const (
	// LongestTicketTicks is the life of the ticket of the largest upload, at the back of the longest line. Format4 allowed for no line.
	LongestTicketTicks = 72
	format4TicketTicks = 17
	// maxVerdicts is about 6 MB. The oldest go first, which can only have a file adopted that might have been deleted.
	maxVerdicts = 1 << 17
)

// adopt makes a command's record a version in object.LostFound, unless the upload has had an answer. Adoptions are remembered
// for good, so that a holder which was away does not bring back what a publisher has erased.
func (s *step) adopt(c Command) {
	upload := c.Record.Upload
	_, isSettled := settlement(&s.View, upload, c.TicketUntil)
	if s.Format < Format4 || c.Until < s.Tick || isSettled {
		return
	}
	newest, _ := before(&s.View, c.Record.Name, anyVersion)
	if file, exists := s.adoptedUnsigned(&c.Record); exists {
		s.Put(adoptions, string(upload[:]), encodeRow(file.Version))
		s.renameAdopted(file, c.Record, newest)
		return
	}
	s.Put(adoptions, string(upload[:]), encodeRow(s.Mark.Position))
	s.publish(c.Record, newest)
}

// UnsignedID is the id under which an upload's file is adopted if it has no intent. It follows from the bytes, so that
// neither a rotten copy nor a lie can stand in the place of another holder's file of the upload.
func UnsignedID(upload object.UploadID, root object.Hash, size int64) object.UploadID {
	sum := object.Sum(fmt.Appendf(nil, "unsigned %x %x %d", upload, root, size))
	id := object.UploadID(sum[:len(upload)])
	if upload.IsEncoded() {
		return id.AsEncoded()
	}
	return id
}

// adoptedUnsigned finds the version that has an upload's bytes already, from a holder that had no intent.
func (s *step) adoptedUnsigned(r *object.Record) (file object.Record, exists bool) {
	id := UnsignedID(r.Upload, r.Root, r.Size)
	version, isAdopted := get[object.Version](&s.View, adoptions, string(id[:]))
	if s.Format < Format6 || !isAdopted {
		return file, false
	}
	file = s.recordRow(version)
	return file, file.Upload == id && !file.Staged
}

// renameAdopted lists a file under an intent's name and headers, and no longer under its own. It becomes a staged
// version with one link, so it keeps its number, its holders and all its copies.
func (s *step) renameAdopted(file, as, previous object.Record) {
	if newest, _ := before(&s.View, file.Name, anyVersion); newest.Version == file.Version {
		s.link(object.Record{Name: file.Name, Deleted: true, PublishedUnixMs: s.Time.UnixMs}, newest, newest)
	}
	s.unname(file)
	s.reviewDeletion(file.Name)
	file.Staged = true
	s.putRecordRow(file)
	s.versions.forget(file.Version)
	s.Put(staged, nameKey(file.Name, file.Version), encodeRow(1))
	link := asLink(as)
	link.Stored = file.Version
	link.Encoded = object.Encoded{}
	s.link(link, previous, previous)
	s.countLinks(object.LostFound, 1)
}

// isAdopted reports whether a command would publish an upload that was adopted, as one from before a recovery may.
func (s *step) isAdopted(c Command) bool {
	return (c.Op == OpPublish || c.Op == OpStage) && s.Get(adoptions, string(c.Record.Upload[:])) != nil
}

// Settlement reports whether this history has given an upload its one answer, and the position of that. It
// remembers every adoption, and a commit or a refusal while the ticket lasts, or longer if there was an election in that time.
func (c *Catalog) Settlement(upload object.UploadID, ticketUntil uint64) (at object.Version, isSettled bool) {
	c.store.View(func(v *tables.View) { at, isSettled = settlement(v, upload, ticketUntil) })
	return at, isSettled
}

func settlement(v *tables.View, upload object.UploadID, ticketUntil uint64) (object.Version, bool) {
	if at, isAdopted := get[object.Version](v, adoptions, string(upload[:])); isAdopted {
		return at, true
	}
	key := resultKey(ticketUntil, RequestID(upload))
	result, found := get[Result](v, results, key)
	if !found {
		result, found = get[Result](v, verdicts, key)
	}
	return result.Position, found
}

// keepVerdicts saves results that are about to be forgotten, if their tickets may have outlasted a history span.
func (s *step) keepVerdicts(expired []string) {
	if s.Format < Format4 {
		return
	}
	longest := uint64(LongestTicketTicks)
	if s.Format < Format5 {
		longest = format4TicketTicks
	}
	for _, key := range expired {
		until := binary.BigEndian.Uint64([]byte(key))
		if until <= s.HistorySpanTick+longest {
			s.Put(verdicts, key, append([]byte(nil), s.Get(results, key)...))
			s.Verdicts++
		}
	}
	var oldest []string
	s.Ascend(verdicts, "", func(key string, _ []byte) bool {
		if s.Verdicts-len(oldest) <= maxVerdicts {
			return false
		}
		oldest = append(oldest, key)
		return true
	})
	for _, key := range oldest {
		s.Delete(verdicts, key)
		s.Verdicts--
	}
}

// hasMembers is false at a new network's format entry, which comes before its first box's enrolment.
func (s *step) hasMembers() bool { return len(s.enrolled) > 0 || len(s.members.roster.Members()) > 0 }

// checkOwnBucket refuses a request that would add to object.LostFound, or change its settings.
func (c Command) checkOwnBucket() error {
	switch {
	case c.Op == OpStage || c.Op == OpPublish && !c.Record.Deleted:
		return object.CheckOwnBucket(c.Record.Name.Bucket())
	case c.Op == OpConfigure || c.isRelease():
		return object.CheckOwnBucket(c.Key)
	}
	return nil
}
