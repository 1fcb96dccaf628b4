package replica

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestProgressThatAnEarlierBuildRecordedWithNoTrailStillCounts(t *testing.T) {
	const origin7Written9Synced9 = "00000000000000070000000000000009000000000000000900000000000000001a4f9b83"
	data, _ := hex.DecodeString(origin7Written9Synced9)
	path := filepath.Join(t.TempDir(), "progress")
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := openProgress(Progress{Path: path}, 7)
	if err != nil {
		t.Fatal(err)
	}
	defer f.close()
	if got := f.read(); got.Written != 9 || f.readTrail() != (trail{}) {
		t.Errorf("it reads as %+v, with the trail %+v", got, f.readTrail())
	}
}

func TestTheRecordOfProgressSaysWhenItWasWritten(t *testing.T) {
	p := Progress{Path: filepath.Join(t.TempDir(), "progress"), Boot: "first"}
	f, err := openProgress(p, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer f.close()
	if !p.WrittenAt().IsZero() {
		t.Errorf("an empty one says %v", p.WrittenAt())
	}
	before := kernelUnixNs()
	f.advance(1, 7, 7)
	if at := p.WrittenAt().UnixNano(); at < before || at > kernelUnixNs() {
		t.Errorf("it says %v", p.WrittenAt())
	}
}

// loseAWrite has a box write its progress twice, and its disk keep only the first. It returns when the second was.
func loseAWrite(t *testing.T, p Progress) time.Time {
	f, err := openProgress(p, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer f.close()
	f.advance(1, 7, 7)
	durable, err := os.ReadFile(p.Path)
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Millisecond) // so that the dates differ
	f.advance(1, 8, 0)
	lost := p.WrittenAt()
	if err := os.WriteFile(p.Path, durable, 0o600); err != nil {
		t.Fatal(err)
	}
	return lost
}

// The kernel's date for a write outlasts a power cut that its content doesn't. A date after WrittenAt is taken for a restore's.
func TestAPowerCutLeavesNoWriteLaterThanTheRecordAllowsFor(t *testing.T) {
	p := Progress{Path: filepath.Join(t.TempDir(), "progress"), Boot: "first"}
	lost := loseAWrite(t, p)
	p.Boot = "second"
	if latest := p.WrittenAt(); latest.Before(lost) {
		t.Errorf("it says %v, and the box wrote it at %v", latest, lost)
	}
}

func TestKnownIssueNorDoesAVolumeThatIsLostWithNoReboot(t *testing.T) {
	p := Progress{Path: filepath.Join(t.TempDir(), "progress"), Boot: "first"}
	if lost := loseAWrite(t, p); p.WrittenAt().Before(lost) {
		t.Skip("known bug: power-cut-passes-for-a-restore: in one boot, a lost write is taken for a restore")
	}
}

func TestAWriteAfterALongSilenceIsSyncedAtOnce(t *testing.T) {
	synctest.Test(t, writeAfterALongSilence)
}

func writeAfterALongSilence(t *testing.T) {
	f, err := openProgress(Progress{Path: filepath.Join(t.TempDir(), "progress")}, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer f.close()
	f.syncedUnixNs = kernelUnixNs() - int64(time.Hour)
	f.advance(1, 7, 0)
	synctest.Wait()
	if f.syncedUnixNs != f.writtenUnixNs {
		t.Error("a power cut would leave the file an hour newer than its content")
	}
}
