package catalog

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A release is a list of staged versions, each of which knows its name. One entry gives every name that it changes
// a link: a record whose version is the entry's position, and whose bytes are a staged version's. So a box has all
// of a release or none, a rollback moves no bytes, and a name's versions only ever go up.

// Files is a set of versions, written as the steps between them, which are small.
type Files []object.Version

// FilesOf makes Files.
func FilesOf(versions []object.Version) Files {
	steps := slices.Sorted(slices.Values(versions))
	for i := len(steps) - 1; i > 0; i-- {
		steps[i] -= steps[i-1]
	}
	return steps
}

// versions undoes FilesOf.
func (f Files) versions() []object.Version {
	versions := slices.Clone(f)
	for i := 1; i < len(versions); i++ {
		versions[i] += versions[i-1]
	}
	return versions
}

// A releasePlan is a deploy or a rollback beside the release that it would replace.
type releasePlan struct {
	steps           Files
	files, current  []object.Record // as filesOf gives them
	rules, oldRules object.SiteRules
	expires         bool // the bucket has an expiry
}

func planRelease(v *tables.View, bucket object.Bucket, was history, c Command) releasePlan {
	p := releasePlan{steps: c.Files, rules: c.Rules, expires: bucket.ExpireAfterMs != 0}
	if c.Op == OpRollback {
		p.steps = was.Before
		p.rules = was.RulesBefore
	}
	if bucket.Rules != nil {
		p.oldRules = *bucket.Rules
	}
	p.files = filesOf(v, c.Key, p.steps)
	p.current = filesOf(v, c.Key, was.Files)
	return p
}

func (p releasePlan) sameRules() bool { return p.rules.RuleFiles == p.oldRules.RuleFiles }

// stays reports whether the present release has a file's name too.
func (p releasePlan) stays(file object.Record) bool {
	_, found := slices.BinarySearchFunc(p.current, file, byName)
	return found
}

// links reports whether a file, whose name's newest record is given, gets a new link. That also calls off the end of a name
// that was dropped, or that would expire. New rules give one to every name: a 304 can't take a header away, so a browser would keep the old ones.
func (p releasePlan) links(file, newest object.Record) bool {
	unchanged := p.stays(file) && p.sameRules() && newest.Stored == file.Version
	return !unchanged || p.expires
}

// deploy carries out a release. Before Format6 its entry lists every file, and writes every link.
func (s *step) deploy(c Command) Result {
	if s.Format >= Format6 && c.Op == OpRollback {
		return Result{Refused: object.Malformed}
	}
	if s.Format >= Format6 {
		return s.release(c)
	}
	bucket := c.Key
	settings := s.buckets.byName.get(bucket)
	was, _ := get[history](&s.View, releases, bucket)
	release, repeat := was.releaseOf(string(c.Value))
	if repeat {
		return Result{Previous: release}
	}
	plan := planRelease(&s.View, settings, was, c)
	if c.Op == OpRollback && len(plan.steps) == 0 {
		return Result{Refused: object.NotFound}
	}
	if len(plan.files) != len(plan.steps) {
		return Result{Refused: object.ConditionFailed}
	}
	if settings.Powers.CheckRelease(plan.files) != nil {
		return Result{Refused: object.Conflict}
	}

	dropped := map[object.Name][]object.Record{} // by stem
	for _, file := range plan.current {
		if _, stays := slices.BinarySearchFunc(plan.files, file, byName); !stays && !settings.Powers.IsWritable(file.Name.Key()) {
			if newest, _ := before(&s.View, file.Name, anyVersion); newest.Stored == file.Version {
				s.Put(due, dueKey(s.Time.ElapsedMs, newest), []byte(present))
				dropped[file.Name.Stem()] = append(dropped[file.Name.Stem()], newest)
			}
		}
	}
	var links int64
	for _, file := range plan.files {
		newest, _ := before(&s.View, file.Name, anyVersion)
		if !plan.links(file, newest) {
			continue
		}
		predecessor := newest
		if stem := file.Name.Stem(); !plan.stays(file) && len(dropped[stem]) > 0 {
			predecessor = dropped[stem][0]
			dropped[stem] = dropped[stem][1:]
		}
		s.link(s.linkTo(file, c), newest, predecessor)
		links++
	}
	s.countLinks(bucket, links)
	s.noteRelease(was, plan, c)
	if !plan.sameRules() {
		s.retireRules(bucket, plan.oldRules)
	}
	settings.Rules = succeedRules(plan.oldRules, plan.rules, s.Mark.Position)
	settings.Release = s.Mark.Position
	s.putBucket(bucket, settings)
	return Result{Previous: settings.Release}
}

