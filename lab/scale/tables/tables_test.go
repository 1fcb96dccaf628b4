package tables

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestStoresThatShareRowsStillKeepTheirOwnChanges(t *testing.T) {
	firstPath := filepath.Join(t.TempDir(), "first")
	secondPath := filepath.Join(t.TempDir(), "second")
	first := open(t, firstPath)
	firstRows := changeAtRandom(first, map[string]string{}, 1)

	file, err := os.ReadFile(firstPath)
	if err != nil {
		t.Fatal(err)
	}
	err = os.WriteFile(secondPath, file, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	second := open(t, secondPath)
	expectRows(t, second, firstRows)

	secondRows := changeAtRandom(second, maps.Clone(firstRows), 2)
	firstRows = changeAtRandom(first, firstRows, 3)
	expectRows(t, first, firstRows)
	expectRows(t, second, secondRows)
	expectRows(t, open(t, secondPath), secondRows)
}

func open(t *testing.T, path string) *Store {
	s, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// changeAtRandom makes the same changes to a Store's table and to a map.
func changeAtRandom(s *Store, rows map[string]string, seed uint64) map[string]string {
	random := rand.New(rand.NewPCG(seed, 0))
	for range 1000 {
		key := fmt.Sprint(random.IntN(200))
		value := fmt.Sprint(random.Int())
		s.Update(func(e *Edit) {
			e.Put('b', key, []byte("another table's"))
			e.Put('a', key, []byte(value))
			rows[key] = value
			if random.IntN(3) == 0 {
				e.Delete('a', key)
				delete(rows, key)
			}
		})
	}
	return rows
}

func expectRows(t *testing.T, s *Store, want map[string]string) {
	t.Helper()
	var keys []string
	s.View(func(v *View) {
		v.Ascend('a', "", func(key string, value []byte) bool {
			keys = append(keys, key)
			if string(value) != want[key] || string(v.Get('a', key)) != want[key] {
				t.Errorf("row %s is %q, not %q", key, value, want[key])
			}
			return true
		})
	})
	if !slices.Equal(keys, slices.Sorted(maps.Keys(want))) {
		t.Errorf("the rows are %v, not those of %v", keys, want)
	}
}
