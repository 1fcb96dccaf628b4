package replica

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"
)

func TestProgressThatAnEarlierBuildRecordedStillCounts(t *testing.T) {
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
	if got := f.read(); got.Written != 9 {
		t.Errorf("it reads as %+v", got)
	}
}

// That build kept a trail and a date before the loan.
func TestALoanThatAnEarlierBuildNotedInTheProgressStillCounts(t *testing.T) {
	want := latestLoan{Serial: 3, Furthest: 12}
	data := appendChecked(nil, progressRecord{Origin: 7, Written: 9, Synced: 9})
	data = appendChecked(data, [3]uint64{9, 5, 0})
	data = appendChecked(appendChecked(data, int64(1e18)), want)
	p := Progress{Path: filepath.Join(t.TempDir(), "progress")}
	if err := os.WriteFile(p.Path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, writer := range []string{"that build", "this one"} {
		f, err := openProgress(p, 7)
		if err != nil {
			t.Fatal(err)
		}
		if f.loan != want {
			t.Errorf("as %s wrote it, the loan is %+v", writer, f.loan)
		}
		f.advance(7, 10, 10)
		f.close()
	}
}