// linkTo makes the record by which a command gives a staged version to its name, and counts that reference.
func (s *step) linkTo(file object.Record, c Command) object.Record {
	link := asLink(file)
	link.Stored = s.refer(file.Name, file.Version)
	link.PublishedUnixMs = c.Record.PublishedUnixMs
	return link
}

// asLink is a link to a staged version, with no place yet.
func asLink(file object.Record) object.Record {
	file.Stored = file.Version
	file.Staged = false
	file.StagedBy = ""
	file.Upload = object.UploadID{}
	file.Holders = nil
	file.NamedAt = 0
	file.Copyset = 0
	return file
}

// succeedRules gives a bucket's rules after a release, or nil for none.
func succeedRules(old, next object.SiteRules, release object.Version) *object.SiteRules {
	if next.RuleFiles == (object.RuleFiles{}) && !next.HasNotFoundPage {
		return nil
	}
	next.Since = release
	if next.RuleFiles == old.RuleFiles {
		next.Since = old.Since
	}
	return &next
}

// filesOf finds those of some files that are staged in a bucket, one for each name, sorted by byName.
func filesOf(view *tables.View, bucket string, steps Files) (files []object.Record) {
	for _, v := range steps.versions() {
		r, _ := get[object.Record](view, records, numberKey(v))
		isFile := r.Staged && !r.Upload.IsEncoded()
		if isFile && r.Name.Bucket() == bucket {
			files = append(files, r)
		}
	}
	slices.SortFunc(files, byName)
	return slices.CompactFunc(files, func(a, b object.Record) bool { return a.Name == b.Name })
}

// link makes r its name's newest record. Its row in the names table is all of it, since its version is not its alone.
func (s *step) link(r, previous, predecessor object.Record) {
	s.settleName(r.Name)
	s.noteOverwritten(r.Name)
	s.putLink(s.stamp(r, previous), previous, predecessor)
}

func (s *step) putLink(r, previous, predecessor object.Record) {
	s.Put(names, nameKey(r.Name, r.Version), encodeRow(r))
	s.setEvents(&r, true, true)
	s.noteChanged(&r)
	s.reviewQueriesOf(&previous)
	s.newest.forget(r.Name)
	if r.Stored != predecessor.Stored || r.Deleted {
		s.succeed(r, predecessor, object.Plain, object.Brotli, object.Gzip)
	}
}

// succeed tells of the variants of r that will be read from now on, in place of those of its predecessor.
func (s *step) succeed(r, predecessor object.Record, encodings ...object.Encoding) {
	for _, e := range encodings {
		if r.Variant(e) != 0 {
			s.changes = append(s.changes, Change{Successor: s.variant(r, e), Previous: s.variant(predecessor, e)})
		} else if predecessor.Variant(e) != 0 {
			s.changes = append(s.changes, Change{Successor: s.variant(r, object.Plain), Previous: s.variant(predecessor, e)})
		}
	}
}

// variant is the record of r's bytes in an encoding, or the zero Record.
func (s *step) variant(r object.Record, e object.Encoding) object.Record {
	if v := r.Variant(e); v != r.Version {
		r, _ = get[object.Record](&s.View, records, numberKey(v))
	}
	return r
}

func byName(a, b object.Record) int { return cmp.Compare(a.Name, b.Name) }
