package catalog

import (
	"fmt"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A depot is a catalogue with the boxes a to e, whose copysets have room for ten blocks each.
type depot struct {
	*Catalog
	t *testing.T
}

func newDepot(t *testing.T, format Format) depot {
	d := depot{Catalog: open(t), t: t}
	if format != 0 {
		d.do(BeginFormat(format, 0))
	}
	for _, box := range boxesIn("abcde") {
		d.do(Command{Op: OpEnrol, Member: roster.Member{Box: box, DiskBytes: 32 * 10 * blockBytes}})
	}
	return d
}

func boxesIn(letters string) (boxes []roster.Box) {
	for _, letter := range letters {
		boxes = append(boxes, roster.Box(letter))
	}
	return boxes
}

func (d depot) do(c Command) object.Version {
	c.ID = NewRequestID()
	d.Apply([]chain.Entry{{Position: d.Position() + 1, Command: wire.Encode(c)}}, func(Change) {})
	return d.Position()
}

func (d depot) publish(holders string, id object.CopysetID) object.Record {
	r := object.Record{Name: object.Name(fmt.Sprint("maps/", d.Position())), Size: 100, Upload: object.UploadID(NewRequestID()), Holders: boxesIn(holders), Copyset: id}
	r, _ = d.Lookup(d.do(Command{Op: OpPublish, Record: r}))
	return r
}

func (d depot) assign(a object.Assignment) {
	d.do(Command{Op: OpChangeCustody, Custody: &object.CustodyChange{Assignments: []object.Assignment{a}}})
}

func (d depot) assignment(r object.Record, holders string) object.Assignment {
	set, _ := d.Copyset(r.Copyset)
	return object.Assignment{Copyset: set.ID, Seen: set.ChangedAt, Home: boxesIn(holders), Holders: boxesIn(holders)}
}

// expectNames reads a record in each way, and so also leaves it in the caches.
func (d depot) expectNames(r object.Record, want string) {
	d.t.Helper()
	byVersion, _ := d.Lookup(r.Version)
	byName, _ := d.Newest(r.Name)
	for _, got := range []object.Record{byVersion, byName, d.Scan(r.Version-1, 1)[0], d.FindUploads([]object.UploadID{r.Upload}, 0)[0]} {
		if !slices.Equal(got.Holders, boxesIn(want)) {
			d.t.Errorf("version %d names %v, not %s", r.Version, got.Holders, want)
		}
	}
	file := object.FloorFile{Version: r.Version, Upload: r.Upload, Size: r.Size}
	if byVersion.Copyset != 0 && !slices.Contains(d.Contents(byVersion.Copyset), file) {
		d.t.Errorf("version %d is not among its copyset's contents", r.Version)
	}
}

func TestOneEntryGivesEveryVersionOfACopysetOtherHolders(t *testing.T) {
	for _, count := range []int{1, 100} {
		d := newDepot(t, Format4)
		all := []object.Record{d.publish("xyz", 0)} // of unknown disks, so that only their number is limited
		for len(all) < count {
			all = append(all, d.publish("", d.CopysetOn(boxesIn("zyx"))))
		}
		expectAll := func(want string) {
			t.Helper()
			for _, r := range all {
				d.expectNames(r, want)
			}
		}
		expectAll("xyz")
		outdated := d.assignment(all[0], "xye")
		d.assign(d.assignment(all[0], "xyd"))
		d.assign(outdated)
		expectAll("xydz")
		d.expectNames(d.publish("", all[0].Copyset), "xydz") // a publish that was under way left its copy on z
		d.expectNames(d.publish("xyz", 0), "xyz")

		vacation := d.assignment(all[0], "")
		vacation.Vacated = boxesIn("z")
		d.assign(vacation)
		expectAll("xyd")
	}
}

func TestAVersionThatMovesLeavesItsCopysetAsItWas(t *testing.T) {
	d := newDepot(t, Format4)
	stays := d.publish("abc", 0)
	moves := d.publish("abc", 0)
	a := d.assignment(moves, "abd")
	a.Only = moves.Version
	d.assign(a)
	d.expectNames(stays, "abc")
	d.expectNames(moves, "abdc")
}

func TestCopysetsStaySmallCountTheirBlocksAndAreDroppedOnlyWhenEmpty(t *testing.T) {
	d := newDepot(t, Format4)
	var last object.Record
	for range 11 {
		last = d.publish("abc", d.CopysetOn(boxesIn("abc")))
	}
	sets := d.Copysets()
	if len(sets) != 2 || sets[0].Bytes != 10*blockBytes || sets[1].Versions != 1 {
		t.Fatalf("the copysets are %+v", sets)
	}
	d.do(Command{Op: OpErase, Record: last})
	d.do(Command{Op: OpChangeCustody, Custody: &object.CustodyChange{Dropped: []object.CopysetID{sets[0].ID, sets[1].ID}}})
	if left := d.Copysets(); len(left) != 1 || left[0].Versions != 10 {
		t.Errorf("the copysets that are left are %+v", left)
	}
	d.expectNames(d.publish("abc", d.CopysetOn(boxesIn("abc"))), "abc")
}

func TestRecordsFromBeforeFormat4KeepTheirNamesInCopysets(t *testing.T) {
	d := newDepot(t, 0)
	first := d.publish("abc", 0)
	second := d.publish("abc", 0)
	repaired := d.publish("abc", 0)
	d.do(Command{Op: OpName, Namings: []Naming{{Version: repaired.Version, Box: "d", Sponsor: "a"}}})
	short := d.publish("abe", 0)
	d.do(Command{Op: OpRemove, Member: roster.Member{Box: "e"}})
	d.do(Command{Op: OpPublish, Record: object.Record{Name: "maps/deleted", Deleted: true}})
	d.expectNames(short, "abe")

	d.do(BeginFormat(Format4, 0))
	d.do(BeginFormat(Format4, 0))
	d.expectNames(first, "abc")
	d.expectNames(second, "abc")
	d.expectNames(repaired, "abcd")
	d.expectNames(short, "ab")
	if sets := d.Copysets(); len(sets) != 3 || sets[0].Versions != 2 || len(sets[1].Holders) != 3 {
		t.Errorf("the copysets are %+v", sets)
	}
}
