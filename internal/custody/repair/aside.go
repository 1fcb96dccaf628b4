package repair

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
)

// asideInterval is how often a box that has set files aside looks for their records, in case it has gone over
// to their history since. Each look reads through the catalogue.
const asideInterval = 30 * time.Second

// setAside takes a file out of the floor, and keeps it for the operator.
func (rp *Repairer) setAside(was object.Record) error {
	if err := rp.cfg.Floor.SetAside(was); err != nil {
		return err
	}
	rp.forget(was)
	rp.cfg.Log.Warn("set a floor copy aside, since it is of a history that this ledger does not continue (see docs/guides/recovery.md)",
		"upload", hex.EncodeToString(was.Upload[:]), "name", was.Name, "version", was.Version)
	return nil
}

// doubt takes a file out of the floor, and keeps it while there is room, until the ledger has no more doubt.
func (rp *Repairer) doubt(was object.Record) error {
	if err := rp.cfg.Floor.Doubt(was); err != nil {
		return err
	}
	rp.forget(was)
	rp.cfg.Log.Warn("kept a file in doubt, in case a restore or a recovery gave up what needed it (see docs/guides/recovery.md)",
		"upload", hex.EncodeToString(was.Upload[:]), "name", was.Name, "version", was.Version)
	return nil
}

// reviewDoubt deletes a file once its doubt has ended. It sets it aside if a record, or a sign of another history, has come since.
func (rp *Repairer) reviewDoubt(label store.Label, recorded bool) error {
	if !recorded && rp.cfg.Ledger.Doubts(label.Upload, ticketOf(label)) {
		return nil
	}
	switch rp.outcome(label) {
	case ledger.Never:
		return rp.cfg.Floor.RemoveInDoubt(label)
	case ledger.Committed, ledger.Foreign:
		return rp.cfg.Floor.KeepInDoubt(label)
	}
	return nil
}

// reinstate puts a file back in the floor. A recovery may have given its upload another number, and it would not be found by the old one.
func (rp *Repairer) reinstate(label store.Label, rec object.Record) error {
	as := label
	if label.Version != 0 && label.Version != rec.Version {
		as = store.Label{Upload: rec.Upload, Version: rec.Version, Tenure: rp.cfg.Ledger.PlaceOf(rec.Version).Tenure}
		// A label of a history that lacks the record would have the file deleted.
		if now, _ := rp.cfg.Ledger.Lookup(rec.Version); now.Upload != rec.Upload {
			return errors.New("the catalogue has changed meanwhile")
		}
	}
	return rp.cfg.Floor.Reinstate(label, as, rec)
}

// reviewAside takes back the files that have a record after all, and deletes those that their own history shows to be dead.
func (rp *Repairer) reviewAside(ctx context.Context) {
	inDoubt := rp.cfg.Floor.InDoubt()
	labels := slices.Concat(inDoubt, rp.cfg.Floor.Aside())
	if len(labels) == 0 {
		return
	}
	var uploads []object.UploadID
	for _, label := range labels {
		uploads = append(uploads, label.Upload)
	}
	records := map[object.UploadID]object.Record{}
	for _, rec := range rp.cfg.Ledger.FindUploads(uploads, 0) {
		records[rec.Upload] = rec
	}
	for _, label := range inDoubt {
		_, recorded := records[label.Upload]
		if err := rp.reviewDoubt(label, recorded); err != nil {
			rp.cfg.Log.Debug("a file stays in doubt", "file", label.String(), "err", err)
		}
	}
	for _, label := range rp.cfg.Floor.Aside() {
		var err error
		rec, found := records[label.Upload]
		switch {
		case ctx.Err() != nil:
			return
		case found:
			err = rp.reinstate(label, rec)
		case rp.outcome(label) == ledger.Never:
			err = rp.cfg.Floor.RemoveAside(label)
		}
		if err != nil {
			rp.cfg.Log.Debug("a file stays set aside", "file", label.String(), "err", err)
		}
	}
}
