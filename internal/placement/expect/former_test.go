package expect

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// A venue expects all of a catalogue. It is each box's ledger, cache and placement.
type venue struct {
	View
	Cache
	Placement
	records []object.Record
	// has says which versions the box at hand has its own pieces of.
	has    []object.Version
	leased map[object.Piece]bool
}

func newVenue(records ...object.Record) *venue {
	return &venue{records: records, leased: map[object.Piece]bool{}}
}

func (v *venue) List(_, after string, _ int) (newest []object.Record) {
	for _, rec := range v.records {
		isReplaced := slices.ContainsFunc(v.records, func(later object.Record) bool { return later.Previous == rec.Version })
		if string(rec.Name) > after && !isReplaced {
			newest = append(newest, rec)
		}
	}
	slices.SortFunc(newest, func(a, b object.Record) int { return strings.Compare(string(a.Name), string(b.Name)) })
	return newest
}

func (v *venue) Before(name object.Name, version object.Version) (object.Record, bool) {
	for _, rec := range slices.Backward(v.records) {
		if rec.Name == name && rec.Version < version {
			return rec, true
		}
	}
	return object.Record{}, false
}

func (*venue) Bucket(string) object.Bucket { return object.Bucket{} }
func (*venue) OnFloor(object.Record) bool  { return false }

func (v *venue) Lasting(piece object.Piece) object.ChunkSet {
	for _, rec := range v.records {
		if rec.Version == piece.Version && slices.Contains(v.has, rec.Version) {
			return object.ChunksIn(rec.PieceSpan(piece.Index).Length)
		}
	}
	return 0
}

func (v *venue) Lease(rec object.Record, index int) {
	v.leased[object.Piece{Version: rec.Version, Index: index}] = true
}

// survey has one of the venue's boxes lease what it means to keep. Other reads may push out the rest.
func (v *venue) survey(t *testing.T, boxes []roster.Member, self int, has ...object.Version) {
	v.has = has
	p := &plan{declared: map[string]int64{"safety/": 0}, holders: boxes}
	s := survey{
		Holder: &Holder{Config: Config{Ledger: v, Cache: v, Placement: v}, self: boxes[self]},
		plan:   p, left: p.allowanceOf(boxes[self].Box, boxes[self].DiskBytes),
	}
	s.names(t.Context(), "safety/", false)
}

func (v *venue) keepsAllOf(rec object.Record) bool {
	for index := range rec.Pieces() {
		if !v.leased[object.Piece{Version: rec.Version, Index: index}] {
			return false
		}
	}
	return true
}

func TestKnownIssueAVenueKeepsAVersionUntilAllItsBoxesHaveTheirShareOfTheNext(t *testing.T) {
	boxes := []roster.Member{{Box: "arena-1", DiskBytes: 300e6}, {Box: "arena-2", DiskBytes: 450e6}}
	old := object.Record{Name: "safety/film", Version: 1, Size: 60e6}
	next := object.Record{Name: old.Name, Version: 2, Previous: old.Version, Size: old.Size}
	keepsAFilm := func(firstBoxHas ...object.Version) bool {
		v := newVenue(old, next)
		v.survey(t, boxes, 0, firstBoxHas...)
		v.survey(t, boxes, 1, old.Version)
		return v.keepsAllOf(old) || v.keepsAllOf(next)
	}
	if !keepsAFilm(old.Version) {
		t.Fatal("the film is not kept while neither box has its share of the next")
	}
	var symptom error
	if !keepsAFilm(old.Version, next.Version) {
		symptom = errors.New("once one box has its share of the next version, the venue keeps neither whole")
	}
	knownbug.Expect(t, "expected-file-is-dropped-before-its-next-has-come", symptom)
}

func TestKnownIssueAnUnchangedFileIsKeptWhileAnothersNextVersionComes(t *testing.T) {
	boxes := []roster.Member{{Box: "arena-1", DiskBytes: 200e6}}
	old := object.Record{Name: "safety/film", Version: 1, Size: 92e6}
	next := object.Record{Name: old.Name, Version: 3, Previous: old.Version, Size: old.Size}
	keepsFloorPlan := func(name object.Name) bool {
		floorPlan := object.Record{Name: name, Version: 2, Size: 3e6}
		v := newVenue(old, floorPlan, next)
		v.survey(t, boxes, 0, old.Version, floorPlan.Version)
		return v.keepsAllOf(floorPlan)
	}
	if !keepsFloorPlan("safety/exits") {
		t.Fatal("it is not kept even if its name sorts before the film's")
	}
	var symptom error
	if !keepsFloorPlan("safety/plan") {
		symptom = errors.New("the film's two versions leave no room for a name that sorts after theirs")
	}
	knownbug.Expect(t, "old-version-crowds-out-an-expected-file", symptom)
}
