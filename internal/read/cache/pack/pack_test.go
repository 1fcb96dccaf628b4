package pack

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
)

const (
	testPath = "demand/pack"
	anyRoom  = 1 << 40
)

// valueOf is the only value that a key ever has. Its length may be that of a small object, a chunk or long ChunkHashes.
func valueOf(key Key) []byte {
	source := rand.NewChaCha8([32]byte{byte(key.Version), byte(key.Version >> 8), byte(key.Chunk)})
	random := rand.New(source)
	value := make([]byte, []int{1 + random.IntN(5000), 1 + random.IntN(object.ChunkBytes), object.ChunkBytes, 100_000}[random.IntN(4)])
	_, _ = source.Read(value)
	return value
}

func reads(p *Pack, key Key, want []byte) bool {
	got := make([]byte, len(want))
	return p.Read(key, got) == nil && bytes.Equal(got, want)
}

func openImage(t *testing.T, image []byte) *Pack {
	disk := storetest.New(anyRoom).Mount()
	file, _ := disk.Create(testPath)
	if _, err := file.WriteAt(image, 0); err != nil {
		t.Fatal(err)
	}
	return Open(disk, testPath, anyRoom)
}

// afterPowerCut is a file as a power cut may leave it: with its old length or its new, and each sector old or new.
func afterPowerCut(medium *storetest.Disk, random *rand.Rand) []byte {
	const sectorBytes = 512
	old, _ := medium.Durable(testPath)
	now := medium.Files(testPath)[testPath]
	image := make([]byte, []int{len(old), len(now)}[random.IntN(2)])
	copy(image, old)
	for at := 0; at < min(len(image), len(now)); at += sectorBytes {
		if random.IntN(2) == 0 {
			copy(image[at:], now[at:min(at+sectorBytes, len(now))])
		}
	}
	return image
}

func TestAPowerCutAtAnyStepCostsNoValueThatWasSynced(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		medium := storetest.New(anyRoom)
		p := Open(medium.Mount(), testPath, anyRoom)
		held := map[Key][]byte{}
		synced := map[Key][]byte{}
		medium.Before(func(op, _ string) {
			if op == "write" && random.IntN(8) > 0 {
				return
			}
			survivor := openImage(t, afterPowerCut(medium, random))
			for key, value := range synced {
				if !reads(survivor, key, value) {
					t.Fatalf("seed %d: a power cut before a %s took %v", seed, op, key)
				}
			}
		})
		for range 400 {
			key := Key{Version: object.Version(1 + random.IntN(20)), Chunk: random.IntN(3) - 1}
			switch op := random.IntN(10); {
			case op < 5 && held[key] == nil:
				value := valueOf(key)
				if err := p.Put(key, value, max(p.Length(), Room(p.usedBlocks+Blocks(len(value))))); err != nil {
					t.Fatal(err)
				}
				held[key] = value
			case op == 7:
				if err := p.Wipe(random.IntN(200_000)); err != nil {
					t.Fatal(err)
				}
			case op < 8:
				delete(held, key)
				delete(synced, key)
				p.Delete(key)
			case op < 9:
				if err := p.Sync(); err != nil {
					t.Fatal(err)
				}
				synced = maps.Clone(held)
			default:
				if lost, err := p.Shrink(0); err != nil || lost != nil || medium.Used() > lengthOf(p.usedBlocks) {
					t.Fatalf("seed %d: a shrink lost %v, gave %v, and left %d bytes for %d blocks", seed, lost, err, medium.Used(), p.usedBlocks)
				}
			}
			if medium.Used() > p.Length() {
				t.Fatalf("seed %d: the file has %d bytes, and Length says %d", seed, medium.Used(), p.Length())
			}
		}
	}
}

// filled is a synced pack of so many values.
func filled(t *testing.T, values int) (*Pack, *storetest.Disk, []Key) {
	medium := storetest.New(anyRoom)
	p := Open(medium.Mount(), testPath, anyRoom)
	var keys []Key
	for v := range values {
		key := Key{Version: object.Version(1 + v)}
		keys = append(keys, key)
		if err := p.Put(key, valueOf(key), anyRoom); err != nil {
			t.Fatal(err)
		}
	}
	if err := p.Sync(); err != nil {
		t.Fatal(err)
	}
	return p, medium, keys
}

func countUnreadable(p *Pack, keys []Key) (count int) {
	for _, key := range keys {
		if !reads(p, key, valueOf(key)) {
			count++
		}
	}
	return count
}

func TestARottenBitInATableCostsOneValueAtMost(t *testing.T) {
	_, medium, keys := filled(t, 20)
	image := medium.Files(testPath)[testPath]
	for at := range 4 * slotBytes {
		image[at] ^= 1
		if lost := countUnreadable(openImage(t, image), keys); lost > 1 {
			t.Fatalf("rot at byte %d cost %d values", at, lost)
		}
		image[at] ^= 1
	}
}

