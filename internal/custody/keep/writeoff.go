package keep

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A trusted holder that did not see why a file lost its record goes by the ledger's write-offs. An
// upload whose ticket simply ran out has no entry, so those that saw that happen report it.

const (
	// writeOffInterval gathers the failures of one fault into few entries.
	writeOffInterval = 5 * time.Second
	// maxUnreported bounds the failed uploads that wait for a leader. Any more may be held as trash.
	maxUnreported = 16 * ledger.MaxWriteOffs
)

// judgeUnseen says what becomes of a file whose end this box did not see. Its version, if it had
// one, was above a position.
func (k *TrustedHolder) judgeUnseen(was object.Record, above object.Version) *erasure {
	ending := k.cfg.Ledger.EndingOf(was.Upload, above)
	// If no rule has erased anything since, it is a failed upload, which is not worth a second site's room.
	if ending == ledger.EndedByNoPublisher && k.cfg.Ledger.LastErasureByRule() <= above {
		ending = ledger.EndedUnknown
	}
	return k.judge(was, was, ending)
}

// positionBelow is one that an upload's version is above, given that version or its ticket's start.
func positionBelow(version, since object.Version) object.Version {
	if version == 0 {
		return since
	}
	return version - 1
}

func (k *TrustedHolder) isWrittenOff(upload object.UploadID) bool {
	return k.cfg.Ledger.EndingOf(upload, 0) == ledger.WrittenOff
}

// noteFailure follows an upload that this box has seen open, and then ended with no record.
func (k *TrustedHolder) noteFailure(upload object.UploadID) {
	k.erasures.mu.Lock()
	defer k.erasures.mu.Unlock()
	if len(k.erasures.failed) < maxUnreported {
		k.erasures.failed = append(k.erasures.failed, upload)
	}
}

// reportFailures leaves out what the ledger knows of, and what proves to have been committed and erased.
func (k *TrustedHolder) reportFailures(ctx context.Context) {
	isKnown := func(upload object.UploadID) bool { return k.erasures.recent.Contains(upload) || k.isWrittenOff(upload) }
	var due []object.UploadID
	for sleep.For(ctx, writeOffInterval) {
		for page := range slices.Chunk(slices.DeleteFunc(due, isKnown), ledger.MaxWriteOffs) {
			if !k.cfg.Ledger.HasLeader() || k.cfg.Ledger.WriteOff(ctx, page) != nil {
				for _, upload := range page {
					k.noteFailure(upload)
				}
			}
		}
		k.erasures.mu.Lock()
		due = k.erasures.failed
		k.erasures.failed = nil
		k.erasures.mu.Unlock()
	}
}
