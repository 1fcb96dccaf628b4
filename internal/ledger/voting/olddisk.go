package voting

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/ledger/frames"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/durable"
)

// A disk is found to be old because the replica is short of the recorded progress, or the seat's file has rotted. Catching up, or opening
// the file, wipes that sign out. But the seat may have lost entries that it never heard were committed. So a file keeps the finding through restarts.

func oldDiskPath(dir string) string { return filepath.Join(dir, "old-disk") }

// openDisk finds out whether the disk is old, and then opens the seat. It must be called before the replica takes any entry.
func (v *Voter) openDisk() error {
	var rotted bool
	err := durable.Insist(v.Dir, func() (err error) {
		rotted, err = frames.HasRotted(seatPath(v.Dir))
		return err
	})
	isUnreadable := errors.Is(err, durable.ErrCorrupt)
	if err != nil && !isUnreadable && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	v.diskIsOld = v.Net.Self().Trusted && v.noteOldDisk(rotted || isUnreadable)
	if isUnreadable {
		return durable.SetAside(seatPath(v.Dir))
	}
	v.disk, err = openSeat(v.Dir)
	return err
}

// noteOldDisk reports whether the disk is known to be old.
func (v *Voter) noteOldDisk(rotted bool) bool {
	if rotted {
		v.Log.Warn("the file of this box's seat is damaged, so its disk counts as an old one")
	} else if v.Replica.Position() >= v.Replica.Reached() {
		_, err := os.Stat(oldDiskPath(v.Dir))
		return !errors.Is(err, fs.ErrNotExist)
	}
	if err := durable.WriteFile(oldDiskPath(v.Dir), nil); err != nil {
		v.Log.Warn("can't record that this disk is old, so a restart may hide it", "err", err)
	}
	return true
}

// forgetOldDisk is for a seat that has all that it could have lost.
func (v *Voter) forgetOldDisk() {
	v.mu.Lock()
	v.diskIsOld = false
	v.mu.Unlock()
	_ = os.Remove(oldDiskPath(v.Dir)) // if it stays, the next start is only more careful
}

// Vouch takes an operator's word that the disk is the one that this box had when it stopped. It then waits for no silent box.
func (v *Voter) Vouch() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	self := v.Net.Self().Box
	switch {
	case v.node.Load() != nil || v.waitingFor == "":
		return object.Refuse(object.ConditionFailed, "%s is not holding back a vote", self)
	case v.disk == nil || v.diskIsOld:
		return object.Refuse(object.ConditionFailed, "%s has found its disk to be old, empty or damaged; bring another voter back, or see docs/guides/recovery.md", self)
	}
	v.Log.Warn("an operator has vouched for this box's disk")
	v.vouchedAmid.Store(new(v.revokedTokens()))
	v.vouched.Store(true)
	return nil
}

// isVouchedFor reports whether an operator's word stands. A box with no leader judges that operator's token by old news. So the word
// waits until enough voters for an election have answered, and the box has all that they have. It lapses if the box hears of any token's revocation.
func (v *Voter) isVouchedFor(answers map[roster.Box]voterStatus) bool {
	revoked := v.vouchedAmid.Load()
	if revoked == nil { // a recovery needs no token
		return v.vouched.Load()
	}
	summary := v.Replica.Catalog.Summary()
	voters := summary.VoterSet.Voters()
	inReach := 0
	for box, a := range answers {
		if a.Position > summary.Mark.Position {
			return false
		}
		if slices.Contains(voters, box) {
			inReach++
		}
	}
	return v.vouched.Load() && inReach > len(voters)/2 && v.revokedTokens() == *revoked
}

func (v *Voter) revokedTokens() (count int) {
	for _, setting := range v.Replica.Catalog.Settings(object.TokenPrefix) {
		if access.IsRevocation(setting) {
			count++
		}
	}
	return count
}
