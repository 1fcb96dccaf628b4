package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/object"
)

// filesByIndex lists the files under a prefix by FirstFile, with the highest deletion that it told of, and counts its calls.
func (s *site) filesByIndex(prefix string) (files []object.Name, newestDeletion object.Version, calls int) {
	for after := ""; ; calls++ {
		r, ok, passed := s.FirstFile(prefix, after)
		newestDeletion = max(newestDeletion, passed)
		switch {
		case !ok:
			return files, newestDeletion, calls
		case r.Deleted:
			newestDeletion = max(newestDeletion, r.Version)
		default:
			files = append(files, r.Name)
		}
		after = string(r.Name)
	}
}

func (s *site) hasTrueIndex(prefix string) {
	s.t.Helper()
	var want []object.Name
	var wantDeletion object.Version
	for _, r := range s.List(prefix, "", anyCount) {
		if r.Deleted {
			wantDeletion = max(wantDeletion, r.Version)
		} else {
			want = append(want, r.Name)
		}
	}
	got, deletion, _ := s.filesByIndex(prefix)
	if !slices.Equal(got, want) || deletion < wantDeletion || deletion > s.Position() {
		s.t.Fatalf("at %d the index gives %v and deletion %d, where there are %v and %d", s.Position(), got, deletion, want, wantDeletion)
	}
}

func TestAFoldersDeletionsAreSteppedOverOnlyOnce(t *testing.T) {
	const pages = 4
	s := newSiteOf(t, Format6)
	for i := range pages * rowsPerView {
		s.delete(fmt.Sprint("holds/", i))
	}
	s.put("holds/last", 1)
	for _, mostCalls := range []int{pages + 1, 1} {
		if files, _, calls := s.filesByIndex("app/holds/"); len(files) != 1 || calls > mostCalls {
			t.Errorf("it found %v in %d calls", files, calls)
		}
		s.put("holds/5", 1)
		s.delete("holds/5")
	}
}

func TestAFoldersIndexFollowsEveryKindOfEntry(t *testing.T) {
	for seed := range *churnSeeds {
		c := churn{site: newSiteOf(t, Format6), random: rand.New(rand.NewPCG(seed, 1))}
		for range 300 {
			c.step()
			c.hasTrueIndex("app/")
			c.hasTrueIndex("app/k1")
		}
	}
}

func TestAFoldersIndexHasTheFilesOfAReleaseThatIsNotSettled(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.delete("tiles/last")
	s.hasTrueIndex("app/tiles/")
	s.deployLarge(s.stageTiles(manyFiles, 1))
	s.hasTrueIndex("app/tiles/")
}

func TestAFolderWithMoreFilesThanItsIndexHoldsIsListedWhole(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.delete("last")
	s.hasTrueIndex("app/")
	for i := range maxIndexedFiles + 10 {
		s.put(fmt.Sprint("file", i), 1)
	}
	s.hasTrueIndex("app/")
	if held := len(s.folders.all[0].files); held != maxIndexedFiles {
		t.Errorf("its index has %d", held)
	}
}
