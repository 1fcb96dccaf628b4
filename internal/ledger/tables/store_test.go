package tables

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openAt(t testing.TB, path string) *Store {
	t.Helper()
	s, err := Open(path)
	check(t, err)
	return s
}

func open(t testing.TB) *Store {
	s := openAt(t, filepath.Join(t.TempDir(), "tables.db"))
	t.Cleanup(func() { s.Close() })
	return s
}

// A model is a store as a plain map, by table and key. As a change, an empty value deletes.
type model map[string]string

func (m model) cutInto(s *Store) {
	s.Update(func(e *Edit) {
		for row, value := range m {
			e.Put(Table(row[0]), row[1:], []byte(value))
		}
		e.Cut(nil)
	})
}

func (m model) saveIn(t testing.TB, s *Store) {
	m.cutInto(s)
	check(t, s.Flush())
}

func (m model) apply(change model) {
	maps.Copy(m, change)
	maps.DeleteFunc(m, func(_, value string) bool { return value == "" })
}

func rowOf(t Table, key string) string { return string(t.row(key)) }

const testTables = "Rn\xff"

func rowsOf(s *Store) model {
	found := model{}
	s.View(func(v *View) {
		for _, table := range []Table(testTables) {
			v.Ascend(table, "", func(key string, value []byte) bool {
				found[rowOf(table, key)] = string(value)
				return true
			})
		}
	})
	return found
}

// numbered gives rows whose keys count up, as records' do.
func numbered(from, to int, value string) model {
	rows := model{}
	for i := from; i < to; i++ {
		rows[fmt.Sprintf("R%08d", i)] = fmt.Sprintf("%s %0100d", value, i)
	}
	return rows
}

func anyKey(number int) string {
	if number == 0 {
		return ""
	}
	return fmt.Sprint(number) + strings.Repeat("k", number%100/99*1000)
}

// anyChange comes in runs, which fill and empty whole pages.
func anyChange(random *rand.Rand) model {
	change := model{}
	for range 1 + random.IntN(3) {
		table := Table(testTables[random.IntN(len(testTables))])
		from := random.IntN(3000)
		valueBytes := random.IntN(2) << random.IntN(11)
		for i := range 1 << random.IntN(12) {
			change[rowOf(table, anyKey((from+i)%3000))] = strings.Repeat(fmt.Sprint(random.IntN(10)), valueBytes)
		}
		change[rowOf(table, anyKey(random.IntN(3000)))] = strings.Repeat("x", 1<<random.IntN(19))
	}
	return change
}

func TestAStoreAgreesWithAMapThroughCutsFlushesAndRestarts(t *testing.T) {
	seed := rand.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	s := open(t)
	want := model{}
	for round := range 150 {
		change := anyChange(random)
		want.apply(change)
		change.cutInto(s)
		if random.IntN(3) > 0 {
			check(t, s.Flush())
		}
		if s.Unsaved() == 0 && random.IntN(5) == 0 {
			check(t, s.Close())
			s = openAt(t, s.path)
		}
		if !maps.Equal(rowsOf(s), want) {
			t.Fatalf("with seed %d, the rows are wrong in round %d", seed, round)
		}
		rows := slices.Sorted(maps.Keys(want))
		s.View(func(v *View) {
			for range 200 {
				table := Table(testTables[random.IntN(len(testTables))])
				key := anyKey(random.IntN(3100))
				var next, wantNext string
				v.Ascend(table, key, func(key string, _ []byte) bool {
					next = rowOf(table, key)
					return false
				})
				if at, _ := slices.BinarySearch(rows, rowOf(table, key)); at < len(rows) && Table(rows[at][0]) == table {
					wantNext = rows[at]
				}
				if string(v.Get(table, key)) != want[rowOf(table, key)] || next != wantNext {
					t.Fatalf("with seed %d, a search for %q is wrong in round %d", seed, rowOf(table, key), round)
				}
			}
		})
	}
	check(t, s.Close())
}

