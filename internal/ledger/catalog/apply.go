package catalog

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// entriesPerEdit bounds how long Apply keeps an entry from view, and records from the caches, to about a millisecond.
const entriesPerEdit = 64

// Apply carries out committed entries that continue the catalogue's history.
// It tells changed of each change, in order, once the change is visible.
func (c *Catalog) Apply(entries []chain.Entry, changed func(Change)) {
	for len(entries) > 0 {
		commands := nextEdit(c.commands[:0], entries)
		c.commands = commands
		part := entries[:len(commands)]
		entries = entries[len(commands):]
		before := c.mirror()
		s := step{Summary: before.summary, newest: c.newest, versions: &c.versions, folders: &c.folders, buckets: before.buckets, members: before.members}
		s.changes = c.changes[:0]
		s.touched = c.touchedAfter(before)
		c.update(func(edit *tables.Edit) {
			s.Edit = edit
			c.cutter.begin(edit)
			for i, e := range part {
				if e.Term != s.Mark.Term { // a new leader grants leases from its first entry on
					s.Dated = false
				}
				previous := s.Mark
				s.Mark = s.Mark.Then(e)
				s.recordHistory(previous, commands[i].Op)
				firstChange := len(s.changes)
				s.apply(commands[i])
				s.writeOffErased(commands[i].Op, s.changes[firstChange:])
				c.cutter.follow(e, edit, &s.Summary)
			}
			after := &mirror{summary: s.Summary, members: s.members, buckets: s.buckets, touched: s.touched}
			if len(s.enrolled) > 0 || s.venuesChanged {
				after.members = s.membersAfter()
				s.changes = append(s.changes, Change{Roster: true})
			}
			edit.Mirror = after
			c.folders.follow(&edit.View, s.indexed)
			c.hasUntoldErasure.Store(slices.ContainsFunc(s.changes, func(change Change) bool { return change.Erased }))
		})
		for i := range s.changes {
			changed(s.changes[i])
		}
		c.hasUntoldErasure.Store(false)
		if len(s.changes) <= sweepSteps {
			c.changes = s.changes
		}
	}
}

// HasUntoldErasure reports whether a reader may have seen an erasure of which Apply has yet to tell.
func (c *Catalog) HasUntoldErasure() bool { return c.hasUntoldErasure.Load() }

// nextEdit reads as many entries as are applied at once. A release, a transaction or a sweep ends them, since it may change many names.
func nextEdit(commands []Command, entries []chain.Entry) []Command {
	entries = entries[:min(len(entries), entriesPerEdit)]
	for _, e := range entries {
		c := commandOf(e.Command)
		commands = append(commands, c)
		if c.isRelease() || c.Op == OpTransact || c.Op == OpAmend || c.Op == OpAbortStaging || c.Op == OpFormat || c.Op == OpTick || c.Op == OpSweep {
			break
		}
	}
	return commands
}

// A step is the catalogue while entries are applied to it. Mark.Position is the entry at hand.
type step struct {
	*tables.Edit
	Summary
	newest   *newestCache
	versions *versionCache
	folders  *folderIndexes
	buckets  *bucketIndex
	members  *membership // before the first of the entries
	changes  []Change
	touched  *touched
	// indexed are the names whose rows have changed, of those that folders covers.
	indexed []object.Name
	// lacksTags is set once the settings are known to have no version's tags.
	lacksTags     bool
	enrolled      []enrolment // those that have changed, in order
	venuesChanged bool
	deployed      deployedFiles // of the bucket that was last asked about
	usage         usageRow      // the one that was last read or written
}

// applyOnce carries out a request, unless it has expired or is a repeat. Refusals are remembered too: a repeat of
// a publish whose condition failed must not succeed after its client has been told that it never will.
func (s *step) applyOnce(c Command) {
	key := resultKey(c.Until, c.Request())
	expired := c.Until < s.Tick
	if expired || s.Get(results, key) != nil {
		return
	}
	newest := replacedBy(&s.View, &c)
	result := Result{Refused: s.refusalAtGate(&c)}
	switch {
	case result.Refused != 0:
		s.discardStaged(c.Transaction)
	case s.passFence(&c, newest):
		result = s.request(c, newest)
	default:
		return
	}
	if result.Refused != 0 {
		s.writeOffRefused(&c)
	} else {
		s.audit(&c)
	}
	s.settleMark(&c, result.Refused)
	result.Position = s.Mark.Position
	s.Put(results, key, encodeRow(result))
}

