package client

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"
)

func TestAWatchFollowsARewriteToAnotherFileOfTheSameRelease(t *testing.T) {
	var requests atomic.Int32
	site := serving(t, func(w http.ResponseWriter, _ *http.Request) {
		rule := "31"
		file := "early"
		if requests.Add(1) > 4 { // so the watch sees the first twice
			rule = "32"
			file = "late"
		}
		w.Header().Set(headerVersion, "30")
		w.Header().Set(headerRerouted, rule)
		w.Header().Set("Etag", file)
		w.Header().Set("Content-Length", strconv.Itoa(len(file)))
	})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var told []string
	for info := range clientOf(t, site).Watch(ctx, "board", WatchOptions{}) {
		told = append(told, info.ETag)
		if len(told) == 2 {
			break
		}
	}
	if !slices.Equal(told, []string{"early", "late"}) {
		t.Errorf("the watch told of %q", told)
	}
}
