package chain

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// history returns n runs of two entries, and the mark before each and after the last.
func history(n, commandBytes int) (runs []Run, marks []Mark) {
	var at Mark
	for range n {
		marks = append(marks, at)
		run := Run{Seal: Seal("seal")}
		for range 2 {
			e := Entry{Position: at.Position + 1, Term: 1, Command: bytes.Repeat([]byte{byte(at.Position)}, commandBytes)}
			run.Entries = append(run.Entries, e)
			at = at.Then(e)
		}
		run.Head = at
		runs = append(runs, run)
	}
	return runs, append(marks, at)
}

func reopen(t testing.TB, dir string, from Mark) (*Log, Mark) {
	l, err := OpenLog(dir, from, func(r Run) {
		for _, e := range r.Entries {
			from = from.Then(e)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l, from
}

func written(t testing.TB, runs []Run) (dir string, l *Log) {
	dir = t.TempDir()
	l, _ = reopen(t, dir, Mark{})
	for _, run := range runs {
		if err := l.Append(run); err != nil {
			t.Fatal(err)
		}
	}
	return dir, l
}

func TestALogTornAtAnyByteKeepsItsWholeRuns(t *testing.T) {
	runs, marks := history(3, 10)
	dir, l := written(t, runs)
	whole, _ := os.ReadFile(l.path(0))
	for cut := range len(whole) + 1 {
		if err := os.WriteFile(l.path(0), append(whole[:cut:cut], make([]byte, 50)...), 0o600); err != nil {
			t.Fatal(err)
		}
		torn, got := reopen(t, dir, Mark{})
		if want := marks[cut/(len(whole)/3)]; got != want {
			t.Fatalf("cut at byte %d, it reached %d and not %d", cut, got.Position, want.Position)
		}
		torn.Close()
	}
}

func TestALogWithAGapKeepsTheSideThatJoinsTheCatalogue(t *testing.T) {
	runs, marks := history(6, segmentBytes/4) // two runs to a segment
	for catalogue, want := range map[int]int{0: 2, 3: 3, 4: 6} {
		dir, l := written(t, runs)
		if err := os.Remove(l.path(marks[2].Position)); err != nil {
			t.Fatal(err)
		}
		l, got := reopen(t, dir, marks[catalogue])
		if got != marks[want] || l.end != got.Position {
			t.Errorf("from run %d it reached position %d, with a log that ends at %d", catalogue, got.Position, l.end)
		}
	}
}

func TestTrimKeepsWhatTheCatalogueHasNotSaved(t *testing.T) {
	runs, marks := history(keptSegments+3, segmentBytes/2)
	_, l := written(t, runs)
	if err := l.Trim(marks[1].Position); err != nil {
		t.Fatal(err)
	}
	if _, err := l.Since(0, 0); !errors.Is(err, ErrForgotten) {
		t.Errorf("the first segment: %v", err)
	}
	run, err := l.Since(marks[1].Position+1, 0)
	if news, _ := run.Beyond(marks[1].Then(runs[1].Entries[0])); err != nil || news.Head != marks[2] {
		t.Errorf("from the middle of the second run: head %d, %v", run.Head.Position, err)
	}
}

// FuzzBeyond checks that the only way to reach a true head is by the true entries.
func FuzzBeyond(f *testing.F) {
	runs, marks := history(1, 4)
	f.Add(wire.Encode(runs[0]))
	f.Fuzz(func(t *testing.T, data []byte) {
		run, _ := wire.Decode[Run](data)
		run.Head = marks[1]
		if news, err := run.Beyond(Mark{}); err == nil && !bytes.Equal(wire.Encode(news.Entries), wire.Encode(runs[0].Entries)) {
			t.Fatalf("accepted %+v", news.Entries)
		}
	})
}

func FuzzOpenLog(f *testing.F) {
	runs, _ := history(2, 4)
	_, l := written(f, runs)
	whole, _ := os.ReadFile(l.path(0))
	f.Add(whole)
	f.Fuzz(func(t *testing.T, data []byte) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, filepath.Base(l.path(0))), data, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, got := reopen(t, dir, Mark{}); got.Position > object.Version(len(data)) {
			t.Fatalf("reached %d", got.Position)
		}
	})
}

func TestALogBeginsNoSegmentInAFolderThatStandsInForItsOwn(t *testing.T) {
	runs, _ := history(3, segmentBytes/4) // two runs to a segment
	dir, l := written(t, runs[:2])
	away := filepath.Join(t.TempDir(), "away")
	if err := errors.Join(os.Rename(dir, away), os.Mkdir(dir, 0o700)); err != nil {
		t.Fatal(err)
	}
	if l.Append(runs[2]) == nil {
		t.Fatal("a run was taken that the log's own folder will not have")
	}

	if err := errors.Join(os.Remove(dir), os.Rename(away, dir)); err != nil {
		t.Fatal(err)
	}
	if err := l.Append(runs[2]); err != nil {
		t.Errorf("with its folder back: %v", err)
	}
}

func TestALogThatASnapshotHasEmptiedBeginsNoSegmentWhileItsVolumeIsAway(t *testing.T) {
	runs, _ := history(2, 10)
	dir, l := written(t, runs[:1])
	if err := l.Restart(runs[0].Head.Position); err != nil {
		t.Fatal(err)
	}
	volume := filepath.Dir(dir)
	if err := errors.Join(os.Rename(volume, volume+".away"), os.MkdirAll(dir, 0o700)); err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(volume + ".away")
	if l.Append(runs[1]) == nil {
		t.Error("a run was taken that the volume's return would hide")
	}
}

func TestARunThatHasRottedCountsAsForgotten(t *testing.T) {
	runs, _ := history(2, 4)
	_, l := written(t, runs)
	if err := os.Truncate(l.path(0), 1); err != nil {
		t.Fatal(err)
	}
	if _, err := l.Since(0, 0); !errors.Is(err, ErrForgotten) {
		t.Errorf("it gives %v, so nobody will ask for a snapshot", err)
	}
}

func TestAnUnreadableSegmentStopsTheOpeningOnlyIfTheCatalogueNeedsIt(t *testing.T) {
	runs, marks := history(6, segmentBytes/4) // two runs to a segment
	dir, l := written(t, runs)
	if err := errors.Join(os.Remove(l.path(0)), os.Symlink(l.path(0), l.path(0))); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenLog(dir, marks[1], func(Run) {}); err == nil {
		t.Error("it opened without entries that it needs")
	}
	if _, got := reopen(t, dir, marks[2]); got != marks[6] {
		t.Errorf("it reached %d", got.Position)
	}
}
