package catalog

import (
	"slices"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestAKeyThatIsKeptOnlyByItsQueriesIsListedForDeletion(t *testing.T) {
	s := newSite(t, "https://old.example", 16*megabyte)
	for _, key := range []string{queryOf("a", 1), queryOf("a", 2), "b", queryOf("b", 1), queryOf("c", 1), "d"} {
		s.answers(s.pull(key, 100), 0)
	}
	s.answers(s.delete("c"), 0)
	var live []object.Name
	for page := s.ListWithQueries("app/", "", 1); len(page) > 0; page = s.ListWithQueries("app/", string(page[0].Name), 1) {
		if !page[0].Deleted {
			live = append(live, page[0].Name)
		}
	}
	if !slices.Equal(live, []object.Name{"app/a", "app/b", "app/d"}) {
		t.Errorf("it lists %q", live)
	}
}
