package peers

import (
	"fmt"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

const (
	// A range of at least leastSegmentBytes is taken for a segment of a film or a download, and a shorter one for a tile.
	leastSegmentBytes = 200_000
	mostSliceBytes    = 4 << 20
	// defaultSliceBytes serves for workloads whose segments follow no grid.
	defaultSliceBytes = 512 << 10
	// tileSliceBytes keeps a miss of one tile from waiting for many others.
	tileSliceBytes = 128 << 10
	// leastFollowingShare of segments must follow another for the next to be worth fetching ahead.
	leastFollowingShare = 0.25
	// nginx has no arithmetic, so the slice after a range is looked up by the range's last byte, less its last four digits.
	lookupStepBytes = 10_000
)

// ranges is how a workload's clients cut objects up. An operator knows that of its own apps.
type ranges struct {
	// sliceBytes is the size of the segments, if clients keep to one. A slice that matches makes each range a single fetch.
	sliceBytes int64
	// tiled has the names that are read mostly in short ranges.
	tiled map[string]bool
	// farthest is the last byte of any segment.
	farthest int64
	// Of the segments, so many followed their client's last.
	segments  int
	following int
}

type viewing struct {
	client int64
	object string
}

func surveyRanges(w *workload.Workload) (ranges, error) {
	survey := ranges{sliceBytes: defaultSliceBytes, tiled: map[string]bool{}}
	surplusTiles := map[string]int{}
	ends := map[viewing]int64{}
	var grid int64
	for e, err := range w.Events {
		if err != nil {
			return ranges{}, err
		}
		if e.Op != workload.Get {
			continue
		}
		r, ranged := e.Range()
		if ranged && r.Last-r.First+1 < leastSegmentBytes {
			surplusTiles[e.Object]++
			continue
		}
		surplusTiles[e.Object]--
		if !ranged {
			continue
		}
		grid = greatestCommonDivisor(grid, r.First)
		survey.farthest = max(survey.farthest, r.Last)
		survey.segments++
		who := viewing{client: e.Client, object: e.Object}
		if r.First > 0 && ends[who] == r.First {
			survey.following++
		}
		ends[who] = r.Last + 1
	}
	for name, surplus := range surplusTiles {
		if surplus > 0 {
			survey.tiled[name] = true
		}
	}
	if grid >= leastSegmentBytes && grid <= mostSliceBytes {
		survey.sliceBytes = grid
	}
	return survey, nil
}

func greatestCommonDivisor(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// nextSlices gives, by where a range ends, the further slice that the wait of the range after it would need.
// It gives none where clients seldom go on to the next range, since fetching it would only fill the links.
func (r ranges) nextSlices() map[int64]string {
	if float64(r.following) < leastFollowingShare*float64(r.segments) {
		return nil
	}
	const largestObjectBytes = 256 << 20 // a range may be open-ended
	slices := map[int64]string{}
	for least := int64(lookupStepBytes); least <= min(r.farthest, largestObjectBytes); least += lookupStepBytes {
		first := (least + history.WaitBytes) / r.sliceBytes * r.sliceBytes
		if first > least {
			slices[least/lookupStepBytes] = fmt.Sprintf("bytes=%d-%d", first, first+r.sliceBytes-1)
		}
	}
	return slices
}
