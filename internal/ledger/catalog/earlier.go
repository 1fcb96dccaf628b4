package catalog

import (
	"cmp"
	"slices"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A history is a bucket's release, and the one before.
type history struct {
	Files  Files `cbor:"1,keyasint"`
	Before Files `cbor:"2,keyasint,omitempty"`
	// RulesBefore went with Before. The present release's are in the bucket's settings.
	RulesBefore object.SiteRules `cbor:"5,keyasint,omitzero"`
	// Orders are the latest, oldest first. They tell a client's retry, which may come through any box, from a new order.
	// A first try may also come after its retry, and after later releases, from a box that was paused with it in hand.
	Orders []keyedDeploy `cbor:"4,keyasint,omitempty"`

	// An earlier build wrote neither of these, so no entry's effect may depend on them.

	// CarriedMs is the ledger's time at the last release that may have left unchanged files their old links.
	CarriedMs *int64 `cbor:"6,keyasint,omitzero"`
	// Unlike is set if the present release only repeats the one before. It is the last that was different, if any was.
	Unlike *pastRelease `cbor:"7,keyasint,omitzero"`
	// RollbackTarget, from Format5 on, is what earlier gave when the present release was made, if that had more files.
	RollbackTarget Files `cbor:"8,keyasint,omitempty"`

	// From Format6 a history lists no files, and RulesBefore are the earlier release's.

	// Undoes is the release whose undoKey has the earlier one, or zero if there is none.
	Undoes object.Version `cbor:"9,keyasint,omitempty"`
	// LeftOut are the keys that the present release, if it is a rollback, did not bring back.
	LeftOut []string `cbor:"10,keyasint,omitempty"`
	// Replaced are the last release's rules, until the present one is settled.
	Replaced *object.SiteRules `cbor:"11,keyasint,omitzero"`
}

type pastRelease struct {
	Files Files            `cbor:"1,keyasint,omitempty"`
	Rules object.SiteRules `cbor:"2,keyasint,omitzero"`
}

// earlier is the release that a rollback goes back to.
func (h history) earlier() *pastRelease {
	return cmp.Or(h.Unlike, &pastRelease{Files: h.Before, Rules: h.RulesBefore})
}

// rememberedDeploys is days of a busy bucket's releases, and takes at most 8 KB.
const rememberedDeploys = 100

// A keyedDeploy is a request that had an idempotency key, and the release that it made.
type keyedDeploy struct {
	Request string         `cbor:"1,keyasint"`
	Release object.Version `cbor:"2,keyasint"`
}

// releaseOf finds the release that a request has made already.
func (h history) releaseOf(request string) (object.Version, bool) {
	i := slices.IndexFunc(h.Orders, func(o keyedDeploy) bool { return o.Request == request })
	if i < 0 {
		return 0, false
	}
	return h.Orders[i].Release, true
}

func (c *Catalog) historyOf(bucket string) (h history) {
	c.store.View(func(v *tables.View) { h, _ = get[history](v, releases, bucket) })
	return h
}

// Deployed reports whether a request made one of a bucket's recent releases.
func (c *Catalog) Deployed(bucket, request string) bool {
	_, repeat := c.historyOf(bucket).releaseOf(request)
	return repeat
}

// Earlier describes the last of a bucket's releases that differs from its present one. The bucket must be settled.
// A file of it may have been erased.
func (c *Catalog) Earlier(bucket string) (release object.Release, err error) {
	var h history
	var format Format
	var changed []string // the keys whose names may have been written since
	c.store.View(func(v *tables.View) {
		m := mirrorOf(v)
		h, _ = get[history](v, releases, bucket)
		format = m.summary.Format
		release = object.Release{Replaces: m.bucket(bucket).Release, AsOf: m.summary.Mark.Position, Rules: h.earlier().Rules}
		switch {
		case switchOf(v, bucket) != nil:
			err = ErrUnsettled
		case h.Undoes == 0 && len(h.earlier().Files) == 0:
			err = object.Refuse(object.NotFound, "bucket %s has no earlier release to go back to", bucket)
		case format < Format6:
			release.Files, err = listedEarlier(v, bucket, h)
		}
	})
	if err != nil {
		return release, err
	}
	if format >= Format6 {
		release.Files = c.Manifest(bucket, undoID(h.Undoes), object.KeyRange{}, anyCount)
		changed = c.keysIn(undoKey(bucket, h.Undoes).layer(), layer{table: manifests, prefix: overwrittenPrefix + bucket + "/"})
	}
	for _, file := range release.Files {
		if _, isChanged := slices.BinarySearch(changed, file.Key); !isChanged && format >= Format6 {
			continue
		}
		r, kept := c.Lookup(file.Stored)
		if !kept || !c.isLinked(r) {
			return release, object.ErrFileErased
		}
		if c.wasRemoved(r) {
			release.Removed = append(release.Removed, r.Name)
		}
	}
	return release, nil
}

// isLinked reports whether any version of its name leads to a file. If none does, it has been erased,
// though object.LostFound may keep its bytes, as may an unfinished deploy if it was a rule that erased it.
func (c *Catalog) isLinked(file object.Record) bool {
	r, exists := c.Newest(file.Name)
	for exists && r.Version > file.Version && r.Stored != file.Version {
		r, exists = c.Before(file.Name, r.Version)
	}
	return r.Stored == file.Version
}

// keysIn lists all the keys of some layers, in order.
func (c *Catalog) keysIn(layers ...layer) (keys []string) {
	for from, more := "", true; more; {
		c.store.View(func(v *tables.View) {
			rows := mergeRows(v, layers, from, rowsPerView)
			more = len(rows) == rowsPerView
			for _, row := range rows {
				keys = append(keys, row.key)
				from = row.key + "\x00"
			}
		})
	}
	return keys
}

// listedEarlier gives the files of the earlier release, before Format6.
func listedEarlier(v *tables.View, bucket string, h history) (files []object.ReleaseFile, _ error) {
	back := Command{Op: OpDeploy, Key: bucket, Files: h.earlier().Files, Rules: h.earlier().Rules}
	plan := planRelease(v, mirrorOf(v).bucket(bucket), h, back)
	if len(plan.files) < len(back.Files) {
		return nil, object.ErrFileErased
	}
	if plan.repeats(h) { // which only an earlier build can have left
		return nil, object.Refuse(object.NotFound, "the release before bucket %s's present one is just the same, and no earlier one was recorded; deploy the folder that you want", bucket)
	}
	for _, file := range plan.files {
		files = append(files, object.ReleaseFile{Key: file.Name.Key(), Stored: file.Version})
	}
	return files, nil
}

// LeftOut gives the keys that a rollback did not bring back, for as long as it is its bucket's present release.
// If they are many, it gives the first.
func (c *Catalog) LeftOut(bucket string, rollback object.Version) (keys []string) {
	c.store.View(func(v *tables.View) {
		if mirrorOf(v).bucket(bucket).Release == rollback {
			h, _ := get[history](v, releases, bucket)
			keys = append(h.LeftOut, boundedKeys(leftOut(v, bucket, h))...)
		}
	})
	return keys
}

// LeftOutOf gives the first keys of a bucket's earlier release that some files lack, from Format6.
func (c *Catalog) LeftOutOf(bucket string, files []object.ReleaseFile) []string {
	var names []object.Name
	earlier := c.Manifest(bucket, undoID(c.historyOf(bucket).Undoes), object.KeyRange{}, anyCount)
	for change := range object.Differences(earlier, files) {
		if change.Stored == 0 {
			names = append(names, object.Name(bucket+"/"+change.Key))
		}
	}
	return boundedKeys(names)
}

// WasRemovedSince reports whether any of an earlier release's files has had its name deleted since that was described.
func (c *Catalog) WasRemovedSince(bucket string, release object.Release) (was bool) {
	c.scan(release.AsOf, func(_ *tables.View, row []byte) bool {
		if r := decode[object.Record](row); r.Deleted && r.Origin == nil && r.Name.Bucket() == bucket {
			_, was = slices.BinarySearchFunc(release.Files, r.Name.Key(), func(f object.ReleaseFile, key string) int { return cmp.Compare(f.Key, key) })
		}
		return !was
	})
	return was
}

// leftOut gives the names that a rollback did not bring back, before Format6.
func leftOut(v *tables.View, bucket string, h history) (names []object.Name) {
	if len(h.RollbackTarget) == 0 {
		return nil
	}
	plan := releasePlan{current: filesOf(v, bucket, h.Files)}
	for _, file := range filesOf(v, bucket, h.RollbackTarget) {
		if !plan.stays(file) {
			names = append(names, file.Name)
		}
	}
	return names
}

// ErrUnsettled refuses what has to wait for a switch.
var ErrUnsettled = object.Refuse(object.NotNow, "the bucket's last release is being served, but is still being recorded, so nothing changed; try again in a moment")

// wasRemoved reports whether a publisher has deleted a file's name since that last had the file, whatever it has published there since.
// It passes over the deletion of another release's file, if a release has since given the name one again.
func (c *Catalog) wasRemoved(file object.Record) bool {
	isDeployedSince := false
	isTakenDown := false
	for r, exists := c.Newest(file.Name); exists; r, exists = c.Before(file.Name, r.Version) {
		switch {
		case c.isPublishersDeletion(r) && !isDeployedSince:
			return true
		case r.Deleted:
			isTakenDown = isTakenDown || c.isPublishersDeletion(r)
		case object.SameFile(r, file):
			return isTakenDown
		case r.Stored != 0:
			isTakenDown = false
			isDeployedSince = true
		}
	}
	return false
}

// isPublishersDeletion is false for the deletion that ends a dropped name's day, which is a link or has object.DroppedTags.
func (c *Catalog) isPublishersDeletion(r object.Record) bool {
	if !r.Deleted || r.Origin != nil || r.Tags == object.DroppedTags {
		return false
	}
	_, hasOwnEntry := c.Lookup(r.Version)
	return hasOwnEntry
}

// dating is all of a history that a tick needs to decode.
type dating struct {
	Undoes    object.Version `cbor:"9,keyasint,omitempty"`
	CarriedMs *int64         `cbor:"6,keyasint,omitzero"`
}

// dateReleases is what a tick did before Format4, when there was no sweep to date a release.
func (s *step) dateReleases() {
	if s.Format >= Format4 {
		return
	}
	for bucket, b := range s.buckets.byName.all {
		if b.ExpireAfterMs != 0 {
			s.dateRelease(bucket)
		}
	}
}

// withRelease notes a release's request, and its time unless the bucket has an expiry.
func (h history) withRelease(c *Command, release object.Version, elapsedMs int64, expires bool) history {
	h.CarriedMs = cmp.Or(h.CarriedMs, new(int64)) // nil would pass for an earlier build's release
	if len(c.Value) > 0 {
		forgotten := max(0, len(h.Orders)+1-rememberedDeploys)
		h.Orders = append(h.Orders[forgotten:], keyedDeploy{Request: string(c.Value), Release: release})
	}
	if !expires {
		h.CarriedMs = new(elapsedMs)
	}
	return h
}

// noteRelease enters the release at hand in its bucket's history, before Format6.
func (s *step) noteRelease(was history, plan releasePlan, c Command) {
	now := history{Files: plan.steps, Before: was.Files, RulesBefore: plan.oldRules, Orders: was.Orders, CarriedMs: was.CarriedMs}
	now = now.withRelease(&c, s.Mark.Position, s.Time.ElapsedMs, plan.expires)
	if target := was.earlier().Files; s.Format >= Format5 && len(plan.steps) < len(target) {
		now.RollbackTarget = target
	}
	if plan.repeats(was) {
		now.Unlike = was.earlier()
	}
	s.Put(releases, c.Key, encodeRow(now))
}

// repeats reports whether the plan has the same files and rules as the present release.
func (p releasePlan) repeats(was history) bool {
	return p.sameRules() && len(p.current) == len(was.Files) && slices.EqualFunc(p.files, p.current, object.SameFile)
}
