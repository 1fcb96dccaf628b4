package frames

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestAnyWrongByteIsRotAndNoTornEndIs(t *testing.T) {
	path := filepath.Join(t.TempDir(), "frames")
	f, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	for _, payload := range []string{"the first frame", "a second\x00", "and the last one\x00"} {
		if _, err := f.Append([]byte(payload)); err != nil {
			t.Fatal(err)
		}
	}
	sound, _ := os.ReadFile(path)
	hasRotted := func(content []byte) bool {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		rotted, err := HasRotted(path)
		if err != nil {
			t.Fatal(err)
		}
		return rotted
	}
	for at := range sound {
		damaged := slices.Clone(sound)
		damaged[at] ^= 0x10
		if !hasRotted(damaged) {
			t.Errorf("a wrong byte at %d passes for a torn end", at)
		}
		if hasRotted(sound[:at]) || hasRotted(slices.Concat(sound[:at], make([]byte, 100))) {
			t.Errorf("a file that was torn at %d passes for rotten", at)
		}
	}
}
