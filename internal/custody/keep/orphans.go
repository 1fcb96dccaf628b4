package keep

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"harborline.example/tidewater/internal/custody/trash"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// Whether a box has the last copy of a version is found from the catalogue. A file that the catalogue doesn't
// account for may be the last of one that it has lost. So all such files count against the box's leaving.

// adoptionPatience is how long a drain waits for the next of them to be adopted. It outlasts orphanWait, and the sweep that follows.
const adoptionPatience = 2 * orphanWait

// An orphanCount is of the files outside floor/, as of one catalogue.
type orphanCount struct {
	files     int
	catalogue int64
}

// Orphans implements repair.TrustedHolders.
func (k *TrustedHolder) Orphans(recounts bool) (files int, isKnown bool) {
	if k.shelf == nil && (recounts || k.orphans.Load() == nil) {
		k.countStrays()
	}
	if k.shelf != nil && k.shelf.Count() == 0 {
		return 0, true
	}
	counted := k.orphans.Load()
	if counted == nil {
		return 0, false
	}
	return counted.files, counted.catalogue == k.catalogues.Load()
}

// countStrays counts the kept copies and trash files on an ordinary box, whose disk was once a trusted one's. It can do nothing with them.
func (k *TrustedHolder) countStrays() {
	files, err := trash.CountFiles(k.cfg.Disk)
	keptErr := k.cfg.Disk.Walk(keptDir, func(name string) bool {
		if _, _, isKept := parseKeptName(name); isKept {
			files++
		}
		return true
	})
	if err != nil || keptErr != nil && !errors.Is(keptErr, fs.ErrNotExist) {
		k.orphans.Store(nil)
		return
	}
	if was := k.orphans.Swap(&orphanCount{files: files}); was == nil && files > 0 {
		k.cfg.Log.Warn("this disk has a trusted box's files, which an ordinary box can't bring back", "files", files, "advice", straysAdvice)
	}
}

const straysAdvice = "join a trusted box with that disk, by `tidewater invite --trusted`, or remove its kept/ and released/ folders to do without them"

// CheckNoStrays refuses to let an ordinary box leave with a trusted one's files.
func (k *TrustedHolder) CheckNoStrays() error {
	if k.shelf != nil {
		return nil
	}
	files, isKnown := k.Orphans(true)
	if !isKnown {
		return object.Refuse(object.NotNow, "%s can't be drained, because it can't list the folders of its disk", k.self.Box)
	}
	if files > 0 {
		return object.Refuse(object.ConditionFailed, "%s can't be drained, because its disk has %d files of a trusted box's, which may be last copies; %s", k.self.Box, files, straysAdvice)
	}
	return nil
}

// AwaitOrphansMoved returns nil once every kept copy has a record, or has moved to the floor, from where it is adopted.
func (k *TrustedHolder) AwaitOrphansMoved(ctx context.Context) error {
	if k.shelf == nil {
		return k.CheckNoStrays()
	}
	left, isKnown := k.Orphans(false)
	for progressed := time.Now(); left > 0 || !isKnown; {
		if time.Since(progressed) > adoptionPatience || !sleep.For(ctx, tick) {
			const advice = "see that the other trusted boxes are running, and that `tidewater status` finds its disk well; then drain it again"
			return object.Refuse(object.NotNow, "%s has not left, because it has kept copies that the ledger may have no record of; %s", k.self.Box, advice)
		}
		before := left
		left, isKnown = k.Orphans(false)
		if left < before {
			progressed = time.Now()
		}
	}
	return nil
}
