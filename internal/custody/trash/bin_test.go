package trash

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
)

func fileNumbered(number int) File {
	f := File{Size: 3, SinceMs: int64(number)}
	binary.BigEndian.PutUint64(f.Upload[8:], uint64(number))
	return f
}

func write(disk store.Disk, path, content string) error {
	out, err := disk.Create(path)
	if err != nil {
		return err
	}
	_, err = out.WriteAt([]byte(content), 0)
	return errors.Join(err, out.Close())
}

// open starts a Bin as a box does.
func open(t *testing.T, disk store.Disk) *Bin {
	t.Helper()
	b := Open(disk, store.NewBudget(1<<40))
	if err := b.MendIndex(t.Context()); err != nil {
		t.Fatal(err)
	}
	return b
}

func add(t *testing.T, b *Bin, f File, note Note) {
	t.Helper()
	if err := b.Add(f, note, Sound, func(to string) error { return write(b.disk, to, "abc") }); err != nil {
		t.Fatal(err)
	}
}

func noteByRule(name object.Name) Note {
	rec := object.Record{Name: name, Version: 7}
	return NoteOf(rec, rec, true)
}

func expectBest(t *testing.T, b *Bin, f File, want Condition) {
	t.Helper()
	found, err := b.Find(f.Upload)
	if err != nil || found.Best() != want {
		t.Fatalf("of %s it finds %+v, want the condition %d: %v", f.name(), found, want, err)
	}
}

func sizesOfVersions(b *Bin) (files []int) {
	for v := range b.Versions {
		files = append(files, len(v.Files))
	}
	return files
}

func TestTheTrashOfAnEarlierReleaseOpensWholeAndIsLeftAsThatReleaseReadsIt(t *testing.T) {
	const name = "released/%d-000000000000000000000000000000%02x.3"
	notes := map[int]string{
		1: "name: boards/central.json\nversion: 9\npublished: 2027-01-10T17:00:00Z\ncontent-type: text/plain\n",
		2: "name: \nerased: not by a publisher\n",
		3: "",
	}
	disk := storetest.New(1 << 20)
	for number, note := range notes {
		_ = write(disk.Mount(), fmt.Sprintf(name, number, number), "abc")
		if note != "" {
			_ = write(disk.Mount(), fmt.Sprintf(name, number, number)+".txt", note)
		}
	}
	want := disk.Files("released/")
	b := open(t, disk.Mount())
	for number, condition := range map[int]Condition{1: Sound, 2: Cleared, 3: Unexplained, 4: Absent} {
		expectBest(t, b, fileNumbered(number), condition)
	}
	if b.Count() != 3 || b.Size() != (rules.Space{Bytes: 9 + 2*NoteBytes, Inodes: 5}) || b.budget.Trash() != b.Size().Bytes {
		t.Errorf("it has %d files, of %+v", b.Count(), b.Size())
	}

	add(t, b, fileNumbered(4), NoteOf(object.Record{Name: "a/b"}, object.Record{Version: 5, PublishedUnixMs: 1000}, true))
	want[fmt.Sprintf(name, 4, 4)] = []byte("abc")
	want[fmt.Sprintf(name, 4, 4)+".txt"] = []byte("name: a/b\nversion: 5\npublished: 1970-01-01T00:00:01Z\ncontent-type: \n")
	if got := disk.Files("released/"); !maps.EqualFunc(got, want, slices.Equal) {
		t.Errorf("the folder has %q", got)
	}
}

func TestEveryFileIsFoundThoughTheIndexGrowsRotsOrIsLost(t *testing.T) {
	const files = 700
	for name, spoil := range map[string]func(*storetest.Disk){
		"a restart":    func(*storetest.Disk) {},
		"rot":          func(d *storetest.Disk) { d.RotBlocks(indexPath, 0, 1) },
		"a power cut":  func(d *storetest.Disk) { d.LosePower(true) },
		"its loss":     func(d *storetest.Disk) { d.Delete(indexPath) },
		"a bad sector": func(d *storetest.Disk) { d.BreakSector(indexPath, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			disk := storetest.New(1 << 30)
			b := open(t, disk.Mount())
			for number := range files {
				add(t, b, fileNumbered(number), noteByRule("a/b"))
			}
			b.SyncNotes()
			spoil(disk)
			b = Open(disk.Mount(), store.NewBudget(1<<40))
			if _, err := b.Find(fileNumbered(files).Upload); !errors.Is(err, ErrUnindexed) {
				t.Errorf("before it has looked, it says that it lacks a file: %v", err)
			}
			_ = b.MendIndex(t.Context()) // which may find the bad sector
			_ = b.MendIndex(t.Context())
			for number := range files {
				expectBest(t, b, fileNumbered(number), Sound)
			}
		})
	}
}

func TestAFileWhoseDamageCannotBeRecordedIsNotCountedOn(t *testing.T) {
	disk := storetest.New(1 << 20)
	b := open(t, disk.Mount())
	f := fileNumbered(1)
	add(t, b, f, noteByRule("a/b"))
	disk.RefuseChanges(syscall.EROFS)
	isWorse := b.SetCondition(f, Damaged)
	if found, err := b.Find(f.Upload); !isWorse || err == nil || found.Best() > Damaged {
		t.Errorf("it finds %+v: %v", found, err)
	}
}

