package tables

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	bolt "go.etcd.io/bbolt"

	"harborline.example/tidewater/internal/sys/durable"
)

// earlierFile writes rows as formats 1 to 3 did.
func earlierFile(t *testing.T, rows model) (path string) {
	path = filepath.Join(t.TempDir(), "tables.db")
	db, err := bolt.Open(path, 0o600, nil)
	check(t, err)
	check(t, db.Update(func(tx *bolt.Tx) error {
		counter, err := tx.CreateBucket([]byte{0})
		for _, row := range slices.Sorted(maps.Keys(rows)) {
			table, _ := tx.CreateBucketIfNotExists([]byte(row[:1]))
			stored := binary.BigEndian.AppendUint32([]byte(rows[row]), crc32.ChecksumIEEE([]byte(row+rows[row])))
			err = errors.Join(err, table.Put([]byte(row), stored))
		}
		return errors.Join(err, counter.SetSequence(uint64(len(rows))))
	}))
	check(t, db.Close())
	return path
}

// rowsAt gives none for a store that is found damaged.
func rowsAt(t *testing.T, path string) model {
	s, err := Open(path)
	if errors.Is(err, durable.ErrCorrupt) {
		return nil
	}
	check(t, err)
	defer s.Close()
	return rowsOf(s)
}

func TestAnEarlierBuildsFileOpensWholeThoughItsMigrationIsKilled(t *testing.T) {
	want := numbered(0, 5000, "a")
	want["n"] = "with an empty key"
	original := earlierFile(t, want)
	migrated := copyOf(t, original)
	rowsAt(t, migrated)
	pack := filesOf(migrated)[0]
	content, _ := os.ReadFile(pack)
	for _, written := range []int{0, 3, len(content) / 2, len(content)} {
		path := copyOf(t, original)
		check(t, os.Mkdir(PacksOf(path), 0o700))
		check(t, os.WriteFile(path+strings.TrimPrefix(pack, migrated), content[:written], 0o600))
		for start := range 2 {
			if !maps.Equal(rowsAt(t, path), want) {
				t.Errorf("killed after %d bytes, it has other rows at start %d", written, start+1)
			}
		}
	}
}

func TestAnEarlierBuildsRottenFileIsNeverBelievedInPart(t *testing.T) {
	want := numbered(0, 300, "a")
	path := earlierFile(t, want)
	sound, _ := os.ReadFile(path)
	random := rand.New(rand.NewPCG(1, 1))
	for range 150 {
		rotten := bytes.Clone(sound)
		at := random.IntN(len(bytes.TrimRight(sound, "\x00")))
		if random.IntN(2) == 0 {
			at = at/4096*4096 + random.IntN(48) // a page's header
		}
		rotten[at] ^= 1 << random.IntN(8)
		check(t, os.WriteFile(path, rotten, 0o600))
		if found := rowsAt(t, path); len(found) > 0 && !maps.Equal(found, want) {
			t.Fatalf("with byte %d rotten, it has %d rows of %d, or wrong ones", at, len(found), len(want))
		}
	}
}

// One flipped bit can turn a page's first child into the page itself, and bbolt then never returns.
func TestAnEarlierBuildsFileWithALoopIsFoundDamaged(t *testing.T) {
	const (
		flags      = 8
		firstChild = 24
		branch     = 1
	)
	path := earlierFile(t, numbered(0, 300, "a"))
	content, _ := os.ReadFile(path)
	for p := range slices.Chunk(content, os.Getpagesize()) {
		if p[flags] == branch {
			copy(p[firstChild:], p[:8])
		}
	}
	check(t, os.WriteFile(path, content, 0o600))
	if _, err := Open(path); !errors.Is(err, durable.ErrCorrupt) {
		t.Errorf("opening it gives %v", err)
	}
}
