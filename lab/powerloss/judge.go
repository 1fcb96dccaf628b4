package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// visibleMs is how long after an acknowledgement a read must have that version, or be marked stale.
const visibleMs = 10_000

// judge reads every name of churn's history once more at every box, and holds the whole against the promises.
func judge(client *http.Client, from io.Reader, urls []string) error {
	var history []event
	names := map[string]bool{}
	for lines := json.NewDecoder(from); lines.More(); {
		var e event
		if err := lines.Decode(&e); err != nil {
			return err
		}
		history = append(history, e)
		names[e.Name] = true
	}
	last := make([]event, len(names)*len(urls))
	var reads errgroup.Group
	reads.SetLimit(atOnce)
	next := 0
	for name := range names {
		for _, url := range urls {
			e := &last[next]
			next++
			reads.Go(func() error {
				*e, _ = ask(client, http.MethodGet, url, name, "", http.Header{})
				return nil
			})
		}
	}
	_ = reads.Wait() // a read that failed is in its event
	broken := violations(history, last)
	fmt.Printf("%d requests, %d last reads of %d names, %d violations\n", len(history), len(last), len(names), len(broken))
	return errors.Join(broken...)
}

type numbered struct {
	name    string
	version int64
}

// A view is what one client has seen of one name.
type view struct{ client, name string }

// An audit goes through a history once, and collects the promises that it breaks.
type audit struct {
	writes map[string][]event // by name, acknowledged or not
	// sums has the hash of each version that was acknowledged or read. It is empty for a deletion.
	sums      map[numbered]string
	seen      map[view]int64
	seenByAny map[string]int64
	broken    []error
}

// violations takes a history in the order of its answers, and the reads made once all was calm.
func violations(history, last []event) []error {
	a := audit{writes: map[string][]event{}, sums: map[numbered]string{}, seen: map[view]int64{}, seenByAny: map[string]int64{}}
	var acks []event
	for _, e := range history {
		if e.Op != http.MethodGet {
			a.writes[e.Name] = append(a.writes[e.Name], e)
		}
		if e.acknowledged() {
			acks = append(acks, e)
			a.sums[numbered{e.Name, e.Version}] = e.Sum
		}
	}
	a.checkOrder(acks)
	for _, e := range history {
		if e.answeredRead() {
			a.checkReadUnderFaults(e)
		}
	}
	for _, e := range last {
		a.checkLastRead(e)
	}
	return a.broken
}

func (a *audit) report(what string, e event) {
	a.broken = append(a.broken, fmt.Errorf("%s: %+v", what, e))
}

func (e event) answeredRead() bool {
	return e.Op == http.MethodGet && (e.Status == http.StatusOK || e.Status == http.StatusNotFound)
}

// checkOrder requires that only the files of one release share a number,
// and that a write which ended before another began has the lower.
func (a *audit) checkOrder(acks []event) {
	slices.SortFunc(acks, func(a, b event) int { return cmp.Compare(a.Version, b.Version) })
	var latestStartMs int64 // of those with lower numbers
	for i := 1; i < len(acks); i++ {
		before := acks[i-1]
		e := acks[i]
		latestStartMs = max(latestStartMs, before.StartMs)
		oneRelease := e.Op == opDeploy && before.Op == opDeploy && e.StartMs == before.StartMs
		numberedTwice := e.Version == before.Version && !oneRelease
		if numberedTwice || e.EndMs < latestStartMs {
			a.report("numbered twice or out of order", e)
		}
	}
}

func (a *audit) checkReadUnderFaults(read event) {
	a.checkBytes(read)
	// A deletion's 404 is never marked stale, so only the last reads can be held to the deadline.
	mayBeOld := read.Stale || read.Status == http.StatusNotFound && read.Version > 0
	if !mayBeOld && a.lacksWrite(read, read.StartMs-visibleMs) {
		a.report("an acknowledged write is missing", read)
	}
	if read.Version < a.seen[viewOf(read)] {
		a.report("went backwards", read)
	}
	a.remember(read)
}

// checkLastRead requires an answer, as new as anything that anyone has written or seen.
func (a *audit) checkLastRead(read event) {
	if !read.answeredRead() {
		a.report("refused when all was calm", read)
		return
	}
	a.checkBytes(read)
	if a.lacksWrite(read, math.MaxInt64) {
		a.report("an acknowledged write is missing", read)
	}
	if read.Version < a.seenByAny[read.Name] {
		a.report("went backwards", read)
	}
	a.remember(read)
}

// checkBytes requires a version's own bytes. One that was never acknowledged must come from a write whose outcome is unknown.
func (a *audit) checkBytes(read event) {
	version := numbered{read.Name, read.Version}
	sum, known := a.sums[version]
	neverWritten := read.Version <= 0 && read.Sum == ""
	switch {
	case known && sum != read.Sum:
		a.report("not that version's bytes", read)
	case !known && !neverWritten:
		mayBeIt := func(w event) bool {
			return w.Sum == read.Sum && (w.Status == 0 || w.Status >= http.StatusInternalServerError)
		}
		if !slices.ContainsFunc(a.writes[read.Name], mayBeIt) {
			a.report("nobody wrote this", read)
		}
		a.sums[version] = read.Sum
	}
}

// lacksWrite reports whether a newer version than the read's was acknowledged before some time.
func (a *audit) lacksWrite(read event, beforeMs int64) bool {
	return slices.ContainsFunc(a.writes[read.Name], func(w event) bool {
		return w.acknowledged() && w.Version > read.Version && w.EndMs < beforeMs
	})
}

func (a *audit) remember(read event) {
	v := viewOf(read)
	a.seen[v] = max(a.seen[v], read.Version)
	a.seenByAny[read.Name] = max(a.seenByAny[read.Name], read.Version)
}

// viewOf gives a client with cookies one view of all a release's files, since every release changes every file.
func viewOf(read event) view {
	if strings.HasPrefix(read.Client, byCookie) && strings.HasPrefix(read.Name, releaseBucket) {
		return view{read.Client, releaseBucket}
	}
	return view{read.Client, read.Name}
}
