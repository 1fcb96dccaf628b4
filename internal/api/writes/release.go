package writes

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// CommitAll runs a commit that changes many names of a bucket at once. It has one Turn, which stands in the line of each.
// It is refused if its client leaves before that turn comes, since that client may have gone on to another box.
func (q *Queue) CommitAll(client context.Context, bucket string, names []object.Name, token string, commit func() error) error {
	sorted := slices.Sorted(slices.Values(names))
	q.mu.Lock()
	t := q.joinLocked(client, object.Name(bucket))
	t.releases = sorted
	t.token = token
	t.isWhole = true
	t.isOutdated = true
	q.mu.Unlock()
	defer t.Done()
	if err := t.wait(0, committing); err != nil {
		return cmp.Or(api.CheckAwaited(client), err)
	}
	if err := commit(); err != nil {
		return err
	}
	t.Committed()
	return nil
}

// lineLocked gives the turns that t must keep its order with, and t among them, in order of arrival.
// Two releases of a bucket are in one line whatever their names, since each replaces the other.
func (t *Turn) lineLocked() []*Turn {
	byName := t.queue.byName
	var others []*Turn
	if t.isRelease() {
		for name, turns := range byName {
			if t.covers(name) {
				others = append(others, turns...)
			}
		}
	} else {
		for _, release := range byName[object.Name(t.name.Bucket())] {
			if release.covers(t.name) {
				others = append(others, release)
			}
		}
	}
	if others == nil {
		return byName[t.name]
	}
	line := append(others, byName[t.name]...)
	slices.SortFunc(line, compareArrivals)
	return line
}

func (t *Turn) isRelease() bool { return t.releases != nil }

func (t *Turn) covers(name object.Name) bool {
	_, found := slices.BinarySearch(t.releases, name)
	return found
}

// mayPassLocked reports whether t has waited long enough for a release that is itself waiting. That may be for
// another name's long line, and so outlast t's time in which to commit.
func (t *Turn) mayPassLocked(earlier *Turn, now time.Time) bool {
	return earlier.isRelease() && earlier.state != committing && t.hasWaitedEnoughLocked(now)
}
