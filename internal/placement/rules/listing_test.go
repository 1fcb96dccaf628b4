package rules

import (
	"fmt"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestOnlyFoldersThatAreReadAreListed(t *testing.T) {
	var catalogue []object.Name
	for folder, count := range map[string]int{"a/": 50_000, "b/": 200, "b/100/": 50_000, "c/": 50_000} {
		for i := range count {
			catalogue = append(catalogue, object.Name(fmt.Sprint(folder, i)))
		}
	}
	slices.Sort(catalogue)
	walked := 0
	listing := NewListing(func(after object.Name, limit int) []object.Name {
		at, _ := slices.BinarySearch(catalogue, after+"\x00")
		walked += limit
		return catalogue[at:min(at+limit, len(catalogue))]
	})

	var listed []object.Name
	for range 1000 {
		listed = append(listed, listing.Read("b/7")...)
	}
	if len(listed) != 200 || len(slices.Compact(listed)) != 200 || walked > 400 {
		t.Errorf("it walked %d names, to list %d of a folder's 200", walked, len(listed))
	}
	walked = 0
	for range 1000 {
		listing.Read("c/7")
	}
	if walked > maxListed {
		t.Errorf("it walked %d names of one large folder", walked)
	}
}

func TestReadsInEverNewFoldersListOnlyAFewNamesEach(t *testing.T) {
	const reads = 10_000
	walked := 0
	listing := NewListing(func(after object.Name, limit int) []object.Name {
		walked += limit
		return slices.Repeat([]object.Name{after + "x"}, limit)
	})
	for i := range reads {
		listing.Read(object.Name(fmt.Sprint(i, "/7")))
	}
	if walked < paidPerRead*reads || walked > savedNames+listedPerRead+paidPerRead*reads {
		t.Errorf("%d reads had %d names walked", reads, walked)
	}
}
