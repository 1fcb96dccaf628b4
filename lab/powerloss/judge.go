package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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
		history, names[e.Name] = append(history, e), true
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

// violations takes a history in the order of its answers, and the reads made once all was calm.
func violations(history, last []event) (broken []error) {
	report := func(what string, e event) { broken = append(broken, fmt.Errorf("%s: %+v", what, e)) }
	writes := map[string][]event{}
	sums := map[numbered]string{} // empty for a deletion
	var acks []event
	for _, e := range history {
		if e.Op != http.MethodGet {
			writes[e.Name] = append(writes[e.Name], e)
		}
		if e.acknowledged() {
			acks, sums[numbered{e.Name, e.Version}] = append(acks, e), e.Sum
		}
	}
	slices.SortFunc(acks, func(a, b event) int { return cmp.Compare(a.Version, b.Version) })
	for i, latestStart := 1, int64(0); i < len(acks); i++ {
		before, e := acks[i-1], acks[i]
		latestStart = max(latestStart, before.StartMs)
		if oneRelease := e.Op == opDeploy && before.Op == opDeploy && e.StartMs == before.StartMs; e.EndMs < latestStart || e.Version == before.Version && !oneRelease {
			report("numbered twice or out of order", e)
		}
	}

	type view struct{ client, name string }
	seen, seenByAny := map[view]int64{}, map[string]int64{}
	for i, e := range slices.Concat(history, last) {
		calm := i >= len(history)
		if answered := e.Status == http.StatusOK || e.Status == http.StatusNotFound; e.Op != http.MethodGet || !answered {
			if calm {
				report("refused when all was calm", e)
			}
			continue
		}
		if sum, known := sums[numbered{e.Name, e.Version}]; known && sum != e.Sum {
			report("not that version's bytes", e)
		} else if !known && (e.Version > 0 || e.Sum != "") {
			if !slices.ContainsFunc(writes[e.Name], func(w event) bool { return w.Sum == e.Sum && (w.Status == 0 || w.Status >= 500) }) {
				report("nobody wrote this", e)
			}
			sums[numbered{e.Name, e.Version}] = e.Sum
		}
		// A deletion's 404 is never marked stale, so only the last reads can be held to the deadline.
		if mayBeOld := e.Stale || e.Status == http.StatusNotFound && e.Version > 0; calm || !mayBeOld {
			if slices.ContainsFunc(writes[e.Name], func(w event) bool {
				return w.acknowledged() && w.Version > e.Version && (calm || w.EndMs+visibleMs < e.StartMs)
			}) {
				report("an acknowledged write is missing", e)
			}
		}
		v := view{e.Client, e.Name}
		if strings.HasPrefix(e.Client, byCookie) && strings.HasPrefix(e.Name, releaseBucket) {
			v.name = releaseBucket // every release changes every file
		}
		if calm && e.Version < seenByAny[e.Name] || !calm && e.Version < seen[v] {
			report("went backwards", e)
		}
		seen[v], seenByAny[e.Name] = max(seen[v], e.Version), max(seenByAny[e.Name], e.Version)
	}
	return broken
}