func (s *step) apply(c Command) {
	if c.Op.isRequest() {
		s.applyOnce(c)
	}
	switch c.Op {
	case OpFormat: // however late it comes, since boxes shut older builds out before they apply it
		s.Upgraded = s.Upgraded || s.Format == 0 && s.hasMembers()
		s.beginTimelines(c.Format)
		s.mendEarlyRows(c.Format)
		before := s.Format
		s.Format = max(s.Format, c.Format)
		if before < Format4 && s.Format >= Format4 {
			s.beginCopysets()
		}
		if before < Format5 && s.Format >= Format5 {
			s.beginForgottenSizes()
			s.beginChanges()
			s.beginLeftovers()
		}
		if before < Format6 && s.Format >= Format6 {
			s.WriteOffs.Horizon = s.Mark.Position
			s.beginManifests()
			s.beginCompletions()
		}
		if before < Format7 && s.Format >= Format7 {
			s.nameMakers(s.hideAuditedPaths())
		}
	case OpFound, OpForm, OpLead, OpSeat, OpUnseat:
		s.changeVoters(c)
	case OpAppoint:
		s.appoint(c.Stewards)
	case OpAdopt:
		s.adopt(c)
	case OpAlarm:
		s.raiseAlarm(c.Fork)
	case OpName:
		s.name(c)
	case OpTick:
		s.tick()
		s.advanceTime(c.Time)
		s.endGrace()
		s.forgetReceipts(lapsesPerTick)
		s.forgetCompletions(duePerTick)
		s.dateReleases()
		s.sweep()
	case OpSweep:
		if s.Format >= Format6 {
			s.endGrace()
		}
		s.sweep()
	case OpDate:
		s.advanceTime(c.Time)
	}
}

// advanceTime moves the time on. While the voters can't agree on a date, the last one is carried on as a lower bound.
func (s *step) advanceTime(t Time) {
	s.Time = Time{
		ElapsedMs: s.Time.ElapsedMs + t.ElapsedMs,
		UnixMs:    cmp.Or(t.UnixMs, s.Time.UnixMs+t.ElapsedMs),
	}
	s.Dated = t.UnixMs != 0
	s.dateRecovery(t.UnixMs)
}

// request carries out a box's request, the first time that it is seen. newest is what replacedBy gave.
func (s *step) request(c Command, newest object.Record) Result {
	if s.isAdopted(c) || s.alarm() != "" && c.ChangesVersions() {
		return Result{Refused: object.NotNow}
	}
	if (c.Op == OpPublish || c.Op == OpStage) && !c.isAbort() && s.lacksStaging(&c.Record) {
		return Result{Refused: object.NotFound}
	}
	switch c.Op {
	case OpPublish:
		if !c.Condition.Holds(newest) || s.repeatsErasedFile(&c.Record) {
			return Result{Refused: cmp.Or(c.Veto, object.ConditionFailed)}
		}
		refused := s.admit(c)
		if refused != 0 {
			return Result{Refused: refused}
		}
		s.publish(c.Record, newest)
		s.completeStaging(&c.Record)
		s.keepToQuota(c.Record.Name.Bucket(), c)
		return Result{Previous: newest.Version}
	case OpStage:
		refused := s.admit(c)
		if refused != 0 {
			return Result{Refused: refused}
		}
		s.stage(withStager(&c))
		s.joinStaging(&c.Record)
		s.keepToQuota(c.Record.Name.Bucket(), c)
		return Result{}
	case OpOpenStaging:
		return Result{Refused: s.openStaging(c.Staging, c.Condition.Present)}
	case OpAbortStaging:
		return Result{Refused: s.abortStaging(c.stagingKey())}
	case OpAmend:
		return Result{Refused: s.amend(c)}
	case OpDeploy, OpRollback, OpRelease:
		return s.deploy(c)
	case OpTransact:
		return s.transact(c)
	case OpErase:
		return Result{Refused: s.erase(c.Record)}
	case OpForget:
		return Result{Refused: s.forget(c.Record)}
	case OpConfigure:
		refused := s.configure(c.Key, c.Bucket)
		if refused == 0 {
			s.keepToQuota(c.Key, c)
		}
		return Result{Refused: refused}
	case OpChangeCustody:
		return s.changeCustody(c.Custody)
	case OpWriteOff:
		for _, upload := range c.Uploads {
			s.writeOffDiscarded(upload)
		}
		return Result{}
	case OpPurge:
		return Result{Refused: s.purge(c.Key, string(c.Value))}
	case OpDismissForks:
		return Result{Refused: s.dismissForks()}
	case OpUninvite:
		s.endToken(c.Key)
		return Result{}
	case OpSet:
		if len(c.Value) == 0 {
			c.Value = nil
		}
		s.Put(settings, c.Key, c.Value)
		s.noteSetting(c.Key)
		if c.Key == ExpectationsKey {
			s.changes = append(s.changes, Change{Expectations: true})
		}
		return Result{}
	case OpFormat:
		return Result{}
	}
	if c.Op.changesRoster() {
		return Result{Refused: s.enrol(c)}
	}
	return Result{Refused: object.Malformed}
}

