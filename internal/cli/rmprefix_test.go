package cli

import (
	"encoding/json"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"harborline.example/tidewater/internal/client"
)

// A nameStore is as much of a box as rm --prefix needs.
type nameStore struct {
	mu    sync.Mutex
	names []string
	// header is on every answer, and listingHeader on listings.
	header, listingHeader map[string]string
	// cleansPaths is for a box behind a proxy, and ignoresDeletions for one behind a cache that answers them.
	cleansPaths, ignoresDeletions bool
}

func (s *nameStore) serve(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	asked := r.URL.Path
	if s.cleansPaths {
		asked = path.Clean(asked)
	}
	for name, value := range s.header {
		w.Header().Set(name, value)
	}
	w.Header().Set("Content-Type", "application/json")
	prefix, isListing := strings.CutPrefix(asked, "/-/list/")
	name, isOfVersions := strings.CutPrefix(asked, "/-/versions/")
	if r.Method == http.MethodDelete {
		s.names = slices.DeleteFunc(s.names, func(name string) bool { return "/"+name == asked && !s.ignoresDeletions })
		w.Header().Set("Tidewater-Version", "7")
		w.WriteHeader(http.StatusNoContent)
		return
	}
	var listed []client.Info
	for _, other := range s.names {
		if isListing && strings.HasPrefix(other, prefix) || isOfVersions && other == name {
			listed = append(listed, client.Info{Name: other, Version: 7})
		}
	}
	for name, value := range s.listingHeader {
		if isListing {
			w.Header().Set(name, value)
		}
	}
	_ = json.NewEncoder(w).Encode(map[string]any{"objects": listed}) // the command notices a failure
}

func TestRmPrefixDeletesJustItsNamesOrFails(t *testing.T) {
	all := []string{"docs/.env", "docs/a//b", "docs/a/b", "docs/old/a", "docs/old/b"}
	for scenario, c := range map[string]struct {
		box    *nameStore
		prefix string
		// deleted is nil if the command must fail, and delete nothing.
		deleted []string
	}{
		"plainly":                         {box: &nameStore{}, prefix: "docs/old/", deleted: all[3:]},
		"with nothing there":              {box: &nameStore{}, prefix: "docs/new/", deleted: []string{}},
		"with a star":                     {box: &nameStore{}, prefix: "docs/old/*"},
		"at a host name":                  {box: &nameStore{header: map[string]string{"Tidewater-Bucket": "docs"}}, prefix: "docs/old/"},
		"at a box that is behind":         {box: &nameStore{listingHeader: map[string]string{"Tidewater-Stale": "1"}}, prefix: "docs/old/"},
		"after a recovery":                {box: &nameStore{listingHeader: map[string]string{"Tidewater-Stale": "1", "Tidewater-Current": "1"}}, prefix: "docs/old/", deleted: all[3:]},
		"with a dot, behind a proxy":      {box: &nameStore{cleansPaths: true}, prefix: "docs/.", deleted: all[:1]},
		"with slashes, behind a proxy":    {box: &nameStore{cleansPaths: true}, prefix: "docs/a//"},
		"with slashes":                    {box: &nameStore{}, prefix: "docs/a//", deleted: all[1:2]},
		"though the deletions are hollow": {box: &nameStore{ignoresDeletions: true}, prefix: "docs/old/"},
	} {
		c.box.names = slices.Clone(all)
		_, err := run(t, c.box.serve, "rm", "--prefix", c.prefix, "--token", "token")
		deleted := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return slices.Contains(c.box.names, name) })
		if (err == nil) != (c.deleted != nil) || !slices.Equal(deleted, c.deleted) {
			t.Errorf("%s, it deleted %v, and gave: %v", scenario, deleted, err)
		}
	}
}
