//go:build linux

package main

import "slices"

// An idle version settles at exactly three copies, so a moment must come, between the load's end and the last look, at which all have.
// A move makes a fourth copy before it lets one go. One that begins after that moment may be seen at the last look, if it is brief and new.
const (
	moveWithin = 25 // from a version's fourth copy until it has three again, and from the last look until none has four
	mostMoves  = 3  // of one version once the load has ended: one for each copy
)

// A journey is what has become of one upload's copies.
type journey struct {
	label        string
	files        map[[2]string]bool // the intact ones, by box and file
	taken, given []string           // the boxes that have made a fourth copy since the load ended, and those that have let one go
}

// wentBack is whether the last move undid earlier ones: it was from a box that had taken the version, to one that had given it.
func (trip *journey) wentBack() bool {
	if len(trip.taken) == 0 || len(trip.given) == 0 {
		return false
	}
	takers := len(trip.taken) - 1
	givers := len(trip.given) - 1
	return slices.Contains(trip.taken[:takers], trip.given[givers]) && slices.Contains(trip.given[:givers], trip.taken[takers])
}

// judgeMoves follows the versions that are kept, up to the first moment from the end on at which none has a fourth copy.
func (j *judge) judgeMoves(kept func(content int) (label string, is bool)) {
	quiet := j.end.T0
	end := j.end.T1
	journeys := map[uploadID]*journey{}
	moving := map[*journey]float64{} // since when
	rested := false
	for _, c := range j.Copies {
		if c.T > end && len(moving) == 0 || c.T > end+moveWithin {
			break
		}
		rested = rested || c.T >= quiet && c.T <= end && len(moving) == 0
		if c.T > end && !rested {
			j.failAt("settled", broken, end, "some version had a fourth floor file at every moment from the load's end, at %.0f s, to the last look", quiet)
			return
		}
		upload, _ := uploadOf(c)
		label, isKept := kept(c.Content)
		if !isKept || j.failedTries[upload] || j.isAdopted(upload) {
			continue
		}
		if journeys[upload] == nil {
			journeys[upload] = &journey{label: label, files: map[[2]string]bool{}}
		}
		trip := journeys[upload]
		trip.follow(c, c.T >= quiet)
		since, was := moving[trip]
		switch is := len(trip.files) > 3; {
		case is && !was:
			moving[trip] = c.T
		case was && !is:
			delete(moving, trip)
			if c.T > end {
				j.judgeLateMove(trip, since, c)
			}
		}
	}
	for _, trip := range journeys {
		if since, is := moving[trip]; !j.holds("settled", !is) {
			j.failAt("settled", broken, end, "%s has had %d floor files since %.0f s, and the load ended at %.0f s", trip.label, len(trip.files), since, quiet)
		} else if len(trip.taken) > mostMoves {
			j.failAt("settled", broken, end, "%s has moved %d times since the load ended", trip.label, len(trip.taken))
		}
	}
}

func (trip *journey) follow(c *Copy, isQuiet bool) {
	file := [2]string{c.Box, c.File}
	if c.What != "made" && c.What != "restored" {
		delete(trip.files, file)
		if isQuiet {
			trip.given = append(trip.given, c.Box)
		}
		return
	}
	trip.files[file] = true
	if isQuiet && len(trip.files) > 3 {
		trip.taken = append(trip.taken, c.Box)
	}
}

// judgeLateMove holds one that was not over by the end.
func (j *judge) judgeLateMove(trip *journey, from float64, last *Copy) {
	to := last.T
	switch {
	case last.What != "deleted":
		j.failAt("settled", broken, to, "%s had a fourth floor file from %.0f s until one was %s, and no box let it go", trip.label, from, last.What)
	case !j.holds("settled", to-from <= moveWithin):
		j.failAt("settled", broken, to, "%s had a fourth floor file from %.0f s to %.0f s, and the load ended at %.0f s", trip.label, from, to, j.end.T0)
	case trip.wentBack():
		j.failAt("settled", broken, to, "%s went back to %s, which had let it go since the load ended", trip.label, trip.taken[len(trip.taken)-1])
	}
}
