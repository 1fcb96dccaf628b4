package ledger

import (
	"context"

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

// Deploy makes some staged versions a bucket's next release, in one entry, and returns the release's number.
// If request is not empty, and is that of one of the bucket's recent releases, nothing changes.
// Unless replaces is zero, it must be the present release.
func (w *Writer) Deploy(ctx context.Context, bucket string, files []object.Version, rules object.SiteRules, request string, replaces object.Version) (object.Version, error) {
	// It is NotNow because an earlier try of the same request may yet commit.
	if err := w.view.checkRoom(object.NotNow); err != nil && !w.catalog.Deployed(bucket, request) {
		return 0, err
	}
	result, err := w.write(ctx, catalog.Command{
		Op:      catalog.OpDeploy,
		Key:     bucket,
		Files:   catalog.FilesOf(files),
		Rules:   rules,
		Value:   []byte(request),
		Record:  object.Record{PublishedUnixMs: w.calendar.Now().UnixMilli()},
		Premise: catalog.Premise{Release: replaces},
	})
	return result.Previous, err
}

// Repeat returns the release that a request has made already, or zero if this box knows of none.
func (w *Writer) Repeat(ctx context.Context, bucket, request string) (object.Version, error) {
	if !w.catalog.Deployed(bucket, request) {
		return 0, nil
	}
	// The first try may have ended before its entry was on three boxes in two sites, and another write sees to that.
	// Its one file is no version, so it can't make a release.
	return w.Deploy(ctx, bucket, []object.Version{0}, object.SiteRules{}, request, 0)
}

// Earlier describes the last of a bucket's releases that differs from its present one.
func (view *View) Earlier(bucket string) (object.Release, error) { return view.catalog.Earlier(bucket) }

// RulesSince is the release in which a bucket's _headers or _redirects last changed, or zero.
func (view *View) RulesSince(bucket string) object.Version { return view.catalog.RulesSince(bucket) }

// FilesOf gives the staged versions of a bucket's present release, in order.
func (view *View) FilesOf(bucket string) []object.Version { return view.catalog.FilesOf(bucket) }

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
	return catalog.ErrFileErased
}
