package frames

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestFramesThatFollowADamagedOneAreKeptAndATornEndIsNot(t *testing.T) {
	for wantKept, damage := range []func([]byte) []byte{
		func(data []byte) []byte { return data[:len(data)-1] },
		func(data []byte) []byte { return bytes.Replace(data, []byte("first"), []byte("worst"), 1) },
	} {
		path := filepath.Join(t.TempDir(), "log")
		f, err := Create(path)
		if err != nil {
			t.Fatal(err)
		}
		_, first := f.Append([]byte("first"))
		_, second := f.Append([]byte("second"))
		data, err := os.ReadFile(path)
		if err := errors.Join(first, second, err, f.Close(), os.WriteFile(path, damage(data), 0o600)); err != nil {
			t.Fatal(err)
		}
		f, err = OpenKeepingRest(path, func(Place, []byte) bool { return true })
		if err != nil {
			t.Fatal(err)
		}
		f.Close()
		kept, _ := filepath.Glob(path + ".cut-*")
		if len(kept) != wantKept {
			t.Fatalf("it kept %v, want %d files", kept, wantKept)
		}
		for _, name := range kept {
			if rest, _ := os.ReadFile(name); !bytes.Equal(rest, damage(data)) {
				t.Errorf("it kept %q", rest)
			}
		}
	}
}
