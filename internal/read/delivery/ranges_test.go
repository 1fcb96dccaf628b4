package delivery_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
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
		const (
			rangeBytes    = 2 * object.PieceBytes
			rangesPerStop = 4
			riders        = 3
			stops         = 12
		)
		// The floor is at a, and trains go back and forth between b and c.
		stations := []roster.Box{"b0", "c1"}
		// Until a site is known to be the next station, it is told of ranges only now and then.
		const trailerRangeBytes = 3 * object.ChunkBytes
		trailer := r.publish("t/trailer", 3*trailerRangeBytes, "a0")
		for trip := range 500 {
			r.play(stations[trip%2], trailer, 0, trailerRangeBytes)
			time.Sleep(time.Second)
			r.play(stations[trip%2], trailer, 1, trailerRangeBytes)
			time.Sleep(time.Second)
			r.play(stations[(trip+1)%2], trailer, 2, trailerRangeBytes)
			time.Sleep(10 * time.Second)
		}

		var clips []object.Record
		for i := range riders {
			clips = append(clips, r.publish(object.Name(fmt.Sprint("c/", i)), stops*rangesPerStop*rangeBytes, "a0"))
		}
		late := 0
		for n := range int64(stops * rangesPerStop) {
			stop := n / rangesPerStop
			for i, clip := range clips {
				o := r.play(stations[stop%2], clip, n, rangeBytes)
				// The first rider off a train is the only sign of the others.
				if i > 0 && stop >= stops/2 && o.Source == api.FromRemote {
					late++
				}
				time.Sleep(300 * time.Millisecond)
			}
		}
		if late > 0 {
			t.Errorf("%d ranges were not in the station before their viewers", late)
		}
	})
}

func TestTheTilesBesideOneThatIsReadAreBroughtIntoTheSite(t *testing.T) {
	scenario(t, line(2, 2), func(r *rig) {
		const (
			tileBytes = object.ChunkBytes
			areas     = 40
		)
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

func TestADownloadFromASiteMateLeavesLittleInTheirLinksQueues(t *testing.T) {
	scenario(t, line(1, 2), func(r *rig) {
		bundle := r.publish("b/bundle", 100*object.ChunkBytes, "a0")
		var sent atomic.Int64
		r.world.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindChunkData && len(m.Body) == object.ChunkBytes {
				sent.Add(1)
			}
			return true
		})
		answer, err := r.boxes["a1"].Reader.Open(r.t.Context(), api.Query{Name: bundle.Name})
		if err != nil {
			r.t.Fatal(err)
		}
		defer answer.Rest.Close()
		for taken := int64(1); taken < 100; taken++ {
			time.Sleep(10 * time.Millisecond) // for whatever has been asked for to be sent
			if ahead := sent.Load() - taken; ahead > 20 || taken > 20 && ahead > 12 {
				r.t.Fatalf("with %d chunks taken, %d more had been sent", taken, ahead)
			}
			if _, err := answer.Rest.Next(); err != nil {
				r.t.Fatal(err)
			}
		}
	})
}

func TestAShortReadIsAskedForWhole(t *testing.T) {
	scenario(t, line(1, 2), func(r *rig) {
		const chunks = 32
		bundle := r.publish("b/bundle", chunks*object.ChunkBytes, "a0")
		var sent atomic.Int64
		r.world.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindChunkData && len(m.Body) == object.ChunkBytes {
				sent.Add(1)
			}
			return true
		})
		answer, err := r.boxes["a1"].Reader.Open(r.t.Context(), api.Query{Name: bundle.Name})
		if err != nil {
			r.t.Fatal(err)
		}
		defer answer.Rest.Close()
		time.Sleep(10 * time.Millisecond)
		if sent.Load() != chunks {
			r.t.Errorf("%d chunks of %d were sent in answer to the first request", sent.Load(), chunks)
		}
	})
}

func TestAClipFollowsRidersWhoTakeOneRangeAtEachStop(t *testing.T) {
	scenario(t, line(3, 2), func(r *rig) {
		const (
			rangeBytes = object.PieceBytes
			riders     = 4
			trips      = 24
		)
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
