package snapshot

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestNoPageIsSpooledWhileTheVolumeIsAway(t *testing.T) {
	volume := t.TempDir()
	s := newSpool(filepath.Join(volume, "spool"))
	if err := errors.Join(os.Rename(volume, volume+".away"), os.MkdirAll(volume, 0o700)); err != nil {
		t.Fatal(err)
	}
	err := s.write(hash{1}, []byte("a page"))
	if made, _ := os.ReadDir(volume); err == nil || len(made) > 0 {
		t.Errorf("it made %v under the mount, and said %v", made, err)
	}
}
