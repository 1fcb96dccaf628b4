package cache

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/cache/pack"
	"harborline.example/tidewater/internal/sys/buffer"
)

type version struct {
	object.Record
	chunks [][]byte
	hashes object.ChunkHashes
}

func newVersion(v, size int) version {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(v)}).Read(body)
	out := version{Record: object.Record{Version: object.Version(v), Size: int64(size)}, chunks: slices.Collect(slices.Chunk(body, object.ChunkBytes))}
	for _, chunk := range out.chunks {
		out.hashes = out.hashes.Add(chunk)
	}
	out.Root = out.hashes.Root()
	return out
}

func open(t *testing.T, dir string, limit int64) (*Cache, *store.Budget) {
	budget := store.NewBudget(limit)
	floor, err := store.OpenFloor(storetest.Dir(t, dir), budget)
	if err != nil {
		t.Fatal(err)
	}
	return Open(storetest.Dir(t, dir), budget, floor), budget
}

func start(t *testing.T, medium *storetest.Disk, limit int64) (*Cache, *store.Budget) {
	disk := medium.Mount()
	budget := store.NewBudget(limit)
	floor, err := store.OpenFloor(disk, budget)
	if err != nil {
		t.Fatal(err)
	}
	return Open(disk, budget, floor), budget
}

func put(t *testing.T, c *Cache, v version) {
	t.Helper()
	for i, chunk := range v.chunks {
		if err := c.Put(v.Record, i, buffer.Bytes{Data: chunk}, v.hashes); err != nil {
			t.Fatal(err)
		}
	}
}

func canRead(c *Cache, v version) bool {
	for i, want := range v.chunks {
		if got, _ := c.Chunk(v.Record, i, false); !bytes.Equal(got.Data, want) {
			return false
		}
	}
	return true
}

func onDisk(dir string) (total int64) {
	files, _ := filepath.Glob(dir + "/demand/*")
	for _, path := range files {
		info, _ := os.Stat(path)
		total += info.Size()
	}
	return total
}

func roomOfHeld(c *Cache, versions []version) int64 {
	blocks := 0
	for _, v := range versions {
		for i, chunk := range v.chunks {
			if c.Has(v.Record, i) {
				blocks += pack.Blocks(len(chunk))
			}
		}
		if len(v.chunks) > 1 && len(c.Pieces(v.Version)) > 0 {
			blocks += pack.Blocks(len(v.hashes))
		}
	}
	return pack.Room(blocks)
}

// offsetOf finds some bytes in a file.
func offsetOf(t *testing.T, path string, data []byte) int {
	file, err := os.ReadFile(path)
	offset := bytes.Index(file, data)
	if offset < 0 {
		t.Fatalf("%s lacks the bytes: %v", path, err)
	}
	return offset
}

func TestWhateverIsPutDroppedAndRestartedReadsRightAndKeepsToTheBudget(t *testing.T) {
	const limit = 1_500_000
	dir := t.TempDir()
	random := rand.New(rand.NewPCG(1, 2))
	versions := []version{newVersion(1, 900), newVersion(2, 100_000), newVersion(3, 700_000), newVersion(4, 2_000_000)}
	c, budget := open(t, dir, limit)
	for range 4000 {
		v := versions[random.IntN(len(versions))]
		chunk := random.IntN(v.Chunks())
		held := c.Has(v.Record, chunk)
		op := random.IntN(100)
		switch {
		case op < 50:
			if err := c.Put(v.Record, chunk, buffer.Bytes{Data: v.chunks[chunk]}, v.hashes); (err == nil) != c.Has(v.Record, chunk) {
				t.Fatalf("Put gave %v, and Has disagrees", err)
			}
		case op < 60:
			c.Drop(v.PieceOf(chunk))
		case op < 70:
			c.Flush()
			if op > 65 {
				c.GiveBack(limit)
				if want := roomOfHeld(c, versions); budget.Usage().Demand != want {
					t.Fatalf("%d bytes are reserved, and what is held needs %d", budget.Usage().Demand, want)
				}
			}
			if op == 60 {
				c, budget = open(t, dir, limit)
				if c.Has(v.Record, chunk) != held {
					t.Fatal("a restart changed what is held")
				}
			}
		default:
			if data, ok := c.Chunk(v.Record, chunk, op%2 == 0); ok != held || ok && !bytes.Equal(data.Data, v.chunks[chunk]) {
				t.Fatalf("chunk %d of version %d: held %v, found %v", chunk, v.Version, held, ok)
			}
		}
		if reserved := budget.Usage().Demand; onDisk(dir) > reserved || reserved > limit {
			t.Fatalf("%d bytes are on the disk, and %d reserved", onDisk(dir), reserved)
		}
	}
}

