package catalog

import (
	"cmp"
	"maps"
	"slices"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A deploy amends its staging in small entries. A trusted box then checks the release that those make, and
// proposes it by the staging's ID alone. The ledger tests only that nothing which was checked has changed since.

const (
	// OpAmend gives Files to their keys in the staging in Record's Slot, and takes the files of Keys away.
	OpAmend Op = 29
	// OpRelease makes that staging the release of the bucket named by Key, as of Checked. Rules and Value are as for OpDeploy.
	OpRelease Op = 30

	// MaxAmended is how many keys one OpAmend may change.
	MaxAmended = sweepSteps
	// maxLeftOutBytes bounds the keys that a bucket's history keeps for the repeat of a rollback.
	maxLeftOutBytes = 32 << 10
)

// A Checked is what a release's proposer found.
type Checked struct {
	// Position is where it began to look, and Files is how many the release has.
	Position object.Version `cbor:"1,keyasint"`
	Files    int64          `cbor:"2,keyasint"`
}

func (c *Command) stagingKey() stagingKey { return keyOfStaging(c.Key, c.Record.Slot.Staging) }

// amend carries out an OpAmend.
func (s *step) amend(c Command) object.Reason {
	st, _ := stagingAt(&s.View, c.stagingKey())
	if st.Kind != object.StagingDeploy {
		return object.NotFound
	}
	files := filesOf(&s.View, c.Key, c.Files)
	if len(files) != len(c.Files) {
		return object.ConditionFailed
	}
	added := s.rowsAddedBy(&c, files)
	if s.outgrowsRows(&c, added) {
		return object.NoRoom
	}
	st.Amended += added
	s.countAmended(c.Key, added)
	for _, file := range files {
		s.setMember(c.stagingKey(), &st, file.Name.Key(), encodeRow(file.Version))
	}
	for _, key := range c.Keys {
		s.setMember(c.stagingKey(), &st, key, encodeRow(object.Version(0)))
	}
	s.touch(c.stagingKey(), st)
	return 0
}

// rowsAddedBy counts the keys of an OpAmend, whose files are given, for which its staging has no row.
func (s *step) rowsAddedBy(c *Command, files []object.Record) (added int64) {
	keys := slices.Clone(c.Keys)
	for _, file := range files {
		keys = append(keys, file.Name.Key())
	}
	members := c.stagingKey().members()
	for _, key := range keys {
		if s.Get(stagings, members+key) == nil {
			added++
		}
	}
	return added
}

// outgrowsRows reports whether a bucket's unfinished deploys would have more rows than its quota allows. Every box keeps those.
// Like links they are counted apart, and there is room for one deploy to drop every file and bring as many back, even past the quota.
func (s *step) outgrowsRows(c *Command, added int64) bool {
	const rowsPerRecord = 2
	u, _ := s.usageOf(c.Key)
	amended, _ := get[int64](&s.View, stagings, amendedKey(c.Key))
	return added > 0 && amended+added > max(s.quotaOf(c.Key, *c), u.Bytes)/leastBytes*rowsPerRecord
}

// takeFromDeploys follows the erasure of a link, by a publisher or a rule. If that was its file's last, no unfinished deploy
// may keep the bytes. One that goes on then finds the file missing, and sends it again.
func (s *step) takeFromDeploys(link *object.Record) {
	if s.Format < Format6 || link.Stored == 0 || s.Get(staged, nameKey(link.Name, link.Stored)) == nil {
		return
	}
	holders := s.stagingsWith(link.Name, link.Stored)
	if len(holders) == 0 || hasLink(&s.View, link.Name, link.Stored) {
		return
	}
	for _, k := range holders {
		st, isOpen := stagingAt(&s.View, k)
		s.setMember(k, &st, link.Name.Key(), nil)
		if isOpen { // and not touched, since nobody has used it
			s.Put(stagings, openPrefix+string(k), encodeRow(st))
		}
	}
	s.spoil(link.Name.Bucket())
}

// stagingsWith finds those, open or ended, that refer to a file as its name's. A switch's has settled the name by then.
func (s *step) stagingsWith(name object.Name, file object.Version) (found []stagingKey) {
	bucket := name.Bucket() + "\x00"
	for _, prefix := range []string{openPrefix, endedPrefix} {
		for _, row := range firstRows(&s.View, stagings, prefix+bucket, "", anyCount) {
			k := stagingKey(bucket + row.key)
			member, _ := get[object.Version](&s.View, stagings, k.members()+name.Key())
			if member == file && (prefix == openPrefix || fate(row.value[:1]) != unreferenced) {
				found = append(found, k)
			}
		}
	}
	return found
}

// hasLink reports whether any version of a name leads to a file.
func hasLink(v *tables.View, name object.Name, file object.Version) (has bool) {
	descend(v, name, anyVersion, func(version object.Version, row []byte) bool {
		r, _ := recordOf(v, version, row)
		has = r.Stored == file
		return !has && version > file
	})
	return has
}

// release carries out an OpRelease or, from Format6, an OpDeploy.
func (s *step) release(c Command) Result {
	was, _ := get[history](&s.View, releases, c.Key)
	if release, repeat := was.releaseOf(string(c.Value)); repeat {
		return Result{Previous: release}
	}
	if switchOf(&s.View, c.Key) != nil {
		return Result{Refused: object.NotNow}
	}
	id := c.Record.Slot.Staging
	var refused object.Reason
	if c.Op == OpRelease {
		refused = s.claimStaging(&c)
	} else {
		id = "-" // which no other staging can have
		refused = s.stageListed(&c, keyOfStaging(c.Key, id))
	}
	if refused != 0 {
		return Result{Refused: refused}
	}

	settings := s.buckets.byName.get(c.Key)
	old := *cmp.Or(settings.Rules, new(object.SiteRules))
	now := was.withRelease(&c, s.Mark.Position, s.Time.ElapsedMs, settings.ExpireAfterMs != 0)
	now.LeftOut = c.Keys
	now.Replaced = &old
	s.Put(releases, c.Key, encodeRow(now))
	if c.Rules.RuleFiles != old.RuleFiles {
		s.retireRules(c.Key, old)
	}
	sw := Switch{Bucket: c.Key, Staging: id, PublishedUnixMs: c.Record.PublishedUnixMs, RelinksAll: relinksAll(&settings, &c), IsFirst: settings.Release == 0}
	settings.Rules = succeedRules(old, c.Rules, s.Mark.Position)
	settings.Release = s.Mark.Position
	s.putBucket(c.Key, settings)
	s.beginSwitch(sw)
	return Result{Previous: settings.Release}
}

// relinksAll reports whether a release gives its unchanged files new links too. See releasePlan.links.
func relinksAll(settings *object.Bucket, c *Command) bool {
	return settings.ExpireAfterMs != 0 || c.Rules.RuleFiles != cmp.Or(settings.Rules, new(object.SiteRules)).RuleFiles
}

// claimStaging closes an OpRelease's staging, unless the release is no longer what was checked.
func (s *step) claimStaging(c *Command) object.Reason {
	st, _ := stagingAt(&s.View, c.stagingKey())
	if st.Kind != object.StagingDeploy {
		return object.NotFound
	}
	spoilt, _ := get[object.Version](&s.View, manifests, spoiltPrefix+c.Key)
	if max(st.Touched, spoilt, s.buckets.byName.get(c.Key).Release) > c.Checked.Position {
		return object.ConditionFailed
	}
	s.closeStaging(c.stagingKey())
	return 0
}

// stageListed gives a closed staging the differences of an OpDeploy's whole list from the manifest.
func (s *step) stageListed(c *Command, k stagingKey) object.Reason {
	files := byKey(&s.View, c.Key, c.Files)
	if files[unknownKey] != 0 {
		return object.ConditionFailed
	}
	for key := range files {
		if s.buckets.byName.get(c.Key).Powers.IsWritable(key) {
			return object.Conflict
		}
	}
	// Its proposer saw a small manifest, but a large release may have come since.
	rows := firstRows(&s.View, manifests, filesPrefix(c.Key), "", object.MaxListedFiles+1)
	if len(rows) > object.MaxListedFiles {
		return object.NotNow
	}
	manifest := map[string]object.Version{}
	for _, row := range rows {
		manifest[row.key] = decode[object.Version](row.value)
	}
	changes := differences(manifest, files)
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		s.setMember(k, new(object.Staging), key, encodeRow(changes[key]))
	}
	return 0
}

