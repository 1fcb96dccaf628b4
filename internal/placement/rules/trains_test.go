package rules

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A station is one site's Trains, and the riders who play clips there and next door.
type station struct {
	*Trains
	now   time.Duration
	clips object.Version
}

func segment(clip object.Version, n int64) Range {
	const segmentBytes = 1e6
	return Range{Version: clip, Span: object.Span{Offset: n * segmentBytes, Length: segmentBytes}}
}

// train has riders begin a clip each in another site, and the first few of them go on with it here.
// It returns the predictions that the first arrival drew.
func (s *station) train(from roster.Site, playing, coming int) (predictions []Prediction) {
	s.now += time.Minute
	first := s.clips + 1
	for range playing {
		s.clips++
		s.Heard(from, segment(s.clips, 0), s.now)
	}
	s.now += time.Second
	for i := range object.Version(coming) {
		_, drawn := s.Read(segment(first+i, 1), s.now)
		if i == 0 {
			predictions = drawn
		}
	}
	return predictions
}

func TestOneArrivalForetellsTheRestOfItsTrainAsFarAsItHasBefore(t *testing.T) {
	s := &station{Trains: NewTrains(1)}
	for range 30 {
		s.train("halt", 10, 8)
		s.train("stadium", 40, 2)
	}

	predictions := s.train("halt", 10, 8)
	if len(predictions) != 9 || predictions[0].Chance < 0.5 {
		t.Errorf("nearly all of a halt's viewers come here, and the first drew %v", predictions)
	}
	if predictions := s.train("stadium", 40, 2); len(predictions) > 0 {
		t.Errorf("few of a stadium's viewers come here, and the first drew %v", predictions)
	}
}

func TestARangeIsNoArrivalIfItFollowsOneThatWasReadHereOrLongAgo(t *testing.T) {
	s := &station{Trains: NewTrains(1)}
	s.Heard("halt", segment(1, 0), 0)
	s.Heard("halt", segment(2, 0), 0)
	s.Read(segment(1, 0), 0)

	if r, _ := s.Read(segment(1, 1), time.Second); r.Trail >= trailSteps {
		t.Errorf("a viewer who stayed here has the trail %d", r.Trail)
	}
	if r, _ := s.Read(segment(2, 1), 2*longestRide); r.Trail != 0 {
		t.Errorf("a seek long after any ride has the trail %d", r.Trail)
	}
}

func TestAViewerIsExpectedAfterARideIfThoseWhoCameTheSameWayWentOnHere(t *testing.T) {
	s := &station{Trains: NewTrains(1)}
	var toward, away float64
	for range 40 {
		s.clips += 2
		coming := segment(s.clips, 0)
		coming.Trail = trailFrom("west")
		leaving := segment(s.clips+1, 0)
		leaving.Trail = trailFrom("here")
		toward = s.Heard("halt", coming, s.now)
		away = s.Heard("halt", leaving, s.now)
		s.now += 2 * time.Minute
		if r, _ := s.Read(segment(s.clips, 1), s.now); r.Trail != trailFrom("halt") {
			t.Fatalf("a viewer from the halt has the trail %d", r.Trail)
		}
	}
	if toward < 0.8 || away != 0 {
		t.Errorf("a viewer who is coming has a chance of %.2f, and one who is going away %.2f", toward, away)
	}
}

func TestASiteTellsOnlyAFewOthersHoweverManySendItRiders(t *testing.T) {
	s := &station{Trains: NewTrains(1)}
	nearest := func() []roster.Site { return []roster.Site{"mall"} }
	for i := range 500 {
		s.train("halt", 1, 1)
		s.train(roster.Site(fmt.Sprint("site", i)), 1, 1)
	}

	audience := s.Audience(nearest)
	if len(audience) > maxNeighbours+1 || len(s.sources) > maxSources {
		t.Errorf("it tells %d sites, and listens to %d", len(audience), len(s.sources))
	}
	if !slices.Contains(audience, "halt") || !slices.Contains(audience, "mall") {
		t.Errorf("%v lacks the site that most riders come from, or the one that is being tried", audience)
	}
}
