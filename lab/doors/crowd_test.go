package doors

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
)

// crowdedNames are about three times as many as a box can ask about in an excerpt's life.
const crowdedNames = 1200

// askInWaves asks 400 a second, which is within what a box lets wait at once.
func (s *scene) askInWaves(probes []probe) []outcome {
	const wave = 100
	got := make([]outcome, len(probes))
	var waves sync.WaitGroup
	for first := 0; first < len(probes); first += wave {
		waves.Go(func() { copy(got[first:], s.late.askAll(probes[first:min(first+wave, len(probes))])) })
		time.Sleep(time.Second / 4)
	}
	waves.Wait()
	return got
}

func TestALateBoxServesAnyNumberOfUnchangedNamesAndNoneThatHasChanged(t *testing.T) {
	playScene(t, func(s *scene) {
		var files []object.Record
		var probes []probe
		for i := range crowdedNames {
			rec := s.publish(object.Name(fmt.Sprint("blue/tile", i)), false)
			files = append(files, rec)
			probes = append(probes, probe{method: "GET", host: address, path: "/" + string(rec.Name)})
		}
		time.Sleep(version.VisibleIn)
		s.askInWaves(probes)
		s.starve(s.laggards())
		// Each round changes a few more, by each way in which a name can change.
		const changedInARound = 30
		for round := range 3 {
			changed := (round + 1) * changedInARound
			for i := round * changedInARound; i < changed; i += 3 {
				files[i] = s.publish(files[i].Name, false)
				s.remove(files[i+1].Name)
				_, err := s.at.Publisher.Erase(s.Context(), files[i+2].Name, files[i+2].Version)
				s.must(err)
			}
			for range 5 { // the crowd stays, so that the box goes on from what it has been told
				s.late.askAll(probes[len(probes)-1:])
				time.Sleep(version.VisibleIn / 5)
			}
			refused := 0
			for i, got := range s.askInWaves(probes) {
				isGone := i < changed && i%3 != 0
				switch {
				case got.status == http.StatusServiceUnavailable:
					refused++
				case isGone && got.status != http.StatusNotFound:
					s.Errorf("%s is gone, and got %+v", probes[i], got)
				case !isGone && (got.status != http.StatusOK || got.version != fmt.Sprint(files[i].Version)):
					s.Errorf("%s got %+v, and not version %d", probes[i], got, files[i].Version)
				}
			}
			if refused > 0 {
				s.Errorf("%d reads were refused in round %d", refused, round)
			}
		}
		s.configure("blue", object.BucketChange{Private: new(true)})
		time.Sleep(version.VisibleIn)
		for i, got := range s.askInWaves(probes) {
			if got.status < http.StatusBadRequest {
				s.Fatalf("%s is private, and got %+v", probes[i], got)
			}
		}
	})
}
