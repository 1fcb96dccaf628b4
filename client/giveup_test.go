//go:build linux

package client

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
)

func TestOnlyThisNetworksWritesAreGivenUpAndNoneIsForgottenUnanswered(t *testing.T) {
	var mu sync.Mutex
	var asked []string
	status := http.StatusServiceUnavailable
	box := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		asked = append(asked, r.Header.Get(headerWriteID)+" "+r.RequestURI)
		w.Header().Set("Content-Type", "application/problem+json")
		if strings.Contains(r.URL.Path, "forbidden") {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		w.WriteHeader(status)
	}))
	defer box.Close()
	dir := t.TempDir()
	c, err := New(Config{Boxes: []string{box.URL}, Token: "mine", DoubtsDir: dir})
	if err != nil {
		t.Fatal(err)
	}
	giveUp := func(answer int) ([]string, error) {
		mu.Lock()
		status = answer
		asked = nil
		mu.Unlock()
		err := c.GiveUp(t.Context())
		mu.Lock()
		defer mu.Unlock()
		return slices.Sorted(slices.Values(asked)), err
	}
	for id, text := range map[string]noteText{
		"samebox":   {Name: "live/a", Box: box.URL, TokenHash: shortHash("another")},
		"sametoken": {Name: "b", Box: "https://live.example", TokenHash: shortHash("mine")},
		"stranger":  {Name: "live/c", Box: "https://other.example", TokenHash: shortHash("another")},
		"refused":   {Name: "forbidden/d", Box: box.URL},
	} {
		noteWrite(dir, id, text).end(false, true)
	}
	defer noteWrite(dir, "awaited", noteText{Name: "live/e", Box: box.URL}).end(false, false)
	c.boxes.noteDoubt("live/f", "unnoted", c.boxes.given[0])

	if _, err := giveUp(http.StatusServiceUnavailable); err == nil {
		t.Error("it succeeded with no leader")
	}
	want := []string{"refused /-/give-up/forbidden/d", "samebox /-/give-up/live/a", "sametoken /-/give-up/b?host=live.example", "unnoted /-/give-up/live/f"}
	if got, err := giveUp(http.StatusNoContent); err != nil || !slices.Equal(got, want) {
		t.Errorf("it asked for %q, and said %v", got, err)
	}
	if got, err := giveUp(http.StatusNoContent); err != nil || !slices.Equal(got, want[:1]) {
		t.Errorf("the next call asked for %q, and said %v", got, err)
	}
}