func TestAFileThatIsCutShortKeepsTheValuesBeforeTheCut(t *testing.T) {
	p, medium, keys := filled(t, 40)
	image := medium.Files(testPath)[testPath]
	for length := 0; length < len(image); length += 50_001 {
		whole := slices.DeleteFunc(slices.Clone(keys), func(key Key) bool {
			return slices.ContainsFunc(p.runsOf(key, nil), func(r run) bool { return r.end() > blocksIn(int64(length)) })
		})
		cut := openImage(t, image[:length])
		if found := len(maps.Collect(cut.All())); found != len(whole) || countUnreadable(cut, whole) > 0 {
			t.Fatalf("%d bytes have %d whole values, and %d were found", length, len(whole), found)
		}
	}
}

func TestAValueThatCannotBeMovedIsGivenUpAndTheFileStillShrinks(t *testing.T) {
	p, medium, keys := filled(t, 40)
	last := slices.MaxFunc(keys, func(a, b Key) int { return p.runsOf(a, nil)[0].end() - p.runsOf(b, nil)[0].end() })
	medium.BreakSector(testPath, int(dataOffset(int(p.runsOf(last, nil)[0].first))))
	for _, key := range keys[:20] {
		p.Delete(key)
	}
	length := lengthOf(p.usedBlocks)
	lost, err := p.Shrink(length)
	if err != nil || !slices.Equal(lost, []Key{last}) || countUnreadable(p, keys[20:]) != 1 || medium.Used() > length {
		t.Errorf("the shrink lost %v, gave %v, and left %d bytes of %d", lost, err, medium.Used(), length)
	}
}

func TestAValueIsReadRightWhileItIsMoved(t *testing.T) {
	p, medium, keys := filled(t, 30)
	medium.SlowReads(1)
	var isOver atomic.Bool
	var readers sync.WaitGroup
	for _, key := range keys[25:] {
		value := valueOf(key)
		readers.Go(func() {
			for !isOver.Load() {
				if !reads(p, key, value) {
					t.Errorf("%v was not read", key)
					return
				}
			}
		})
	}
	for _, key := range keys[:25] {
		p.Delete(key)
		if _, err := p.Shrink(0); err != nil {
			t.Error(err)
		}
	}
	isOver.Store(true)
	readers.Wait()
}

// Each extent of a value costs its reader a call, and perhaps a seek.
func TestAFullPackThatIsReplacedManyTimesOverKeepsItsChunksInFewExtents(t *testing.T) {
	const capacity = 20_000
	const turnovers = 50
	random := rand.New(rand.NewPCG(1, 0))
	var s space
	var held [][]run
	var used, chunks, extents int
	for written := 0; written < turnovers*capacity; {
		blocks := []int{1, 1 + random.IntN(maxExtentBlocks), maxExtentBlocks}[random.IntN(3)]
		for used+blocks > capacity {
			i := random.IntN(len(held))
			for _, r := range held[i] {
				s.remove(r)
				used -= int(r.blocks)
			}
			held = slices.Delete(held, i, i+1)
		}
		var runs []run
		for left := blocks; left > 0; {
			first, found := s.find(left, blocksIn(Room(capacity)))
			runs = append(runs, run{first: uint32(first), blocks: uint16(found)})
			s.add(extent{run: runs[len(runs)-1]})
			left -= found
		}
		held = append(held, runs)
		used += blocks
		written += blocks
		if blocks == maxExtentBlocks && written > (turnovers-1)*capacity {
			chunks++
			extents += len(runs)
		}
	}
	if mean := float64(extents) / float64(chunks); mean > 2 {
		t.Errorf("a chunk has %.2f extents", mean)
	}
}

func TestAPowerCutDoesNotBringBackAFileThatWasRemovedForItsRoom(t *testing.T) {
	p, medium, keys := filled(t, 3)
	for _, key := range keys {
		p.Delete(key)
	}
	if _, err := p.Shrink(0); err != nil {
		t.Fatal(err)
	}
	medium.LosePower(false)
	if used := medium.Used(); used > 0 {
		t.Errorf("%d bytes are back", used)
	}
}

func TestAValueThatWasDeletedJustBeforeAKillIsWipedByTheNextRun(t *testing.T) {
	medium := storetest.New(anyRoom)
	p := Open(medium.Mount(), testPath, anyRoom)
	const values = 40 // which take several groups
	for i := range values {
		key := Key{Version: object.Version(i + 1)}
		if err := p.Put(key, valueOf(key), anyRoom); err != nil {
			t.Fatal(err)
		}
	}
	for i := 0; i < values; i += 2 {
		p.Delete(Key{Version: object.Version(i + 1)})
	}
	if err := p.Sync(); err != nil {
		t.Fatal(err)
	}

	p = Open(medium.Mount(), testPath, anyRoom)
	if err := p.Wipe(values * 100_000); err != nil {
		t.Fatal(err)
	}
	file := medium.Files(testPath)[testPath]
	for i := range values {
		key := Key{Version: object.Version(i + 1)}
		value := valueOf(key)
		wasDeleted := i%2 == 0
		if wasDeleted && bytes.Contains(file, value[:min(len(value), blockBytes)]) {
			t.Errorf("%v is still in the file", key)
		}
		if !wasDeleted && !reads(p, key, value) {
			t.Errorf("%v was wiped too", key)
		}
	}
}
