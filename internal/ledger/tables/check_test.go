package tables

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestARottenFileIsNeverBelievedInPart(t *testing.T) {
	const rows = 300
	path := filepath.Join(t.TempDir(), "tables.db")
	open := func() (s *Store, found int) {
		s, err := Open(path)
		if err != nil {
			t.Fatal(err)
		}
		s.View(func(v *View) {
			for i := range rows {
				if string(v.Get('R', fmt.Sprint(i))) == fmt.Sprint("row ", i) {
					found++
				}
			}
		})
		return s, found
	}
	s, _ := open()
	for range 2 { // rows that are replaced, deleted and never there must all be counted rightly
		s.Update(func(e *Edit) {
			for i := range rows {
				e.Put('R', fmt.Sprint(i), fmt.Append(nil, "row ", i))
			}
			e.Put('n', "brief", []byte("x"))
		})
		s.Flush()
		s.Update(func(e *Edit) {
			e.Delete('n', "brief")
			e.Delete('n', "never")
		})
		s.Flush()
	}
	s.Close()
	sound, _ := os.ReadFile(path)
	if s, found := open(); s.Close() != nil || found != rows {
		t.Fatalf("a sound file has %d rows", found)
	}

	random := rand.New(rand.NewPCG(1, 1))
	used := len(bytes.TrimRight(sound, "\x00"))
	for range 150 {
		rotten := bytes.Clone(sound)
		at := random.IntN(used)
		if random.IntN(2) == 0 {
			at = at/4096*4096 + random.IntN(48) // a page's header
		}
		rotten[at] ^= 1 << random.IntN(8)
		os.Remove(path)
		os.WriteFile(path, rotten, 0o600)
		if s, found := open(); s.Close() != nil || found != rows && found != 0 {
			t.Fatalf("with byte %d rotten, the file has %d rows of %d", at, found, rows)
		}
	}
}

// One flipped bit can turn a page's first child into the page itself, and bbolt then never returns.
func TestAPageThatPointsAtItselfIsFoundAtOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tables.db")
	s, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	s.Update(func(e *Edit) {
		for i := range 1000 {
			e.Put('R', fmt.Sprint(i), []byte("a row"))
		}
	})
	s.Flush()
	s.Close()
	file, _ := os.ReadFile(path)
	const (
		flags      = 8
		firstChild = 24
		branch     = 1
	)
	looped := 0
	for p := range slices.Chunk(file, os.Getpagesize()) {
		if p[flags] == branch {
			copy(p[firstChild:], p[:8])
			looped++
		}
	}
	os.WriteFile(path, file, 0o600)
	s, err = Open(path)
	if err != nil || looped == 0 {
		t.Fatalf("with %d such pages: %v", looped, err)
	}
	defer s.Close()
	if _, err := os.Stat(path + ".damaged"); err != nil {
		t.Fatal("the file was not set aside:", err)
	}
}

func TestASoundFileIsKeptWhateverItHasBeenThrough(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tables.db")
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 30 {
		s, err := Open(path)
		if _, aside := os.Stat(path + ".damaged"); err != nil || aside == nil {
			t.Fatalf("in round %d it was set aside, or gave %v", round, err)
		}
		s.Update(func(e *Edit) {
			for range round * 40 {
				table := Table("Rnq"[random.IntN(3)])
				key := fmt.Sprint(random.IntN(500))
				if round%10 > 6 {
					e.Delete(table, key)
				} else {
					e.Put(table, key, make([]byte, 1+random.IntN(1<<random.IntN(15))))
				}
			}
		})
		s.Flush()
		s.Close()
	}
}

// Rot in a branch's key leaves every row intact and in order, but sends a search to the wrong page.
func TestAFileWhoseBranchesMisleadIsSetAside(t *testing.T) {
	for _, by := range []byte{1, 0xFF} {
		for child := range 2 {
			path := filepath.Join(t.TempDir(), "tables.db")
			stocked(t, path).Close()
			spoil(path, eachPage(branchPage, func(p page) { p.element(child + 1).branchKey()[1] += by }))
			s, err := Open(path)
			if err != nil {
				t.Fatal(err)
			}
			s.Close()
			if _, err := os.Stat(path + ".damaged"); err != nil {
				t.Errorf("with %d added to a key, the file was kept", int8(by))
			}
		}
	}
}