func TestANoteThatAFullDiskRefusedIsWrittenOnceThereIsRoom(t *testing.T) {
	disk := storetest.New(1000)
	mount := disk.Mount()
	b := open(t, mount)
	_ = write(mount, "other/file", string(make([]byte, 997)))
	f := fileNumbered(1)
	add(t, b, f, noteByRule("a/b"))
	b.SyncNotes()
	disk.Delete("other/")
	b.SyncNotes()
	disk.LosePower(true)
	if note := disk.Files(f.notePath())[f.notePath()]; !slices.Equal(note, noteByRule("a/b")) || b.budget.Trash() != 3+NoteBytes {
		t.Errorf("its note is %q, and it is charged %d bytes", note, b.budget.Trash())
	}
}

func TestOnlyAFileThatSomebodyElseDeletedCountsAsTakenAway(t *testing.T) {
	disk := storetest.New(1 << 20)
	b := open(t, disk.Mount())
	for number := range 3 {
		add(t, b, fileNumbered(number), noteByRule("a/b"))
	}
	disk.Delete(fileNumbered(0).Path())
	if err := errors.Join(b.Drop(fileNumbered(1)), b.Recount()); err != nil || b.budget.Trash() != 3+NoteBytes {
		t.Fatalf("it is charged %d bytes: %v", b.budget.Trash(), err)
	}
	b = open(t, disk.Mount())
	for number, want := range []bool{true, false, false, false} {
		if found, _ := b.Find(fileNumbered(number).Upload); found.IsTakenAway != want {
			t.Errorf("of file %d it finds %+v", number, found)
		}
	}
}

func TestThePartsOfEachVersionAreListedTogether(t *testing.T) {
	disk := storetest.New(1 << 20)
	b := open(t, disk.Mount())
	part := func(piece int, version object.Version) Note {
		whole := object.Record{Name: "films/a", Version: version, Size: 9, Manifest: object.ManifestOf([]object.Part{{Version: 1, Size: 9}})}
		return NoteOf(object.Record{Name: whole.Name.Part(object.PartPlace{Piece: piece})}, whole, true)
	}
	earlier := func(piece int) Note { return noteByRule(object.Name("films/a").Part(object.PartPlace{Piece: piece})) }
	notes := []Note{part(1, 8), noteByRule("films/a.part-1"), part(1, 9), part(2, 8), earlier(1), part(2, 9), part(3, 8), nil, earlier(2)}
	for number, note := range notes {
		f := fileNumbered(number)
		f.SinceMs = 1000
		add(t, b, f, note)
	}
	for _, bin := range []func() *Bin{func() *Bin { return b }, func() *Bin { return open(t, disk.Mount()) }} {
		if got := sizesOfVersions(bin()); !slices.Equal(got, []int{3, 1, 2, 2, 1}) {
			t.Errorf("its versions have %v files", got)
		}
	}
}

// A crowdedDisk seems to have trash files of the numbers from first up to end, and takes no memory for them.
type crowdedDisk struct {
	store.Disk
	first, end int
}

func (d *crowdedDisk) Walk(_ string, visit func(string) bool) error {
	const stride = 7919 // a prime, so that they come in no order
	for i := range d.end - d.first {
		visit(fileNumbered(d.first + i*stride%(d.end-d.first)).name())
	}
	return nil
}

func (d *crowdedDisk) Remove(string) error { return nil }

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestALargeTrashTakesLittleMemoryAndGoesInOrder(t *testing.T) {
	disk := &crowdedDisk{Disk: storetest.New(1 << 20).Mount(), end: 3 * queueFiles}
	before := heapBytes()
	b := Open(disk, store.NewBudget(1<<40))
	if taken := heapBytes() - before; taken > 4<<20 || b.Count() != disk.end {
		t.Errorf("%d files take %d bytes", b.Count(), taken)
	}

	add(t, b, fileNumbered(disk.end), nil)
	disk.end++
	versions := slices.Collect(b.Versions)
	if latest := versions[len(versions)-1]; len(versions) != queueFiles+1 || !latest.IsOutOfTurn {
		t.Fatalf("it lists %d versions, and the last is %+v", len(versions), latest)
	}
	var oldest []File
	for number, v := range versions[:queueFiles] {
		if v.Files[0] != fileNumbered(number) || v.IsOutOfTurn {
			t.Fatalf("number %d is %+v", number, v)
		}
		oldest = append(oldest, v.Files...)
	}
	disk.first = queueFiles
	if err := errors.Join(b.Drop(oldest...), b.Refresh()); err != nil {
		t.Fatal(err)
	}
	for v := range b.Versions {
		if v.Files[0] != fileNumbered(queueFiles) {
			t.Errorf("the next is %+v", v)
		}
		return
	}
	t.Error("it lists no more")
}
