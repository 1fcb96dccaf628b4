package tables

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
)

const (
	spreadRows     = 100
	spreadRowBytes = 1 << 10
)

// spread makes some edits, each of which sets the same rows to its own number. A file that has part of one has rows that disagree.
func spread(s *Store, edits int) {
	for number := range edits {
		s.Update(func(e *Edit) {
			for row := range spreadRows {
				e.Put('R', fmt.Sprint(row), fmt.Appendf(nil, "%0*d", spreadRowBytes, number))
			}
			e.Put('n', fmt.Sprint(number), []byte("x"))
			e.Delete('n', fmt.Sprint(number-1))
		})
	}
}

// lastEdit is the number of the edit that a Store's rows are from.
func lastEdit(t *testing.T, s *Store) (number int) {
	t.Helper()
	s.View(func(v *View) {
		first := string(v.Get('R', "0"))
		number, _ = strconv.Atoi(first)
		for row := range spreadRows {
			if string(v.Get('R', fmt.Sprint(row))) != first {
				t.Fatalf("row %d is not from edit %d", row, number)
			}
		}
		if v.Get('n', fmt.Sprint(number)) == nil || v.Get('n', fmt.Sprint(number-1)) != nil {
			t.Fatalf("the second table is not from edit %d", number)
		}
	})
	return number
}

func TestACrashBetweenAFlushsTransactionsLeavesWholeEdits(t *testing.T) {
	const edits = 60
	dir := t.TempDir()
	s, err := Open(filepath.Join(dir, "tables.db"))
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	spread(s, edits)
	transactions := split(s.edits, s.Unflushed())
	if len(transactions) != 3 {
		t.Fatalf("%d bytes make %d transactions", s.Unflushed(), len(transactions))
	}
	written := 0
	for _, transaction := range transactions {
		if err := s.commit(transaction); err != nil {
			t.Fatal(err)
		}
		written += len(transaction)
		content, _ := os.ReadFile(s.path)
		copied := filepath.Join(dir, fmt.Sprint("after ", written))
		os.WriteFile(copied, content, 0o600)
		restarted, err := Open(copied)
		if err != nil {
			t.Fatal(err)
		}
		if found := lastEdit(t, restarted); found != written-1 {
			t.Errorf("after %d edits were written, the file is as edit %d left it", written, found)
		}
		restarted.Close()
	}
	if written != edits {
		t.Errorf("%d edits of %d were written", written, edits)
	}
}

func TestReadersSeeOnlyTheNewestRowsAllThroughALargeFlush(t *testing.T) {
	const edits = 60
	s, err := Open(filepath.Join(t.TempDir(), "tables.db"))
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	spread(s, edits)
	flushed := make(chan error, 1)
	go func() { flushed <- s.Flush() }()
	for ended := false; !ended; {
		ended = len(flushed) > 0
		if found := lastEdit(t, s); found != edits-1 {
			t.Fatalf("a reader was taken back to edit %d", found)
		}
	}
	if err := <-flushed; err != nil {
		t.Fatal(err)
	}
}

func TestManyShortReadsAreNotTakenForOneThatIsStuck(t *testing.T) {
	s := stocked(t, filepath.Join(t.TempDir(), "tables.db"))
	defer s.Close()
	for range 4 * stuckChecks {
		s.View(func(v *View) {
			v.Get('R', "0")
			s.CheckStuck()
		})
		if s.busyChecks >= stuckChecks {
			t.Fatal("the whole file is being searched for a loop")
		}
	}
}
