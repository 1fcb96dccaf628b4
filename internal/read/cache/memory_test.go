package cache

import (
	"bytes"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
)

// withFloorCopy opens a cache on a disk that has a floor copy, and gives that file's path.
func withFloorCopy(t *testing.T, v *version) (*Cache, string) {
	dir := t.TempDir()
	v.Upload = object.UploadID{1}
	path := filepath.Join(dir, "floor", store.Label{Upload: v.Upload}.String())
	if err := os.Mkdir(filepath.Dir(path), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, bytes.Join(v.chunks, nil), 0o644); err != nil {
		t.Fatal(err)
	}
	c, _ := open(t, dir, 1<<30)
	return c, path
}

// withDemandCopy is withFloorCopy for a demand copy of one chunk.
func withDemandCopy(t *testing.T, v *version) (*Cache, string) {
	dir := t.TempDir()
	c, _ := open(t, dir, 1<<30)
	if err := c.Put(v.Record, 0, buffer.Bytes{Data: v.chunks[0]}, v.hashes); err != nil {
		t.Fatal(err)
	}
	c.Flush()
	return c, filepath.Join(dir, packPath)
}

// flip changes some bits of a file.
func flip(t *testing.T, path string, offset int, bits ...byte) []byte {
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for i, b := range bits {
		data[offset+i] ^= b
	}
	if err := os.WriteFile(path, data, 0o644); err != nil {
		t.Fatal(err)
	}
	return data
}

func readWhole(t *testing.T, c *Cache, v version, times int) {
	t.Helper()
	for i, want := range v.chunks {
		for range times {
			got, _ := c.Chunk(v.Record, i, true)
			if !bytes.Equal(got.Data, want) {
				t.Fatalf("chunk %d is missing or wrong", i)
			}
			got.Release()
		}
	}
}

func TestMemoryHoldsOnlyChunksThatAreBeingReadAgain(t *testing.T) {
	v := newVersion(1, 1<<20)
	c, _ := withFloorCopy(t, &v)
	rest := func() {
		for range hotTicks + 1 {
			c.tick(t.Context())
		}
	}
	readWhole(t, c, v, 1)
	rest()
	readWhole(t, c, v, 1)
	if held := c.MemoryBytes(); held != 0 {
		t.Errorf("reads that were far apart took %d bytes", held)
	}
	for range 3 * hotTicks {
		readWhole(t, c, v, 1)
		c.tick(t.Context())
		if held := c.MemoryBytes(); held < v.Size {
			t.Fatalf("only %d bytes of a hot version are in memory", held)
		}
	}
	rest()
	if held := c.MemoryBytes(); held != 0 {
		t.Errorf("%d bytes outlasted their readers", held)
	}
}

func TestHotChunksFillMemoryToItsLimitAndNoFurther(t *testing.T) {
	const limit = 12 << 20
	v := newVersion(1, 16<<20)
	c, _ := withFloorCopy(t, &v)
	c.LimitMemory(limit)
	readWhole(t, c, v, 2)
	if held := c.MemoryBytes(); held > limit || held < limit-2*object.ChunkBytes {
		t.Errorf("memory has %d bytes, and its limit is %d", held, limit)
	}
}

func TestAChunkThatRotsAfterPassingItsHashIsNotServed(t *testing.T) {
	for kind, with := range map[string]func(*testing.T, *version) (*Cache, string){"floor": withFloorCopy, "demand": withDemandCopy} {
		v := newVersion(1, 5000)
		c, path := with(t, &v)
		readWhole(t, c, v, 1)
		flip(t, path, offsetOf(t, path, v.chunks[0])+4321, 1)
		if _, served := c.Chunk(v.Record, 0, true); served || c.Has(v.Record, 0) {
			t.Errorf("a rotten %s copy was served, or still counts", kind)
		}
	}
}

func TestARepairHashesAChunkWhoseChecksumStillMatches(t *testing.T) {
	v := newVersion(1, 5000)
	c, path := withFloorCopy(t, &v)
	readWhole(t, c, v, 1)
	forged := flip(t, path, 100, 0xf1, 0x76, 0xec, 0x05, 0x01) // the CRC's own polynomial
	if crc32.Checksum(forged, castagnoli) != crc32.Checksum(v.chunks[0], castagnoli) {
		t.Fatal("the forgery has another checksum")
	}
	if _, served := c.Chunk(v.Record, 0, false); served || !c.floor.Corrupt(v.Record) {
		t.Error("the forgery was not found")
	}
}

func TestRotIsFoundInAFloorCopyThatMemoryStandsInFor(t *testing.T) {
	for chunks, ticks := range map[int]int{1: 1, promptRechecks + 1: 2} {
		v := newVersion(1, chunks*object.ChunkBytes)
		c, path := withFloorCopy(t, &v)
		c.LimitMemory(1 << 30)
		readWhole(t, c, v, 3)
		for range ticks {
			c.tick(t.Context())
		}
		flip(t, path, int(v.Size)-1, 1)
		readWhole(t, c, v, 1)
		for range ticks {
			c.tick(t.Context())
		}
		if !c.floor.Corrupt(v.Record) {
			t.Errorf("rot in the last of %d chunks was not found in %d ticks", chunks, ticks)
		}
	}
}

func TestNoRecheckIsLateHoweverManyChunksAreHot(t *testing.T) {
	c, _ := open(t, t.TempDir(), 1<<20)
	for v := range object.Version(2 * promptRechecks * latestRecheckTicks) {
		c.memory.keep(keyOf(v, 0), remembered{chunk: buffer.Get(1), ofFloor: true})
		c.memory.chunk(&object.Record{Version: v}, 0)
	}
	for range latestRecheckTicks {
		c.tick(t.Context())
	}
	if left := len(c.memory.rechecks); left != 0 {
		t.Errorf("%d rechecks are late", left)
	}
}
