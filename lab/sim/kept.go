package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// resolvedIn is how long a box that has taken stock may take to ask its own ledger about its files.
const resolvedIn = time.Second

// Everything in this file is called with sim.mu held.

func keptPath(v *version) string { return fmt.Sprintf("kept/%x", v.Upload) }

// isKeptBy reports whether a box has a version's exact bytes as a kept copy, and would after a cut of power.
func (v *version) isKeptBy(b *box) bool {
	content, ok := b.disk.Durable(keptPath(v))
	return ok && bytes.Equal(content, v.content)
}

func (s *sim) hasOrdinaryBoxes() bool { return len(s.trusted()) < len(s.boxes) }

// mayKeep reports whether a file outside the floor is one that a trusted holder should have: a good copy of a live version, or a held one.
func (s *sim) mayKeep(b *box, path string) bool {
	isOfLive := slices.ContainsFunc(s.live(), func(v *version) bool { return strings.HasPrefix(path, keptPath(v)) && v.isKeptBy(b) })
	return b.Trusted && (s.hasOrdinaryBoxes() && isOfLive || strings.HasPrefix(path, "released/") && s.mayHold(b, path))
}

// mayHold reports whether a trash file is of a failed upload whose end its own box missed, and none has reported.
// Every erasure here is a publisher's, which the ledger writes off.
func (s *sim) mayHold(b *box, path string) bool {
	isOf := func(upload object.UploadID) bool { return strings.Contains(path, fmt.Sprintf("%x", upload)) }
	if slices.ContainsFunc(s.history.order, func(v *version) bool { return isOf(v.Upload) }) {
		return false
	}
	isUnreported := func(upload object.UploadID) bool {
		return isOf(upload) && b.run.ledger.EndingOf(upload, 0) != ledger.WrittenOff
	}
	return slices.ContainsFunc(b.mayHaveEndedUnseen, isUnreported) // the known bug uncommitted-upload-is-held
}

// noteNewCatalogue follows a start or a snapshot, either of which may hide the entry that ended a sealed upload.
func (r *run) noteNewCatalogue() {
	r.unstockedAt = time.Now()
	for label := range r.floor.All() {
		r.mayHaveEndedUnseen = append(r.mayHaveEndedUnseen, label.Upload)
	}
}

// noteOpenUploads takes away the excuse for holding an upload, if the box has had time to see that it is still open.
func (r *run) noteOpenUploads() {
	if !r.repairer.HasTakenStock() {
		r.unstockedAt = time.Now()
	}
	if r.paused || time.Since(later(r.unstockedAt, r.wellSince)) < resolvedIn {
		return
	}
	r.mayHaveEndedUnseen = slices.DeleteFunc(r.mayHaveEndedUnseen, func(upload object.UploadID) bool {
		label, isInFloor := r.floor.Label(upload)
		if !isInFloor {
			return false
		}
		_, outcome := r.ledger.Outcome(upload, ledger.Ticket{Since: label.Since, Until: label.Until, HistoryID: label.HistoryID})
		return outcome == ledger.Pending || outcome == ledger.Committed
	})
}

// keptComplaint looks for a version that roomy trusted holders have left with too few copies, or that has a kept copy too many.
func (s *sim) keptComplaint() string {
	roomy := map[roster.Site]bool{}
	for _, b := range s.boxes {
		if b.Trusted && b.DiskBytes == roomyBytes {
			roomy[b.Site] = true
		}
	}
	for _, v := range s.live() {
		sites := map[roster.Site]bool{}
		var trustedHolders []*box
		for _, b := range s.boxes {
			if v.isKeptBy(b) {
				trustedHolders = append(trustedHolders, b)
			}
			if b.Trusted && (v.isKeptBy(b) || v.intactOn(b.disk)) {
				sites[b.Site] = true
			}
		}
		isShort := len(v.content) > 0 && len(sites) < min(2, len(roomy))
		if isShort || len(trustedHolders) > 0 && len(sites) > 2 {
			return fmt.Sprintf("version %d is on trusted boxes in %d sites, and kept by %v", v.Version, len(sites), namesOf(trustedHolders))
		}
	}
	return ""
}

// notePadding is what a box's notes of trash files are charged beyond their bytes, since each takes a block.
func notePadding(b *box) (bytes int64) {
	for path, note := range b.disk.Files("released/") {
		if strings.HasSuffix(path, ".txt") {
			bytes += store.BlockBytes - int64(len(note))
		}
	}
	return bytes
}
