package origin

import (
	"io"
	"net/http"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestARestartBringsBackNoLifetimeThatTheOriginHasShortened(t *testing.T) {
	lifetime := "max-age=600"
	sentWhole := 0
	r, box := newPuller(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Etag", `"1"`)
		if r.Header.Get("If-None-Match") != "" {
			w.WriteHeader(http.StatusNotModified) // with no lifetime
			return
		}
		sentWhole++
		w.Header().Set("Cache-Control", lifetime)
		io.WriteString(w, "soup")
	})
	var rec object.Record
	pull := func() verdict {
		v, err := r.pull(t.Context(), question{name: menu}, rec)
		if err != nil {
			t.Fatal(err)
		}
		rec, _ = box.Newest(menu)
		return v
	}
	first := pull().Version
	pull()
	if sentWhole != 1 {
		t.Error("a box that remembers the lifetime fetched the file again")
	}
	lifetime = "max-age=30"
	r.sentAgain.Purge()
	for range 2 {
		if v := pull(); v.Version != first || v.For > 30*time.Second || v.CacheControl != lifetime || sentWhole != 2 {
			t.Errorf("it got %+v, after %d whole answers", v, sentWhole)
		}
	}
}
