package tables

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/sys/durable"
)

// stocked is an open Store whose disk has an older value of each row too.
func stocked(t *testing.T, path string) (*Store, model) {
	s := openAt(t, path)
	want := numbered(0, 1500, "old")
	want.saveIn(t, s)
	change := numbered(0, 300, "new")
	change["R00000400"] = ""
	change.saveIn(t, s)
	want.apply(change)
	return s, want
}

func filesOf(path string) []string {
	packs, _ := filepath.Glob(filepath.Join(PacksOf(path), "*"))
	return append(packs, path)
}

// spoil does one of the things that a disk can do to one of a store's files.
func spoil(t *testing.T, path string, random *rand.Rand) {
	files := filesOf(path)
	file := files[random.IntN(len(files))]
	content, err := os.ReadFile(file)
	check(t, err)
	at := random.IntN(len(content))
	switch random.IntN(5) {
	case 0:
		content = content[:at]
	case 1:
		clear(content[at:min(len(content), at+512)])
	case 2:
		copy(content[at:], content[:min(len(content), 4096)])
	case 3:
		content[len(content)-1-random.IntN(min(len(content), 1000))] ^= 1 // an index, or a list
	default:
		content[at] ^= 1 << random.IntN(8)
	}
	check(t, os.WriteFile(file, content, 0o600))
}

func TestRotUnderARunningStoreStopsItAndNeverMisleadsIt(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	stops := 0
	for range 60 {
		s, want := stocked(t, filepath.Join(t.TempDir(), "tables.db"))
		ended := make(chan string, 1)
		s.halt = func(why string) { ended <- why }
		spoil(t, s.path, random)
		go func() {
			if !maps.Equal(rowsOf(s), want) {
				t.Error("it gave wrong rows")
			}
			s.Close()
			ended <- ""
		}()
		why := <-ended
		if why == "" {
			continue
		}
		stops++
		if _, err := Open(copyOf(t, s.path)); !errors.Is(err, durable.ErrCorrupt) {
			t.Errorf("it stopped for %q, and the next start gives %v", why, err)
		}
	}
	if stops < 10 {
		t.Errorf("only %d kinds of damage were met", stops)
	}
}

func TestADamagedStoreOpensWholeOrEmptyAndIsMendedFromAnother(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	sound, want := stocked(t, filepath.Join(t.TempDir(), "tables.db"))
	defer sound.Close()
	for range 100 {
		path := copyOf(t, sound.path)
		spoil(t, path, random)
		s := openOrSalvage(t, path)
		if found := rowsOf(s); len(found) > 0 && !maps.Equal(found, want) {
			t.Fatalf("it has %d rows of %d, or wrong ones", len(found), len(want))
		}
		catchUp(t, s, sound)
		check(t, s.Close())
	}
}

func openOrSalvage(t *testing.T, path string) *Store {
	s, err := Open(path)
	if !errors.Is(err, durable.ErrCorrupt) {
		check(t, err)
		return s
	}
	check(t, Salvage(path, path+".next"))
	return openAt(t, path+".next")
}

func TestRotUnderARunningStoreIsMendedFromAnotherWithNoStop(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	sound, _ := stocked(t, filepath.Join(t.TempDir(), "tables.db"))
	defer sound.Close()
	fetched := 0
	for range 20 {
		s, want := stocked(t, filepath.Join(t.TempDir(), "tables.db"))
		s.MendFrom(func(page Hash) []byte {
			fetched++
			return sound.Page(page)
		})
		spoil(t, s.path, random)
		if !maps.Equal(rowsOf(s), want) {
			t.Error("it gave wrong rows")
		}
		check(t, s.Close())
	}
	if fetched == 0 {
		t.Error("no damage was met")
	}
}

func copyOf(t *testing.T, path string) string {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(filepath.Dir(path))))
	return filepath.Join(dir, filepath.Base(path))
}