func (s *step) publish(r, previous object.Record) {
	s.settleName(r.Name)
	s.noteOverwritten(r.Name)
	r.Staged = false
	r = s.store(r, previous)
	s.Put(names, nameKey(r.Name, r.Version), []byte(present))
	s.setEvents(&r, false, true)
	s.indexRepeat(&r, true)
	s.noteCompletion(&r)
	s.noteWithheld(r, previous)
	s.noteChanged(&r)
	s.reviewQueriesOf(&previous)
	s.newest.forget(r.Name)
	s.changes = append(s.changes, Change{Record: r, Previous: s.variant(previous, object.Plain)})
	s.succeed(r, previous, object.Brotli, object.Gzip)
}

// store enters a version in the records table, and returns its record.
func (s *step) store(r, previous object.Record) object.Record {
	r = s.stamp(r, previous)
	r.Stored = 0
	if e := r.Encoded; e != (object.Encoded{}) {
		r.Encoded = object.Encoded{Brotli: s.refer(r.Name, e.Brotli), Gzip: s.refer(r.Name, e.Gzip)}
	}
	r = s.joinCopyset(r)
	s.Put(records, numberKey(r.Version), encodeRow(r))
	s.Records++
	s.Bytes += r.FileBytes()
	s.claimParts(&r)
	s.count(r, +1)
	return withHolders(&s.View, r)
}

// stamp gives a record its place, after its name's newest.
func (s *step) stamp(r, previous object.Record) object.Record {
	if s.Format < Format7 {
		r.Unvetted = false
		r.StagedBy = ""
	}
	return s.date(placed(r, previous, s.Mark.Position, s.Time.ElapsedMs), previous)
}

// placed is a record at a position and a time of the ledger's, with no date yet.
func placed(r, previous object.Record, position object.Version, elapsedMs int64) object.Record {
	r.Version = position
	r.Previous = previous.Version
	r.ElapsedMs = elapsedMs
	r.Stub = nil
	r.Slot = object.Slot{}
	r.Dating = nil
	r.IdleMs = 0
	if r.Deleted && previous.Version != 0 {
		r.IdleMs = r.ElapsedMs - previous.ElapsedMs + previous.IdleMs
	}
	return r
}

// forget carries out an OpForget, which only earlier builds propose.
func (s *step) forget(which object.Record) object.Reason {
	r, _ := before(&s.View, which.Name, anyVersion)
	_, hasOlder := before(&s.View, which.Name, r.Version)
	if hasOlder || !r.Deleted || r.Version != which.Version {
		return object.NotFound
	}
	s.raiseHorizon(r.Name.Bucket(), r.Version)
	s.newest.forget(r.Name)
	s.remove(r)
	return 0
}

// raiseHorizon has a bucket's horizon stand in for a deletion that has no record.
func (s *step) raiseHorizon(bucket string, deletion object.Version) {
	horizon, _ := get[object.Version](&s.View, horizons, bucket)
	s.Put(horizons, bucket, encodeRow(max(horizon, deletion)))
}

// remove takes a record away from its name.
func (s *step) remove(r object.Record) {
	if isLink := s.unname(r); isLink {
		s.unrefer(r.Name, r.Stored)
		s.unlinkRun(&r)
	} else {
		s.unstore(r)
	}
}

// unname takes a record out of its name's versions, and leaves its file as it is.
func (s *step) unname(r object.Record) (isLink bool) {
	s.settleName(r.Name)
	s.reviewQueriesOf(&r)
	s.dropTags(&r)
	s.dropReplacement(&r)
	s.indexRepeat(&r, false)
	if isWithheld(&s.View, r) {
		s.Delete(withheld, nameKey(r.Name, r.Version))
	}
	isLink = string(s.Get(names, nameKey(r.Name, r.Version))) != present
	s.Delete(names, nameKey(r.Name, r.Version))
	s.setEvents(&r, isLink, false)
	if r.Stored != 0 {
		s.countLinks(r.Name.Bucket(), -1)
	}
	return isLink
}

// unstore undoes store.
func (s *step) unstore(r object.Record) {
	r = s.leaveCopyset(r)
	s.versions.forget(r.Version)
	s.Delete(records, numberKey(r.Version))
	s.Records--
	s.Bytes -= r.FileBytes()
	s.count(r, -1)
	s.changes = append(s.changes, Change{Record: r, Erased: true})
	s.giveUpParts(&r)
	if e := r.Encoded; e != (object.Encoded{}) {
		s.unrefer(r.Name, e.Brotli)
		s.unrefer(r.Name, e.Gzip)
	}
}

// tick forgets the results of the requests that can no longer take effect.
func (s *step) tick() {
	s.Tick++
	var expired []string
	live := numberKey(s.Tick)
	s.Ascend(results, "", func(key string, _ []byte) bool {
		if key < live {
			expired = append(expired, key)
		}
		return key < live
	})
	s.keepVerdicts(expired)
	// A leader of an earlier release took any Until. None will take a repeat of such a request now.
	s.Ascend(results, numberKey(s.Tick+MaxTicksAhead+1), func(key string, _ []byte) bool {
		expired = append(expired, key)
		return len(expired) < MaxEvictions
	})
	for _, key := range expired {
		s.Delete(results, key)
	}
}
