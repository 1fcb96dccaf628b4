package tables

import (
	"maps"
	"math"
	"testing"
)

// gather gives one store what it lacks of another's checkpoint, up to so many bytes. It returns how many that took.
func gather(t *testing.T, to, from *Store, mostBytes int) (bytes int) {
	for {
		missing, err := to.Expect(from.Saved()[0])
		check(t, err)
		if len(missing) == 0 || bytes >= mostBytes {
			return bytes
		}
		page := from.Page(missing[0])
		bytes += len(page)
		check(t, to.Receive(missing[0], page))
	}
}

func catchUp(t *testing.T, to, from *Store) (bytes int) {
	t.Helper()
	bytes = gather(t, to, from, math.MaxInt)
	check(t, adopt(to, from.Saved()[0]))
	if !maps.Equal(rowsOf(to), rowsOf(from)) {
		t.Fatal("it has other rows than its source")
	}
	return bytes
}

func TestAStoreThatIsBehindFetchesLittleMoreThanWhatChanged(t *testing.T) {
	ahead := open(t)
	behind := open(t)
	numbered(0, 40_000, "old").saveIn(t, ahead)
	whole := catchUp(t, behind, ahead)
	for i := 40_000; i < 60_000; i += 2000 { // which is enough to be merged with all that was there
		numbered(i, i+2000, "new").saveIn(t, ahead)
	}
	model{"nstray": "of another history"}.cutInto(behind)
	if fetched := catchUp(t, behind, ahead); fetched > whole*55/100 {
		t.Errorf("it fetched %d bytes, though half of %d were added", fetched, whole)
	}
}

func TestPagesThatCameBeforeARestartAreNotFetchedAgain(t *testing.T) {
	source := open(t)
	numbered(0, 20_000, "a").saveIn(t, source)
	s := open(t)
	before := gather(t, s, source, 1<<20)
	check(t, s.Close())
	s = openAt(t, s.path)
	defer s.Close()
	if after := catchUp(t, s, source); int64(before+after) > source.DiskBytes() {
		t.Errorf("it fetched %d bytes and then %d, of %d", before, after, source.DiskBytes())
	}
}

func TestACheckpointThatLacksAPageIsNotAdopted(t *testing.T) {
	source := open(t)
	numbered(0, 20_000, "a").saveIn(t, source)
	s := open(t)
	gather(t, s, source, 1<<20)
	if adopt(s, source.Saved()[0]) == nil || len(rowsOf(s)) > 0 {
		t.Error("it was adopted")
	}
}

func adopt(s *Store, m Manifest) error {
	branch, err := s.Branch(m)
	if err != nil {
		return err
	}
	return s.Adopt(branch, func(*View) {})
}