func flipMiddle(t *testing.T, file string) {
	content, err := os.ReadFile(file)
	check(t, err)
	content[len(content)/2] ^= 1
	check(t, os.WriteFile(file, content, 0o600))
}

func TestOneRottenBitCostsOnePage(t *testing.T) {
	sound := open(t)
	numbered(0, 20_000, "a").saveIn(t, sound)
	path := copyOf(t, sound.path)
	flipMiddle(t, filesOf(path)[0])
	s := openOrSalvage(t, path)
	defer s.Close()
	if fetched := catchUp(t, s, sound); fetched == 0 || fetched > 300<<10 {
		t.Errorf("it fetched %d bytes", fetched)
	}
}

// This ends a real process, since a server's recover must not keep it going.
func TestRotEndsTheProcess(t *testing.T) {
	if path := os.Getenv("TABLES_ROT"); path != "" {
		s, _ := stocked(t, path)
		for _, file := range filesOf(path) {
			flipMiddle(t, file)
		}
		go func() {
			defer func() { _ = recover() }()
			rowsOf(s)
		}()
		time.Sleep(time.Minute)
		return
	}
	path := filepath.Join(t.TempDir(), "tables.db")
	child := exec.Command(os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), "TABLES_ROT="+path)
	said, err := child.CombinedOutput()
	if err == nil || strings.Contains(string(said), "panic") || !strings.Contains(string(said), "start the box again") {
		t.Errorf("the process gave %v, and said %.300s", err, said)
	}
}

// A flush writes new packs, replaces the root, and then deletes old packs. This leaves the files as each step would.
func TestACrashAtAnyStepOfAFlushLeavesOneCheckpointWhole(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	s := open(t)
	rows := model{}
	for range 25 {
		early := copyOf(t, s.path)
		late := copyOf(t, s.path)
		before := maps.Clone(rows)
		change := anyChange(random)
		change.saveIn(t, s)
		rows.apply(change)
		for _, file := range filesOf(s.path) {
			name := strings.TrimPrefix(file, s.path)
			content, _ := os.ReadFile(file)
			check(t, os.WriteFile(late+name, content, 0o600))
			if _, err := os.Stat(early + name); err != nil {
				check(t, os.WriteFile(early+name, content[:random.IntN(len(content)+1)], 0o600))
			}
		}
		for path, want := range map[string]model{early: before, late: rows} {
			restarted := openAt(t, path)
			if !maps.Equal(rowsOf(restarted), want) {
				t.Fatal("a crash left other rows than a checkpoint's")
			}
			change.saveIn(t, restarted)
			if !maps.Equal(rowsOf(restarted), rows) {
				t.Fatal("the flush went wrong when it was made again")
			}
			check(t, restarted.Close())
		}
	}
}

func TestNothingIsWrittenOrLostWhileTheVolumeIsAway(t *testing.T) {
	volume := filepath.Join(t.TempDir(), "volume")
	check(t, os.Mkdir(volume, 0o700))
	s, want := stocked(t, filepath.Join(volume, "tables.db"))
	change := numbered(1000, 3000, "later")
	change.cutInto(s)
	want.apply(change)

	check(t, errors.Join(os.Rename(volume, volume+".away"), os.MkdirAll(PacksOf(s.path), 0o700)))
	if s.Flush() == nil || s.Receive(Hash{1}, []byte("a page")) == nil || adopt(s, s.Saved()[0]) == nil {
		t.Error("it wrote what the volume's return would hide")
	}
	if !maps.Equal(rowsOf(s), want) {
		t.Error("the failures changed its rows")
	}
	check(t, errors.Join(os.Remove(PacksOf(s.path)), os.Remove(volume), os.Rename(volume+".away", volume))) // so both were empty
	check(t, errors.Join(s.Flush(), s.Close()))
	s = openAt(t, s.path)
	defer s.Close()
	if !maps.Equal(rowsOf(s), want) {
		t.Error("the flush that followed lost rows")
	}
}
