package writes

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// CommitAll runs a commit that changes many names at once, in its turn among the open writes of each.
// Only names that have any take a place, or one release would push all else out of the memory of commits.
// So a release can't tell whether it is outdated, and is refused if its client has left.
func (q *Queue) CommitAll(client context.Context, names []object.Name, token string, commit func() error) error {
	var turns []*Turn
	for _, name := range q.busyAmong(names) {
		turn := q.JoinWhole(client, name, token, time.Now())
		defer turn.Done()
		turns = append(turns, turn)
	}
	for _, turn := range turns {
		if err := turn.Await(); err != nil {
			return err
		}
	}
	if err := api.CheckAwaited(client); err != nil {
		return err
	}
	if err := commit(); err != nil {
		return err
	}
	for _, turn := range turns {
		turn.Committed()
	}
	return nil
}

// busyAmong is sorted, so that two releases can't each hold a turn that the other waits for.
func (q *Queue) busyAmong(names []object.Name) (busy []object.Name) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, name := range names {
		if len(q.byName[name]) > 0 {
			busy = append(busy, name)
		}
	}
	slices.Sort(busy)
	return busy
}
