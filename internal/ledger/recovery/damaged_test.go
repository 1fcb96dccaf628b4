package recovery

import (
	"bytes"
	"errors"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// A sickFile's second sector can't be read until some time.
type sickFile struct {
	data  []byte
	until time.Time
}

func (f sickFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset == sectorBytes && time.Now().Before(f.until) {
		return 0, syscall.EIO
	}
	return copy(p, f.data[offset:]), nil
}

type memoryFile []byte

func (f memoryFile) WriteAt(p []byte, offset int64) (int, error) { return copy(f[offset:], p), nil }

func TestACopyLacksASectorOnlyIfItsErrorLastsOnADiskThatWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		whole := bytes.Repeat([]byte{7}, 2*sectorBytes+100)
		holed := bytes.Clone(whole)
		clear(holed[sectorBytes : 2*sectorBytes])
		for lasts, want := range map[time.Duration][]byte{3 * time.Second: whole, time.Hour: holed} {
			out := make(memoryFile, len(whole))
			err := copySectors(out, sickFile{data: whole, until: time.Now().Add(lasts)}, int64(len(whole)), t.TempDir())
			if err != nil || !bytes.Equal(out, want) {
				t.Errorf("with an error that lasts %v, the copy has %d zeros: %v", lasts, bytes.Count(out, []byte{0}), err)
			}
		}
		failingDisk := filepath.Join(t.TempDir(), "away")
		err := copySectors(make(memoryFile, len(whole)), sickFile{data: whole, until: time.Now().Add(time.Hour)}, int64(len(whole)), failingDisk)
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("on a disk that fails as a whole, the copy gave %v", err)
		}
	})
}
