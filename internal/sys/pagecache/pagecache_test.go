package pagecache

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestReadAtGivesTheFilesOwnBytesAndErrors(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := file.WriteString("0123456789"); err != nil {
		t.Fatal(err)
	}
	p := make([]byte, 4)
	if err := NewReader().ReadAt(file, p, 3); err != nil || string(p) != "3456" {
		t.Errorf("read %q, with the error %v", p, err)
	}
	if err := NewReader().ReadAt(file, p, 8); err != io.EOF {
		t.Errorf("a read past the end gave %v", err)
	}
	file.Close()
	if err := NewReader().ReadAt(file, p, 0); !errors.Is(err, os.ErrClosed) {
		t.Errorf("a closed file gave %v", err)
	}
}
