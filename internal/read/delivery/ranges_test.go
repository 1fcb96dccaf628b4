package delivery_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// play reads one of a clip's ranges.
func (r *rig) play(at roster.Box, clip object.Record, n, rangeBytes int64) outcome {
	r.t.Helper()
	o := r.try(at, api.Query{Name: clip.Name, Span: only(n*rangeBytes, rangeBytes)})
	if o.err != nil {
		r.t.Fatalf("reading range %d of %s at %s: %v", n, clip.Name, at, o.err)
	}
	return o
}

func TestAClipFollowsItsViewersTrainToTheNextStation(t *testing.T) {
	scenario(t, line(3, 2), func(r *rig) {
		const rangeBytes, riders, trips = object.PieceBytes, 4, 24
		// The floor is at a. Riders go back and forth between b and c, and take one range at each stop.
		var clips []object.Record
		for i := range riders {
			clips = append(clips, r.publish(object.Name(fmt.Sprint("c/", i)), trips*rangeBytes, "a0"))
		}
		// Until a site is known to be the next station, it is told of ranges only now and then. These count toward that.
		practice := r.publish("c/practice", 2*rangeBytes, "a0")
		stop := func(n int) roster.Box { return []roster.Box{"b0", "c1"}[n%2] }
		for n := range 600 {
			r.play(stop(n), practice, 0, rangeBytes)
			time.Sleep(time.Second)
			r.play(stop(n+1), practice, 1, rangeBytes)
			time.Sleep(10 * time.Second)
		}

		left := 0
		for n := range trips {
			for i, clip := range clips {
				o := r.play(stop(n), clip, int64(n), rangeBytes)
				// The first rider off each train is the only sign of the others.
				if n >= trips/2 && i > 0 && o.Source == api.FromRemote {
					left++
				}
				time.Sleep(300 * time.Millisecond)
			}
		}
		if left > 0 {
			t.Errorf("%d ranges were not in the station before their viewers", left)
		}
	})
}

func TestTheTilesBesideOneThatIsReadAreBroughtIntoTheSite(t *testing.T) {
	scenario(t, line(2, 2), func(r *rig) {
		const tileBytes, areas = object.ChunkBytes, 40
		atlas := r.publish("m/city", areas*object.PieceBytes, "a0")
		left := 0
		for area := int64(1); area < areas; area++ {
			// They go backwards, so that none is the range after another.
			for tile := int64(object.PieceChunks - 1); tile >= 0; tile-- {
				o := r.play("b0", atlas, area*object.PieceChunks+tile, tileBytes)
				if area >= areas/2 && o.Source == api.FromRemote {
					left++
				}
				time.Sleep(time.Second)
			}
		}
		if left > areas/2*3/2 {
			t.Errorf("%d tiles of %d areas came from another site, where one of each had to", left, areas/2)
		}
	})
}
