package tables

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// A limit on the size of files stands in for a full disk. It is the whole process's, so this runs in another.
func TestAFlushOntoAFullDiskLosesNothingAndGivesItsRoomBack(t *testing.T) {
	if os.Getenv("TABLES_FULL") == "" {
		child := exec.Command(os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), "TABLES_FULL=1")
		if said, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		}
		return
	}
	s, before := stocked(t, filepath.Join(t.TempDir(), "tables.db"))
	want := maps.Clone(before)
	change := numbered(1000, 5000, "later")
	change.cutInto(s)
	want.apply(change)
	files := len(filesOf(s.path))

	var usual syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual))
	check(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 250 << 10, Max: usual.Max}))
	if s.Flush() == nil || len(filesOf(s.path)) > files {
		t.Error("the flush passed, or left files behind")
	}
	check(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual))
	if !maps.Equal(rowsOf(s), want) || !maps.Equal(rowsAt(t, copyOf(t, s.path)), before) {
		t.Error("the failure changed its rows, or those on the disk")
	}
	check(t, s.Flush())
	if !maps.Equal(rowsAt(t, copyOf(t, s.path)), want) {
		t.Error("the flush that followed lost rows")
	}
}