func TestStoresThatAreCutAlikeHaveTheSamePagesWheneverTheyFlush(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	eager := open(t)
	lazy := open(t)
	for range 60 {
		change := anyChange(random)
		change.saveIn(t, eager)
		change.cutInto(lazy)
	}
	check(t, lazy.Flush())
	if !reflect.DeepEqual(eager.Saved(), lazy.Saved()) {
		t.Error("their manifests differ")
	}

	atOnce := open(t)
	rowsOf(eager).cutInto(atOnce)
	for _, s := range []*Store{eager, atOnce} {
		s.Update(func(e *Edit) { e.CutAfresh(nil) })
		check(t, s.Flush())
	}
	if !reflect.DeepEqual(eager.Saved()[0], atOnce.Saved()[0]) {
		t.Error("after CutAfresh, the pages still depend on how the rows came")
	}
}

func TestARowThatComesAndGoesBetweenTwoCutsLeavesNothing(t *testing.T) {
	open(t).Update(func(e *Edit) {
		e.Put('R', "brief", []byte("x"))
		e.Delete('R', "brief")
		if e.Uncut() != 0 {
			t.Errorf("%d bytes are left", e.Uncut())
		}
	})
}

func TestRowsThatAreReplacedForEverTakeBoundedRoomAndFiles(t *testing.T) {
	const (
		live = 20_000
		step = 400
	)
	s := open(t)
	numbered(0, live, "a").saveIn(t, s)
	size := s.DiskBytes()
	for i := 0; i < 3*live; i += step {
		change := numbered(live+i, live+i+step, "b")
		for row := range numbered(i, i+step, "") {
			change[row] = ""
		}
		change.saveIn(t, s)
		if files, _ := os.ReadDir(PacksOf(s.path)); s.DiskBytes() > 4*size || len(files) > 20 {
			t.Fatalf("%d bytes of rows take %d, in %d files", size, s.DiskBytes(), len(files))
		}
	}
}

func TestARunOfDeletionsIsMergedAwayAtOnce(t *testing.T) {
	s := open(t)
	numbered(0, 50_000, "a").saveIn(t, s)
	expired := model{}
	for row := range numbered(0, 5000, "") {
		expired[row] = ""
	}
	expired.saveIn(t, s)
	if segments := len(s.Saved()[0].Segments); segments != 1 {
		t.Errorf("there are %d segments", segments)
	}
}

func TestReadersSeeWholeEditsAndNeverGoBackAllThroughFlushes(t *testing.T) {
	s := open(t)
	done := make(chan struct{})
	var reading sync.WaitGroup
	reading.Go(func() {
		for seen := ""; ; {
			select {
			case <-done:
				return
			default:
			}
			s.View(func(v *View) {
				first, _, _ := strings.Cut(string(v.Get('R', "00000000")), " ")
				last, _, _ := strings.Cut(string(v.Get('R', "00001999")), " ")
				if first != last || first < seen {
					t.Errorf("after edit %s, a reader saw %s and %s", seen, first, last)
				}
				seen = first
			})
		}
	})
	for edit := range 30 {
		numbered(0, 2000, fmt.Sprintf("%02d", edit)).saveIn(t, s)
	}
	close(done)
	reading.Wait()
}

// A backup that lacked the disk's rows would be signed all the same.
func TestAClosedStoreExportsAndSavesNothing(t *testing.T) {
	s := open(t)
	numbered(0, 10, "a").cutInto(s)
	s.Close()
	if s.Export(func(*View) error { return nil }) == nil || s.Flush() == nil {
		t.Error("it was used as if it were empty")
	}
}

func TestAStoreThatIsInUseIsNeitherOpenedNorSetAside(t *testing.T) {
	s := open(t)
	synctest.Test(t, func(t *testing.T) {
		if _, err := Open(s.path); err == nil {
			t.Error("it was opened")
		}
	})
	_, err := os.Stat(s.path)
	check(t, err)
}
