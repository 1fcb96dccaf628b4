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

// Earlier describes the last of a bucket's releases that differs from its present one.
func (c *Catalog) Earlier(bucket string) (object.Release, error) {
	var h history
	var release object.Release
	var isRepeat bool
	c.store.View(func(v *tables.View) {
		h, _ = get[history](v, releases, bucket)
		settings := mirrorOf(v).bucket(bucket)
		release.Replaces = settings.Release
		back := Command{Op: OpDeploy, Key: bucket, Files: h.earlier().Files, Rules: h.earlier().Rules}
		plan := planRelease(v, settings, h, back)
		for _, file := range filesOf(v, bucket, h.RollbackTarget) {
			if !plan.stays(file) {
				release.LeftOut = append(release.LeftOut, file.Name)
			}
		}
		isRepeat = len(plan.files) == len(back.Files) && plan.repeats(h)
	})
	earlier := h.earlier()
	if len(earlier.Files) == 0 {
		return release, object.Refuse(object.NotFound, "bucket %s has no earlier release to go back to", bucket)
	}
	if isRepeat { // which only an earlier build can have left
		return release, object.Refuse(object.NotFound, "the release before bucket %s's present one is just the same, and no earlier one was recorded; deploy the folder that you want", bucket)
	}
	release.Rules = earlier.Rules
	for _, version := range earlier.Files.versions() {
		file, kept := c.Lookup(version)
		if !kept {
			return release, ErrFileErased
		}
		release.Files = append(release.Files, file)
		if c.wasRemoved(file) {
			release.Removed = append(release.Removed, file.Name)
		}
	}
	return release, nil
}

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

// isPublishersDeletion is false for the deletion that ends a dropped name's day, which is a link.
func (c *Catalog) isPublishersDeletion(r object.Record) bool {
	if !r.Deleted || r.Origin != nil {
		return false
	}
	_, hasOwnEntry := c.Lookup(r.Version)
	return hasOwnEntry
}

// ErrFileErased refuses a release that needs a version which is gone.
var ErrFileErased = object.Refuse(object.ConditionFailed, "a file of that release is no longer kept, so nothing changed; deploy its folder again")

// dating is all of a history that a tick needs to decode.
type dating struct {
	CarriedMs *int64 `cbor:"6,keyasint,omitzero"`
}

// dateReleases is what a tick did before Format4, when there was no sweep to date a release.
func (s *step) dateReleases() {
	if s.Format >= Format4 {
		return
	}
	for bucket, b := range s.buckets.byName {
		if b.ExpireAfterMs != 0 {
			s.dateRelease(bucket)
		}
	}
}

// noteErasure enters the release at hand in its bucket's history.
func (s *step) noteRelease(was history, plan releasePlan, c Command) {
	now := history{Files: plan.steps, Before: was.Files, RulesBefore: plan.oldRules, Orders: was.Orders}
	now.CarriedMs = cmp.Or(was.CarriedMs, new(int64)) // nil would pass for an earlier build's release
	if len(c.Value) > 0 {
		forgotten := max(0, len(was.Orders)+1-rememberedDeploys)
		now.Orders = append(was.Orders[forgotten:], keyedDeploy{Request: string(c.Value), Release: s.Mark.Position})
	}
	if !plan.expires {
		now.CarriedMs = new(s.Time.ElapsedMs)
	}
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
