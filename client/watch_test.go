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
		file := "aaaaaaaa"
		if requests.Add(1) > 4 { // so the watch sees the first twice
			rule = "32"
			file = "bbbbbbbb"
		}
		w.Header().Set(headerVersion, "30")
		w.Header().Set("Etag", `"30-c0ffee11`+file+"-r"+rule+`"`)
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
	if !slices.Equal(told, []string{`"30-c0ffee11aaaaaaaa-r31"`, `"30-c0ffee11bbbbbbbb-r32"`}) {
		t.Errorf("the watch told of %q", told)
	}
}

func TestAWatchFollowsAFolderToAnotherIndexOfTheSameRelease(t *testing.T) {
	const (
		first  = `"30-c0ffee11aaaaaaaa"`
		second = `"30-c0ffee11bbbbbbbb-r32"`
		third  = `"30-c0ffee11cccccccc-r33"`
	)
	tags := []string{
		first,
		`"30-c0ffee11aaaaaaaa-r31"`, // the same file, at a box that dates its path otherwise
		second,
		first, // at a box that is behind
		third,
	}
	var polls atomic.Int32
	site := serving(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Prefer") != "" {
			w.Header().Set(headerVersion, "31") // so that the next poll comes soon
			return
		}
		w.Header().Set(headerVersion, "30")
		w.Header().Set("Etag", tags[min(int(polls.Add(1)), len(tags))-1])
		w.Header().Set("Content-Length", "5")
	})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var told []string
	for info := range clientOf(t, site).Watch(ctx, "f/", WatchOptions{}) {
		told = append(told, info.ETag)
		if len(told) == 3 {
			break
		}
	}
	if !slices.Equal(told, []string{first, second, third}) {
		t.Errorf("the watch told of %q", told)
	}
}

func TestAWatchWaitsForTheVersionAfterItsOwnLastWhateverElseItsClientHasSeen(t *testing.T) {
	var newest atomic.Uint64
	newest.Store(1)
	rider := clientOf(t, serving(t, func(w http.ResponseWriter, r *http.Request) {
		if wanted := r.Header.Get(headerMinVersion); r.Header.Get("Prefer") != "" && wanted != "2" {
			t.Errorf("the watch waited for version %s", wanted)
		}
		w.Header().Set(headerVersion, strconv.FormatUint(newest.Load(), 10))
		w.Header().Set("Content-Length", "0")
	}))
	for info := range rider.Watch(t.Context(), "transit/board", WatchOptions{}) {
		if info.Version == 2 {
			return
		}
		newest.Store(2)
		rider.Remember("transit/board", 2)
	}
}
