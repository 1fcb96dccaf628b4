package repair

import (
	"context"

	custody "harborline.example/tidewater/internal/custody/rules"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// TrustedHolders is what a Repairer tells package keep, and asks of it. A sound file leaves the floor only by Retire or Discard,
// since on a trusted box it may have to stay on the disk.
type TrustedHolders interface {
	// Retire takes a live version's copy out of the floor, once its holders have vouched for theirs.
	Retire(object.Record) error
	// Discard takes the file of an upload that was erased or refused out of the floor. wasSeen is false if the box may have
	// missed the entry that says why. The record may then have only its Upload.
	Discard(was object.Record, wasSeen bool) error
	// Candidates lists the boxes that may have kept copies.
	Candidates() []roster.Box
	// KeptState says whether this box has one, UnverifiedChunk reads it even if it is damaged, and Promote makes it the floor copy.
	KeptState(object.Record) custody.CopyState
	UnverifiedChunk(rec object.Record, index int) ([]byte, error)
	Promote(rec object.Record, as store.Label, intent []byte) error
	// MakeWay tries to free the room for a copy from that of kept ones, and reports whether it has freed any.
	// Trash goes only once rehearse has fetched and checked all of the copy that needs its room.
	MakeWay(ctx context.Context, rec object.Record, rehearse func() error) bool
	// Orphans counts the files outside the floor that no record accounts for, and says whether that is all of them.
	// Unless it recounts, it gives the last count.
	Orphans(recounts bool) (files int, isKnown bool)
	// LastTrash counts the files that a rule erased, and that would be lost with a box.
	LastTrash(context.Context, roster.Box) (int, error)
	// ReportLost is given versions of which no floor copy can be found. It does not block.
	ReportLost([]object.Record)
	// Distrusts reports whether a box has claimed a copy that it could not show, and Shuns whether it has lately.
	Distrusts(roster.Box) bool
	Shuns(roster.Box) bool
}

// Rebuild makes a floor copy here, from the kept one. The other holders then fetch theirs from it.
func (rp *Repairer) Rebuild(ctx context.Context, rec object.Record) error {
	return rp.makeCopy(ctx, rec, source{pull: rp.cfg.Pull}, atOnce)
}
