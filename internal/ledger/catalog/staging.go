package catalog

import (
	"cmp"
	"strings"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A staging holds one reference to each of its members. It gives them up on proof that its upload
// is over: a commit, an abort, or a lease that ran out under the leader that saw its last use.
// Voters that were put back from images look like any election, and may have forgotten a commit
// that was acknowledged. So a lease that runs out after one gives the members to object.LostFound.

const (
	// OpOpenStaging opens Staging, or renews its lease. From Format7, one whose Condition is Present only renews.
	OpOpenStaging Op = 27
	// OpAbortStaging ends the staging in Record's Slot, in the bucket named by Key.
	OpAbortStaging Op = 28
)

// stagings has these kinds of row, whose keys go on with a stagingKey, and each bucket's countKey and amendedKey.
const stagings tables.Table = 'G'

const (
	openPrefix   = "o" // → object.Staging
	memberPrefix = "m" // label → a staged version
	leasePrefix  = "l" // with the ledger's time before the stagingKey → present
	endedPrefix  = "e" // → a fate and the next label, until the last member has gone

	// maxStagings bounds a bucket's open ones, which take room in every box's catalogue.
	maxStagings = 10_000
)

// A fate is what becomes of the members of an ended staging that nothing else refers to.
type fate string

const (
	erased    fate = "e"
	lostFound fate = "k"
	// unreferenced is for rows that hold no reference, as an earlier release's do.
	unreferenced fate = "u"
)

// A stagingKey is a bucket and an ID, each with a zero byte after it.
type stagingKey string

func keyOfStaging(bucket string, id object.StagingID) stagingKey {
	return stagingKey(bucket + "\x00" + string(id) + "\x00")
}

func (k stagingKey) members() string { return memberPrefix + string(k) }

func (k stagingKey) bucket() string {
	bucket, _, _ := strings.Cut(string(k), "\x00")
	return bucket
}

func (k stagingKey) id() object.StagingID { return object.StagingID(k[len(k.bucket())+1 : len(k)-1]) }

func stagingAt(v *tables.View, k stagingKey) (object.Staging, bool) {
	return get[object.Staging](v, stagings, openPrefix+string(k))
}

func leaseEndMs(st *object.Staging) int64 {
	return dueMs(st.TouchedMs, cmp.Or(st.LeaseMs, object.DefaultLease.Milliseconds()))
}

func leaseKey(endMs int64, k stagingKey) string {
	return leasePrefix + numberKey(uint64(endMs)) + string(k)
}

// countKey is the row that counts a bucket's open stagings.
func countKey(bucket string) string { return "c" + bucket }

// amendedKey is the row that adds up the Amended of a bucket's open stagings.
func amendedKey(bucket string) string { return "a" + bucket }

// countAmended changes a bucket's amendedKey.
func (s *step) countAmended(bucket string, by int64) {
	amended, _ := get[int64](&s.View, stagings, amendedKey(bucket))
	s.setRow(stagings, amendedKey(bucket), encodeRow(amended+by), amended+by > 0)
}

// openStaging carries out an OpOpenStaging.
func (s *step) openStaging(asked *object.Staging, isRenewal bool) object.Reason {
	if asked == nil {
		return object.Malformed
	}
	k := keyOfStaging(asked.Name.Bucket(), asked.ID)
	st, isOpen := stagingAt(&s.View, k)
	count, _ := get[int](&s.View, stagings, countKey(k.bucket()))
	sw := switchOf(&s.View, k.bucket())
	switch {
	case isOpen && (st.Name != asked.Name || st.Kind != asked.Kind):
		return object.Conflict
	case isOpen:
		s.touch(k, st)
		return 0
	case isRenewal && s.Format >= Format7:
		return object.NotFound
	case s.Get(stagings, endedPrefix+string(k)) != nil || sw != nil && sw.Staging == asked.ID:
		return object.NotNow
	case count >= maxStagings:
		return object.NoRoom
	}
	st = *asked
	st.Touched = 0
	st.Members = 0
	st.Bytes = 0
	st.Amended = 0
	s.Put(stagings, countKey(k.bucket()), encodeRow(count+1))
	s.touch(k, st)
	return 0
}

// touch saves an open staging, and renews its lease.
func (s *step) touch(k stagingKey, st object.Staging) {
	if st.Touched == 0 || st.TouchedMs != s.Time.ElapsedMs {
		s.Delete(stagings, leaseKey(leaseEndMs(&st), k))
		st.TouchedMs = s.Time.ElapsedMs
		s.Put(stagings, leaseKey(leaseEndMs(&st), k), []byte(present))
	}
	st.Touched = s.Mark.Position
	s.Put(stagings, openPrefix+string(k), encodeRow(st))
}

// slotOf is the staging that a record's entry names. Before Format6 it names none.
func (s *step) slotOf(r *object.Record) (_ stagingKey, hasSlot bool) {
	if s.Format < Format6 || r.Slot.Staging == "" {
		return "", false
	}
	return keyOfStaging(r.Name.Bucket(), r.Slot.Staging), true
}

// lacksStaging reports whether a record's entry names a staging that is not open.
func (s *step) lacksStaging(r *object.Record) bool {
	k, hasSlot := s.slotOf(r)
	return hasSlot && s.Get(stagings, openPrefix+string(k)) == nil
}

// joinStaging follows the staging of the entry's record.
func (s *step) joinStaging(r *object.Record) {
	if k, hasSlot := s.slotOf(r); hasSlot {
		st, _ := stagingAt(&s.View, k)
		s.setMember(k, &st, r.Slot.Label, encodeRow(s.Mark.Position))
		s.touch(k, st)
	}
}

// completeStaging follows the publish of the entry's record, which has taken its own references.
func (s *step) completeStaging(r *object.Record) {
	if k, hasSlot := s.slotOf(r); hasSlot {
		s.endStaging(k, erased)
	}
}

// setMember replaces the row of a label, or deletes it given nil. Version zero is no member.
func (s *step) setMember(k stagingKey, st *object.Staging, label string, row []byte) {
	old, _ := get[object.Version](&s.View, stagings, k.members()+label)
	s.Put(stagings, k.members()+label, row)
	if row != nil {
		if r, exists := get[object.Record](&s.View, records, numberKey(decode[object.Version](row))); exists {
			s.refer(r.Name, r.Version)
			st.Members++
			st.Bytes += r.Size
		}
	}
	if r, exists := get[object.Record](&s.View, records, numberKey(old)); exists {
		st.Members--
		st.Bytes -= r.Size
		s.unrefer(r.Name, r.Version)
	}
}

// abortStaging carries out an OpAbortStaging.
func (s *step) abortStaging(k stagingKey) object.Reason {
	if s.Get(stagings, openPrefix+string(k)) == nil {
		return object.NotFound
	}
	s.endStaging(k, erased)
	return 0
}

// closeStaging leaves an open staging nothing but its members.
func (s *step) closeStaging(k stagingKey) {
	st, _ := stagingAt(&s.View, k)
	count, _ := get[int](&s.View, stagings, countKey(k.bucket()))
	s.setRow(stagings, countKey(k.bucket()), encodeRow(count-1), count > 1)
	if st.Amended != 0 {
		s.countAmended(k.bucket(), -st.Amended)
	}
	s.Delete(stagings, openPrefix+string(k))
	s.Delete(stagings, leaseKey(leaseEndMs(&st), k))
}

// endStaging closes a staging, and gives up as many members as one entry may. Sweeps do the rest.
func (s *step) endStaging(k stagingKey, f fate) {
	s.closeStaging(k)
	s.clearMembers(k, f, "", sweepSteps)
}

// clearMembers gives up members of an ended staging, from a label on, and returns the steps that are left.
func (s *step) clearMembers(k stagingKey, f fate, from string, steps int) int {
	if f == lostFound && from == "" && s.Format < Format7 {
		s.joinInLostFound(k)
	}
	rows := firstRows(&s.View, stagings, k.members(), from, steps+1)
	s.Delete(stagings, endedPrefix+string(k))
	if len(rows) > steps { // the label spares the next sweep a search past the deleted rows
		s.Put(stagings, endedPrefix+string(k), []byte(string(f)+rows[steps].key))
		rows = rows[:steps]
	}
	for _, row := range rows {
		s.Delete(stagings, k.members()+row.key)
		r, exists := get[object.Record](&s.View, records, numberKey(decode[object.Version](row.value)))
		if !exists || f == unreferenced {
			continue
		}
		switch references, _ := get[int](&s.View, staged, nameKey(r.Name, r.Version)); {
		case f != lostFound || references != 1:
		case !r.Name.IsPart():
			s.linkInLostFound(r, "")
		case s.Format >= Format7 && r.Origin == nil:
			s.linkInLostFound(r, k.id())
		}
		s.unrefer(r.Name, r.Version)
	}
	return steps - len(rows) - 1
}

// endStagingsInDoubt comes with a recovery, which may have given up their commits.
func (s *step) endStagingsInDoubt() {
	for _, row := range firstRows(&s.View, stagings, openPrefix, "", anyCount) {
		s.endStaging(stagingKey(row.key), lostFound)
	}
}

// sweepStagings goes on with the ended stagings, and ends those whose leases have run out.
func (s *step) sweepStagings() {
	for steps := sweepSteps; steps > 0 && s.alarm() == ""; {
		if ended := firstRows(&s.View, stagings, endedPrefix, "", 1); len(ended) > 0 {
			row := string(ended[0].value)
			steps = s.clearMembers(stagingKey(ended[0].key), fate(row[:1]), row[1:], steps)
			continue
		}
		k := firstLapsed(&s.View, s.Time.ElapsedMs)
		if k == "" || s.erasuresFrozen() {
			return
		}
		f := erased
		if st, _ := stagingAt(&s.View, k); st.Touched < s.HistorySpan.From {
			f = lostFound
		}
		s.closeStaging(k)
		steps = s.clearMembers(k, f, "", steps)
	}
}

// firstLapsed finds a staging whose lease has run out, or gives "".
func firstLapsed(v *tables.View, nowMs int64) stagingKey {
	leases := firstRows(v, stagings, leasePrefix, "", 1)
	if len(leases) == 0 || leases[0].key >= numberKey(uint64(nowMs+1)) {
		return ""
	}
	return stagingKey(leases[0].key[numberKeyBytes:])
}

// stagingsNeedSweep reports whether sweepStagings would do anything, if there is no alarm.
func stagingsNeedSweep(v *tables.View, isFrozen bool) bool {
	hasEnded := len(firstRows(v, stagings, endedPrefix, "", 1)) > 0
	return hasEnded || !isFrozen && firstLapsed(v, mirrorOf(v).summary.Time.ElapsedMs) != ""
}

// Staging returns an open staging.
func (c *Catalog) Staging(bucket string, id object.StagingID) (st object.Staging, isOpen bool) {
	c.store.View(func(v *tables.View) { st, isOpen = stagingAt(v, keyOfStaging(bucket, id)) })
	return st, isOpen
}

// Stagings lists a bucket's open stagings, or every bucket's given "".
func (c *Catalog) Stagings(bucket string) (found []object.Staging) {
	prefix := openPrefix
	if bucket != "" {
		prefix += bucket + "\x00"
	}
	c.store.View(func(v *tables.View) {
		for _, row := range firstRows(v, stagings, prefix, "", anyCount) {
			found = append(found, decode[object.Staging](row.value))
		}
	})
	return found
}

// StagingMembers lists up to limit members of an open staging whose labels come after one.
func (c *Catalog) StagingMembers(bucket string, id object.StagingID, after string, limit int) (found []object.StagedMember) {
	k := keyOfStaging(bucket, id)
	if after != "" {
		after += "\x00"
	}
	c.store.View(func(v *tables.View) {
		if _, isOpen := stagingAt(v, k); !isOpen || limit <= 0 {
			return
		}
		v.AscendPrefix(stagings, k.members(), k.members()+after, func(key string, row []byte) bool {
			if r, exists := get[object.Record](v, records, numberKey(decode[object.Version](row))); exists {
				found = append(found, object.StagedMember{Label: key[len(k.members()):], Record: withHolders(v, r)})
			}
			return len(found) < limit
		})
	})
	return found
}
