package parts

import (
	"context"
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// sweepEvery is how long an upload that is over may go on taking room.
const sweepEvery = 2 * time.Second

// Run ends the uploads that are over without a word to this box: their stagings were given up, or their tokens have ended.
func (s *Store) Run(ctx context.Context, hasTokenEnded func(id string) bool) error {
	for sleep.Tick(ctx, sweepEvery) {
		s.mu.Lock()
		uploads := slices.Collect(maps.Values(s.uploads))
		s.mu.Unlock()
		for _, u := range uploads {
			s.mu.Lock()
			isOpened := u.isOpened
			s.mu.Unlock()
			if hasTokenEnded(u.Token) || isOpened && s.stager.HasEnded(ctx, u.Name, object.StagingID(u.ID)) {
				s.expire(u)
			}
		}
	}
	return nil
}