// noteSettled makes the release that a switch replaced the earlier one, unless the two are alike.
func (s *step) noteSettled(sw *Switch) {
	h, _ := get[history](&s.View, releases, sw.Bucket)
	rules := cmp.Or(s.buckets.byName.get(sw.Bucket).Rules, new(object.SiteRules))
	hasOtherFiles := len(firstRows(&s.View, stagings, undoKey(sw.Bucket, sw.Position).members(), "", 1)) > 0
	if !sw.IsFirst && (hasOtherFiles || rules.RuleFiles != h.Replaced.RuleFiles) {
		s.clearMembers(undoKey(sw.Bucket, h.Undoes), unreferenced, "", sweepSteps)
		h.Undoes = sw.Position
		h.RulesBefore = *h.Replaced
	}
	h.Replaced = nil
	s.Put(releases, sw.Bucket, encodeRow(h))
}

// linksOf is about how many links a release would make.
func linksOf(v *tables.View, settings *object.Bucket, c *Command) (links int64) {
	if c.Op == OpRelease && relinksAll(settings, c) {
		return c.Checked.Files
	}
	if c.Op == OpRelease {
		st, _ := stagingAt(v, c.stagingKey())
		return st.Members + int64(len(firstRows(v, manifests, overwrittenPrefix+c.Key+"/", "", sweepSteps)))
	}
	for _, file := range filesOf(v, c.Key, c.Files) {
		newest, _ := before(v, file.Name, anyVersion)
		if relinksAll(settings, c) || newest.Stored != file.Version || !isInRelease(v, file.Name, file.Version) {
			links++
		}
	}
	return links
}

// boundedKeys gives as many of some names' keys as a history keeps.
func boundedKeys(names []object.Name) (keys []string) {
	bytes := 0
	for _, name := range names {
		bytes += len(name)
		if bytes > maxLeftOutBytes {
			break
		}
		keys = append(keys, name.Key())
	}
	return keys
}
