package memtable

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
)

// expect checks every row of a table, by a cursor and by its key.
func expect(t *testing.T, table Table, want map[string]string) {
	rows := table.Seek(nil)
	size := 0
	for _, key := range slices.Sorted(maps.Keys(want)) {
		value, found := table.Get([]byte(key))
		next := table.Seek([]byte(key[:len(key)-1] + "\x00")).Key()
		if string(rows.Key()) != key || string(rows.Value()) != want[key] || !found || string(value) != want[key] || string(next) != key {
			t.Errorf("row %q is wrong: the cursor is at %q, and a search finds %q", key, rows.Key(), next)
			return
		}
		size += len(key) + len(value)
		rows.Next()
	}
	if rows.Key() != nil || table.Len() != len(want) || table.Bytes() != size {
		t.Errorf("it has %d rows of %d bytes, and should have %d of %d", table.Len(), table.Bytes(), len(want), size)
	}
}

func TestSnapshotsKeepTheirRowsWhileATableGrowsToManyBranchesAndEmpties(t *testing.T) {
	const (
		keys            = 6000
		rounds          = 12
		changesPerRound = 3000
	)
	random := rand.New(rand.NewPCG(1, 2))
	keyOf := func(number int) string { return fmt.Sprintf("%s%05d.", strings.Repeat("long", number%2*8), number) }
	var table Table
	model := map[string]string{}
	var readers sync.WaitGroup
	defer readers.Wait()
	snapshot := func() {
		shot := table.Snapshot()
		want := maps.Clone(model)
		readers.Go(func() { expect(t, shot, want) })
		t.Cleanup(func() { expect(t, shot, want) })
	}
	remove := func(key string) {
		table.Remove([]byte(key))
		delete(model, key)
	}
	for range rounds {
		for range changesPerRound {
			key := keyOf(random.IntN(keys))
			if random.IntN(4) == 0 {
				remove(key)
				continue
			}
			model[key] = strings.Repeat(fmt.Sprint(random.IntN(10)), random.IntN(600))
			table.Set([]byte(key), []byte(model[key]))
		}
		snapshot()
	}
	if len(table.branches) < 3 {
		t.Errorf("it has only %d branches", len(table.branches))
	}
	for i, key := range slices.Sorted(maps.Keys(model)) {
		remove(key)
		if i%1000 == 0 {
			model[keyOf(0)] = "again"
			table.Set([]byte(keyOf(0)), []byte("again"))
			snapshot()
		}
	}
	remove(keyOf(0))
	snapshot()
}
