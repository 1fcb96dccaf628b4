package read

import (
	"context"
	"errors"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/sys/sleep"
)

// Old versions are for boxes that are cut off. A box that is starved of CPU, or paused again and again, may be in reach of everything
// and only too slow to hear. So it takes silence for a cut only once it has had its turns at listening, and until then its reads wait.

const (
	// maxListening is as many as may wait at the gate. More than that is a flood, and is refused.
	maxListening = 512
	// listenPause is how often a waiting read looks again.
	listenPause = 100 * time.Millisecond
	// listenSpells is how many times over a box listens its fill, hearing of fresher boxes each time, before it owns that it can't keep up.
	listenSpells = 2
)

// freshOrCutOff waits until a starved box is fresh, or recovers, or has heard of nothing fresher for long enough to be cut off.
func (r *Reader) freshOrCutOff(ctx context.Context) (fresh bool, err error) {
	strain := r.Strain
	for spell, began := 1, time.Now(); !fresh && strain.Deaf(r.Catalog.Outdone()); fresh = r.Catalog.Fresh(ctx) {
		if !strain.Deaf(began) {
			spell, began = spell+1, time.Now()
		}
		if spell > listenSpells || !r.listen(ctx, listenPause) {
			return false, tooFarBehind()
		}
	}
	return fresh, nil
}

// serveOrCutOff is serveWhole, but a starved box keeps trying until it can believe that no copy is in reach. The read began at since.
func (r *Reader) serveOrCutOff(ctx context.Context, q api.Query, rec object.Record, fresh bool, since time.Time) (api.Answer, error) {
	strain := r.Strain
	for {
		answer, err := r.serveWhole(ctx, q, rec, fresh)
		if !errors.Is(err, locate.ErrUnreachable) || !strain.Deaf(since) || !strain.Deaf(r.Locator.SilentSince(rec)) {
			return answer, err
		}
		if _, ok := r.older(q, rec); !ok || !r.listen(ctx, retryPause) {
			return api.Answer{}, tooFarBehind()
		}
	}
}

// listen waits a moment, unless the box is flooded, or the client has left.
func (r *Reader) listen(ctx context.Context, pause time.Duration) bool {
	defer r.listening.Add(-1)
	return r.listening.Add(1) <= maxListening && !r.Strain.Gate.Shedding() && sleep.For(ctx, pause)
}
