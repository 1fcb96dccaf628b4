package custodytest

import (
	"context"
	"slices"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
)

// ForgetWriteOffs has the log list none, as before format 6, or once they have made way for later ones.
func (l *Log) ForgetWriteOffs() { l.forgetsWriteOffs.Store(true) }

func (v *view) EndingOf(upload object.UploadID, _ object.Version) ledger.Ending {
	position := v.Position()
	_, isReported := v.log.writtenOff.Load(upload)
	v.log.mu.Lock()
	defer v.log.mu.Unlock()
	isByPublisher := func(c ledger.Change) bool { return c.Erased && !c.ByRule && c.Record.Upload == upload }
	switch {
	case v.log.forgetsWriteOffs.Load():
		return ledger.EndedUnknown
	case isReported || slices.ContainsFunc(v.log.changes[:min(len(v.log.changes), int(position))], isByPublisher):
		return ledger.WrittenOff
	}
	return ledger.EndedByNoPublisher
}

func (v *view) WriteOff(_ context.Context, uploads []object.UploadID) error {
	for _, upload := range uploads {
		v.log.writtenOff.Store(upload, true)
	}
	return nil
}
