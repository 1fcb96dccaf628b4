package keep_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// heldOfAnUploadThatNeverCommitted counts the files that a trusted holder is left with, if it is off for a while just after the seal.
func heldOfAnUploadThatNeverCommitted(t *testing.T, off time.Duration) (files int) {
	scenarioOf(t, members(roomy, roomy, roomy)[:len(trustedHolders)], func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		time.Sleep(soon)
		n.Log.Refuse(func() (bool, error) { return false, errors.New("the leader was cut off") })
		_, err := n.Try(trustedHolders[0], n.Upload(2000))
		if err == nil || n.Box(trustedHolders[1]).Floor.Count() != 1 {
			t.Fatalf("the upload gave %v, and left %v", err, n.Box(trustedHolders[1]).Disk.Paths())
		}
		n.Crash(trustedHolders[1])
		time.Sleep(off)
		n.Restart(trustedHolders[1])
		time.Sleep(later)
		for _, trustedHolder := range trustedHolders {
			b := n.Box(trustedHolder)
			if b.Floor.Count() != 0 || trustedHolder != trustedHolders[1] && len(b.Disk.Files("released/")) != 0 {
				t.Errorf("%s still has %v", trustedHolder, b.Disk.Paths())
			}
		}
		files = len(n.Box(trustedHolders[1]).Disk.Files("released/"))
	})
	return files
}

func TestABoxThatRestartsBeforeAFailedUploadHasEndedHoldsNothingOfIt(t *testing.T) {
	files := heldOfAnUploadThatNeverCommitted(t, time.Second)
	if files != 0 {
		t.Errorf("it holds %d files", files)
	}
}

func TestABoxThatIsOffWhileAFailedUploadEndsHoldsNothingOfIt(t *testing.T) {
	offs := []time.Duration{later}
	for off := 20 * time.Second; off < 90*time.Second; off += 7 * time.Second { // one is between the ticket's end and its report
		offs = append(offs, off)
	}
	for _, off := range offs {
		t.Run(off.String(), func(t *testing.T) {
			files := heldOfAnUploadThatNeverCommitted(t, off)
			if files != 0 {
				t.Errorf("it holds %d files", files)
			}
		})
	}
}

func TestAFailedUploadWhoseEndNoTrustedHolderSawIsNotHeld(t *testing.T) {
	var symptom error
	scenarioOf(t, members(roomy, roomy, roomy)[:len(trustedHolders)], func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		time.Sleep(soon)
		n.Log.Refuse(func() (bool, error) { return false, errors.New("the leader was cut off") })
		if _, err := n.Try(trustedHolders[0], n.Upload(2000)); err == nil {
			t.Fatal("the upload was acknowledged")
		}
		for _, box := range trustedHolders {
			n.Crash(box)
		}
		time.Sleep(later)
		for _, box := range trustedHolders {
			n.Restart(box)
		}
		time.Sleep(later)
		if held := trash(n); len(held) > 0 {
			symptom = fmt.Errorf("%d names are in the trash", len(held))
		}
	})
	knownbug.Expect(t, "uncommitted-upload-is-held", symptom)
}
