package cache

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
)

func open(t *testing.T, limitBytes int64) (c *Cache, dir string) {
	dir, budget := t.TempDir(), store.NewBudget(limitBytes)
	floor, err := store.OpenFloor(store.Dir(dir), budget)
	if err == nil {
		c, err = Open(store.Dir(dir), budget, floor)
	}
	if err != nil {
		t.Fatal(err)
	}
	return c, dir
}

type version struct {
	object.Record
	chunks [][]byte
	sums   object.Sums
}

func newVersion(number object.Version, size int) version {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(body)
	v := version{chunks: slices.Collect(slices.Chunk(body, object.ChunkBytes))}
	for _, chunk := range v.chunks {
		v.sums = v.sums.Add(chunk)
	}
	v.Record = object.Record{Version: number, Size: int64(size), Root: v.sums.Root()}
	return v
}

func bytesOnDisk(dir string) (total int64) {
	paths, _ := filepath.Glob(filepath.Join(dir, folder, "*"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			total += info.Size()
		}
	}
	return total
}

func bytesWaiting(c *Cache) (total int64) {
	c.unwritten.mu.Lock()
	defer c.unwritten.mu.Unlock()
	for _, data := range c.unwritten.files {
		total += int64(len(data))
	}
	return total
}

// The budget is a little more than may wait in memory, so some files are written at once and some are refused.
func TestFilesAndWhatWaitsToBeWrittenAreExactlyWhatTheBudgetCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dir := open(t, maxUnwrittenBytes*5/4)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go c.Run(ctx)
		random := rand.New(rand.NewPCG(1, 0))
		var versions []version
		for number := range object.Version(24) {
			versions = append(versions, newVersion(number+1, 1+random.IntN(1<<20)))
		}
		for step := range 1500 {
			v := versions[random.IntN(len(versions))]
			switch i, n := random.IntN(len(v.chunks)), random.IntN(300); {
			case n == 0:
				time.Sleep(writeDelay)
			case n < 20:
				c.Drop(v.PieceOf(i))
			case n < 220:
				_ = c.Put(v.Record, i, v.chunks[i], v.sums) // it may be full
			default:
				has := c.Has(v.Record, i)
				if data, ok := c.Chunk(v.Record, i, false); ok != has || ok && !bytes.Equal(data, v.chunks[i]) {
					t.Fatalf("step %d: chunk %d of version %d is missing or wrong", step, i, v.Version)
				}
			}
			synctest.Wait()
			held := bytesOnDisk(dir) + bytesWaiting(c)
			if usage := c.budget.Usage(); held != usage.Demand || held > usage.Limit {
				t.Fatalf("step %d: %d bytes are held, and the budget says %+v", step, held, usage)
			}
		}
	})
}

func TestAChunkThatGoesBadBeforeItIsWrittenIsNeverServed(t *testing.T) {
	c, _ := open(t, 1<<20)
	v := newVersion(1, 1000)
	if err := c.Put(v.Record, 0, v.chunks[0], v.sums); err != nil {
		t.Fatal(err)
	}
	v.chunks[0][0]++
	if _, served := c.Chunk(v.Record, 0, true); served || c.budget.Usage().Demand != 0 {
		t.Errorf("served: %t, and the budget says %+v", served, c.budget.Usage())
	}
}
