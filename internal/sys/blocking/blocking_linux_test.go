package blocking

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
)

func fileOf(t *testing.T, text string) *os.File {
	HandOver()
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	if _, err := file.WriteString(text); err != nil {
		t.Fatal(err)
	}
	return file
}

func TestAReadGivesWhatTheFilesOwnWould(t *testing.T) {
	file := fileOf(t, "clam chowder")
	for _, c := range []struct {
		offset, bytes int
		want          string
		err           error
	}{
		{offset: 5, bytes: 4, want: "chow"},
		{offset: 5, bytes: 20, want: "chowder", err: io.EOF},
		{offset: 20, bytes: 1, err: io.EOF},
		{},
	} {
		p := make([]byte, c.bytes)
		n, err := ReadAt(file, p, int64(c.offset))
		if string(p[:n]) != c.want || err != c.err {
			t.Errorf("%d bytes at %d gave %q and %v", c.bytes, c.offset, p[:n], err)
		}
	}
}

func TestEveryFailureIsReportedAsPackageOSWould(t *testing.T) {
	closed := fileOf(t, "")
	closed.Close()
	pipe, other, _ := os.Pipe()
	defer pipe.Close()
	defer other.Close()
	for _, sync := range []func(*os.File) error{Sync, SyncData} {
		if err := sync(closed); !errors.Is(err, os.ErrClosed) {
			t.Errorf("a closed file gave %v", err)
		}
		if err := sync(pipe); !errors.Is(err, syscall.EINVAL) {
			t.Errorf("a pipe gave %v", err)
		}
	}
	if _, err := ReadAt(pipe, make([]byte, 1), 0); !errors.Is(err, syscall.ESPIPE) {
		t.Errorf("a pipe gave %v", err)
	}
}

func TestCallsAreRightWhileTheCollectorRunsAndTheProcessorsChange(t *testing.T) {
	file := fileOf(t, "clam chowder")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for range 2000 {
				var p [4]byte
				if _, err := ReadAt(file, p[:], 5); err != nil || string(p[:]) != "chow" {
					t.Errorf("a read gave %q and %v", p, err)
					return
				}
			}
		})
	}
	for i := range 50 {
		runtime.GOMAXPROCS(1 + i%3)
		runtime.GC()
	}
	callers.Wait()
	if err := errors.Join(Sync(file), SyncData(file)); err != nil {
		t.Error(err)
	}
}