func TestRottenHashesCondemnTheCopyAndItCanBeFetchedAgain(t *testing.T) {
	dir := t.TempDir()
	v := newVersion(1, 600_000)
	fill := func(c *Cache) {
		for i, chunk := range v.chunks {
			_ = c.Put(v.Record, i, buffer.Bytes{Data: chunk}, v.hashes)
		}
		c.Flush()
	}
	c, _ := open(t, dir, 1e6)
	fill(c)
	path := filepath.Join(dir, packPath)
	flip(t, path, offsetOf(t, path, v.hashes), 1)
	c, _ = open(t, dir, 1e6)
	if _, ok := c.Chunk(v.Record, 0, false); ok || c.Has(v.Record, 8) {
		t.Error("what can't be verified is still held")
	}
	fill(c)
	c, _ = open(t, dir, 1e6)
	if !c.Has(v.Record, 8) {
		t.Error("it was not kept again")
	} else if _, ok := c.Chunk(v.Record, 8, false); !ok {
		t.Error("it is still rotten")
	}
}

func TestAChunkThatGoesBadBeforeItIsWrittenIsNeverServed(t *testing.T) {
	c, budget := open(t, t.TempDir(), 1<<20)
	v := newVersion(1, 1000)
	if err := c.Put(v.Record, 0, buffer.Bytes{Data: v.chunks[0]}, v.hashes); err != nil {
		t.Fatal(err)
	}
	v.chunks[0][0]++
	_, served := c.Chunk(v.Record, 0, true)
	c.Flush()
	c.GiveBack(c.Freed())
	if served || budget.Usage().Demand != 0 {
		t.Errorf("served: %t, and the budget says %+v", served, budget.Usage())
	}
}

// Every buffer here is erased as soon as its owner may, and so is soon filled with another chunk.
func TestAChunkStaysRightForItsReaderWhileItIsWrittenEvictedAndDropped(t *testing.T) {
	c, _ := open(t, t.TempDir(), 1e8)
	v := newVersion(1, 4*object.PieceBytes)
	work := func(seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		for range 500 {
			index := random.IntN(v.Chunks())
			arrived := buffer.Get(object.ChunkBytes)
			copy(arrived.Data, v.chunks[index])
			_ = c.Put(v.Record, index, arrived, v.hashes)
			arrived.Release()

			read, found := c.Chunk(v.Record, index, random.IntN(2) == 0)
			switch random.IntN(4) {
			case 0:
				c.Flush()
			case 1:
				c.Drop(v.PieceOf(index))
			case 2:
				c.GiveBack(c.Freed())
			}
			other := buffer.Get(object.ChunkBytes)
			clear(other.Data)
			other.Release()
			if found && !bytes.Equal(read.Data, v.chunks[index]) {
				t.Errorf("chunk %d changed while it was held", index)
				return
			}
			read.Release()
		}
	}
	var workers sync.WaitGroup
	for seed := range uint64(4) {
		workers.Go(func() { work(seed) })
	}
	workers.Wait()
}

func TestANumberThatAnotherHistoryGaveIsNeverReadAsThisOnes(t *testing.T) {
	for _, size := range []int{200, 150_000} {
		for _, written := range []bool{false, true} {
			c, _ := open(t, t.TempDir(), 1<<20)
			put := func(v version) {
				for i, chunk := range v.chunks {
					if err := c.Put(v.Record, i, buffer.Bytes{Data: chunk}, v.hashes); err != nil {
						t.Fatal(err)
					}
					if got, _ := c.Chunk(v.Record, i, true); !bytes.Equal(got.Data, chunk) {
						t.Fatalf("chunk %d of %d bytes is not what was put", i, size)
					}
				}
				c.NoteChunkHashes(v.Record, v.hashes)
			}
			givenUp := newVersion(1, size)
			kept := newVersion(2, size)
			kept.Version = givenUp.Version
			put(givenUp)
			if written {
				c.Flush()
			}
			if hashes := c.InMemory(kept.Record, hashesChunk).Data; hashes != nil && !kept.Matches(hashes) || c.InMemory(kept.Record, 0).Data != nil {
				t.Errorf("of %d bytes, the other history's are in memory", size)
			}
			if _, ok := c.Chunk(kept.Record, 0, true); ok {
				t.Errorf("of %d bytes, the other history's were read", size)
			}
			put(kept)
			put(givenUp) // with no read between
		}
	}
}
