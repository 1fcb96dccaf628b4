package rules

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestNamesAreKinByFolderByParentAndByShape(t *testing.T) {
	thumb := KinOf("news/story/0012/thumb.webp")
	for name, want := range map[object.Name][kinships]bool{
		"news/story/0012/body.json": {inFolder: true, inParent: true},
		"news/story/345/thumb.webp": {inParent: true, inShape: true},
		"news/story/index.json":     {},
		"thumb":                     {},
	} {
		for kinship, hash := range KinOf(name) {
			if (hash == thumb[kinship]) != want[kinship] {
				t.Errorf("%s: kinship %d is %v", name, kinship, !want[kinship])
			}
		}
	}
}

func TestOneReadInANewFolderMakesItsOtherNamesLikelyIfThatIsHowFoldersAreRead(t *testing.T) {
	const (
		shops = 300
		items = 8
	)
	l := newLead(math.MaxInt)
	item := func(shop, i int) object.Piece { return piece(1+shop*items+i, 0) }
	for shop := range shops {
		for i := range items {
			f := factsOf(item(shop, i))
			f.Kin = KinOf(object.Name(fmt.Sprintf("shops/%d/%d.webp", shop, i)))
			l.List(f, 0)
		}
	}
	for shop := range shops / 4 {
		for i := range items {
			l.read(item(shop, i), true)
		}
	}
	l.read(item(shops-1, 0), true)
	if times := l.expected(item(shops-1, 1)) / l.expected(item(shops-2, 1)); times < 5 {
		t.Errorf("they are expected %.1f times as often as another folder's", times)
	}
}

func TestFamiliesAreCountedAsTheEntriesStandAndOutlastARestart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	l := newLead(20)
	for i := range 30_000 {
		p := piece(1+random.IntN(5)*100_000+random.IntN(40), random.IntN(2))
		switch random.IntN(8) {
		case 0:
			l.List(factsOf(p), l.now)
		case 1:
			l.Heard(p, 1)
		case 2:
			if i%16 == 0 {
				delete(l.held, p)
				l.Forget(p)
			}
		case 3:
			if l.Knows(p) {
				l.Inherit(p, factsOf(piece(int(p.Version)+40, p.Index)), l.now)
			}
		default:
			l.read(p, true)
		}
	}
	restarted := newLead(20)
	if !restarted.Restore(l.Save(l.now).Encode(), 0) || restarted.families != l.families {
		t.Error("the counts differ from those made afresh")
	}
}

func TestASiteWithAFloorCopyTellsOthersOfItsReads(t *testing.T) {
	for _, floorInSite := range []bool{true, false} {
		f := factsOf(piece(1, 0))
		f.Lead = false
		f.FloorInSite = floorInSite
		news := newLead(1).Read(Reading{Piece: f.Piece, Chunks: whole, Start: whole, ByClient: true}, func() Facts { return f }, 0)
		if news.IsRead != floorInSite {
			t.Errorf("with a floor copy in the site %v, a box that is not the lead tells: %v", floorInSite, news.IsRead)
		}
	}
}
