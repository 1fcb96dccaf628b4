package ledger

import (
	"context"
	"iter"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

// An Ending is what the ledger knows of why an upload has no record.
type Ending = catalog.Ending

// These are as in package catalog.
const (
	EndedUnknown       = catalog.EndedUnknown
	WrittenOff         = catalog.WrittenOff
	EndedByNoPublisher = catalog.EndedByNoPublisher
	EndedByRule        = catalog.EndedByRule
	MaxWriteOffs       = catalog.MaxWriteOffs
)

// EndingOf is for an upload whose outcome is Never. Its version, if it had one, was above a position.
func (view *View) EndingOf(upload object.UploadID, above object.Version) Ending {
	return view.catalog.EndingOf(upload, above)
}

// LastErasureByRule is the position at which a rule last erased anything. Only those from Format6 count.
func (view *View) LastErasureByRule() object.Version {
	return view.catalog.Summary().WriteOffs.LastByRule
}

// ReadableFiles yields the files that a name leads to.
func (view *View) ReadableFiles() iter.Seq[object.FloorFile] { return view.catalog.ReadableFiles() }

// IsReadable reports whether a version is among those.
func (view *View) IsReadable(v object.Version) bool { return view.catalog.IsReadable(v) }

// WriteOff records that some uploads ended with no commit. Before Format6 it does nothing.
func (w *Writer) WriteOff(ctx context.Context, uploads []object.UploadID) error {
	if w.view.Format() < catalog.Format6 {
		return nil
	}
	return w.submit(ctx, catalog.Command{Op: catalog.OpWriteOff, Uploads: uploads})
}
