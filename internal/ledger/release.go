package ledger

import (
	"cmp"
	"context"
	"slices"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

// Staged returns a name's latest staged versions, newest first.
func (view *View) Staged(name object.Name) []object.Record { return view.catalog.Staged(name) }

// CatchUp returns once this box has everything that was committed before the call. It waits out an election.
func (f *Freshness) CatchUp(ctx context.Context) error {
	ctx, cancel := f.withPatience(ctx)
	defer cancel()
	if !f.AwaitFresh(ctx) || f.Confirm(ctx, func() bool { return false }) != nil {
		return object.Refuse(object.NotNow, "this box can't reach the ledger's leader, so nothing changed: try again, or try another box")
	}
	return nil
}

// Deploy makes some staged versions a bucket's next release, in one step, and returns the release's number.
// If request is not empty, and is that of one of the bucket's recent releases, nothing changes.
// Unless replaces is zero, it must be the present release, and the files are those of the earlier one.
func (w *Writer) Deploy(ctx context.Context, bucket string, files []object.Version, rules object.SiteRules, request string, replaces object.Version) (object.Version, error) {
	c := catalog.Command{Op: catalog.OpDeploy, Key: bucket, Rules: rules, Value: []byte(request), Premise: catalog.Premise{Release: replaces}}
	if w.catalog.Deployed(bucket, request) {
		return w.Repeat(ctx, bucket, request)
	}
	if w.view.HasStagings() {
		if err := w.AwaitSettled(ctx, bucket); err != nil {
			return 0, err
		}
		isSmall := max(len(files), len(w.view.Manifest(bucket, "", object.KeyRange{}, catalog.MaxAmended+1))) <= catalog.MaxAmended
		if !isSmall || replaces != 0 {
			listed, err := w.view.inOrderOfKeys(files)
			if err != nil {
				return 0, err
			}
			if replaces != 0 {
				c.Keys = w.catalog.LeftOutOf(bucket, listed)
			}
			if !isSmall {
				return w.deployByStaging(ctx, c, listed)
			}
		}
	}
	c.Files = catalog.FilesOf(files)
	return w.release(ctx, c)
}

// Drop ends a name's day after a release has dropped it. It refuses with ConditionFailed unless the link is still the name's newest.
func (w *Writer) Drop(ctx context.Context, name object.Name, link object.Version) error {
	deletion := object.Record{Name: name, Deleted: true, Tags: object.DroppedTags}
	_, err := w.Commit(ctx, deletion, object.Condition{OneOf: []object.Version{link}}, Ticket{})
	return err
}

// release commits an OpDeploy or an OpRelease.
func (w *Writer) release(ctx context.Context, c catalog.Command) (object.Version, error) {
	// It is NotNow because an earlier try of the same request may yet commit.
	if err := w.view.checkRoom(object.NotNow); err != nil && !w.catalog.Deployed(c.Key, string(c.Value)) {
		return 0, err
	}
	c.Record.PublishedUnixMs = w.calendar.Now().UnixMilli()
	result, err := w.write(ctx, c)
	return result.Previous, err
}

// inOrderOfKeys gives some staged versions as a manifest would.
func (view *View) inOrderOfKeys(versions []object.Version) ([]object.ReleaseFile, error) {
	files := make([]object.ReleaseFile, len(versions))
	for i, v := range versions {
		r, kept := view.Lookup(v)
		if !kept {
			return nil, object.ErrFileErased
		}
		files[i] = object.ReleaseFile{Key: r.Name.Key(), Stored: v}
	}
	slices.SortFunc(files, func(a, b object.ReleaseFile) int { return cmp.Compare(a.Key, b.Key) })
	return files, nil
}

// Repeat returns the release that a request has made already, or zero if this box knows of none.
func (w *Writer) Repeat(ctx context.Context, bucket, request string) (object.Version, error) {
	if !w.catalog.Deployed(bucket, request) {
		return 0, nil
	}
	// The first try may have ended before its entry was on three boxes in two sites, and another write sees to that.
	// Its one file is no version, so it can't make a release.
	return w.release(ctx, catalog.Command{Op: catalog.OpDeploy, Key: bucket, Files: catalog.Files{0}, Value: []byte(request)})
}

// Earlier describes the last of a bucket's releases that differs from its present one.
func (view *View) Earlier(bucket string) (object.Release, error) { return view.catalog.Earlier(bucket) }

// RulesSince is the release in which a bucket's _headers or _redirects last changed, or zero.
func (view *View) RulesSince(bucket string) object.Version { return view.catalog.RulesSince(bucket) }

// IsInRelease reports whether a staged version is a name's file in its bucket's present release.
func (view *View) IsInRelease(name object.Name, stored object.Version) bool {
	return view.catalog.IsInRelease(name, stored)
}

// LeftOut gives the first keys that a rollback did not bring back, for as long as it is its bucket's present release.
func (view *View) LeftOut(bucket string, rollback object.Version) []string {
	return view.catalog.LeftOut(bucket, rollback)
}

// WasRemovedSince reports whether any of an earlier release's files has had its name deleted since that was described.
func (view *View) WasRemovedSince(bucket string, release object.Release) bool {
	return view.catalog.WasRemovedSince(bucket, release)
}

// HeadersOf gives the text of the _headers that one of a bucket's releases had, if that is still known.
func (view *View) HeadersOf(bucket string, release object.Version) (text string, known bool) {
	return view.catalog.HeadersOf(bucket, release)
}

// explainDeploy puts the refusal of a release into words.
func explainDeploy(bucket string, reason object.Reason) error {
	switch reason {
	case object.Conflict:
		return object.Refuse(reason, "the release has a file under a writable prefix of bucket %s, so nothing changed; deploy the folder without it", bucket)
	case object.NotNow:
		return object.Refuse(reason, "bucket %s was given another release meanwhile, so this one was not made; try again", bucket)
	case object.NoRoom:
		return object.Refuse(reason, "the releases of bucket %s have given its names as many versions as its quota allows, so nothing changed; "+
			"erase old ones, as with: tidewater retain %[1]s --versions 2, or raise it with: tidewater bucket %[1]s --quota SIZE", bucket)
	}
	return object.ErrFileErased
}
