package ledger

import (
	"context"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

// HasStagings reports whether the ledger's format has them. It lacks them until every box has been upgraded.
func (view *View) HasStagings() bool { return view.catalog.Summary().Format >= catalog.Format6 }

// OpenStaging opens a staging, or renews the lease of the open one that has its ID.
func (w *Writer) OpenStaging(ctx context.Context, st object.Staging) error {
	w.freshness.Fresh(ctx) // a box that has just started may not know the format yet
	if !w.view.HasStagings() {
		return object.Refuse(object.NotNow, "an upload of this size needs data format 6, which begins once every box has been upgraded")
	}
	st.BeganUnixMs = w.calendar.Now().UnixMilli()
	return w.submit(ctx, catalog.Command{Op: catalog.OpOpenStaging, Key: st.Name.Bucket(), Staging: &st})
}

// RenewStaging renews a staging's lease. It refuses with NotFound if that has ended.
func (w *Writer) RenewStaging(ctx context.Context, st object.Staging) error {
	if w.view.Format() < catalog.Format7 { // which would open it again
		if err := w.freshness.CatchUp(ctx); err != nil {
			return err
		}
		if _, isOpen := w.view.Staging(st.Name.Bucket(), st.ID); !isOpen {
			return object.ErrNoStaging
		}
	}
	return w.submit(ctx, catalog.Command{Op: catalog.OpOpenStaging, Key: st.Name.Bucket(), Staging: &st, Condition: object.Condition{Present: true}})
}

// AbortStaging ends a staging, and erases the members that nothing else refers to. It refuses with NotFound if that is not open.
func (w *Writer) AbortStaging(ctx context.Context, bucket string, id object.StagingID) error {
	if err := id.Check(); err != nil {
		return err
	}
	w.freshness.Fresh(ctx)
	if !w.view.HasStagings() {
		return object.ErrNoStaging
	}
	return w.submit(ctx, catalog.Command{Op: catalog.OpAbortStaging, Key: bucket, Record: object.Record{Slot: object.Slot{Staging: id}}})
}

// Staging returns an open staging.
func (view *View) Staging(bucket string, id object.StagingID) (object.Staging, bool) {
	return view.catalog.Staging(bucket, id)
}

// Stagings lists a bucket's open stagings, or every bucket's given "".
func (view *View) Stagings(bucket string) []object.Staging { return view.catalog.Stagings(bucket) }

// StagingMembers lists up to limit members of an open staging whose labels come after one.
func (view *View) StagingMembers(bucket string, id object.StagingID, after string, limit int) []object.StagedMember {
	return view.catalog.StagingMembers(bucket, id, after, limit)
}

// WasCompleted reports whether a multipart upload that began after a position has been published, if that is still known.
func (view *View) WasCompleted(name object.Name, uploadID string, since object.Version) (was, isKnown bool) {
	return view.catalog.WasCompleted(name, uploadID, since)
}

// explainOpening puts the refusal of an OpOpenStaging into words.
func explainOpening(bucket string, reason object.Reason) error {
	switch reason {
	case object.NotFound:
		return object.ErrNoStaging
	case object.NoRoom:
		return object.Refuse(reason, "bucket %s has too many unfinished uploads; complete some, or give them up", bucket)
	case object.NotNow:
		return object.Refuse(reason, "an earlier upload with that id is still being cleared away; try again")
	}
	return object.Refuse(reason, "bucket %s has another upload with that id", bucket)
}
