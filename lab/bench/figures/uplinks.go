package figures

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"harborline.example/tidewater/lab/bench/history"
)

// busiestSeconds is the span over which an uplink's peak is taken.
const busiestSeconds = 10

// An Uplink is a site's cap, and its busiest 10 s each way.
type Uplink struct {
	Site    string  `json:"site"`
	CapMbit float64 `json:"cap_mbit"`
	InMbit  float64 `json:"in_mbit"`
	OutMbit float64 `json:"out_mbit"`
}

// Fullness is the share of the cap that the busier way took.
func (u Uplink) Fullness() float64 { return max(u.InMbit, u.OutMbit) / u.CapMbit }

// busiestUplinks looks at the samples of the chosen phases, and lists the fullest uplink first.
func busiestUplinks(records []history.Record, chosen func(phase string) bool) []Uplink {
	var samples []history.Sample
	for _, r := range records {
		samples = append(samples, slices.DeleteFunc(slices.Clone(r.Samples), func(s history.Sample) bool { return !chosen(s.Phase) || s.ToMs <= s.FromMs })...)
	}
	uplinks := []Uplink{}
	for site, mbit := range records[0].UplinkMbit {
		uplinks = append(uplinks, Uplink{
			Site:    site,
			CapMbit: mbit,
			InMbit:  busiest(samples, func(s history.Sample) int64 { return s.In[site] }),
			OutMbit: busiest(samples, func(s history.Sample) int64 { return s.Out[site] }),
		})
	}
	slices.SortFunc(uplinks, func(a, b Uplink) int {
		return cmp.Or(cmp.Compare(b.Fullness(), a.Fullness()), strings.Compare(a.Site, b.Site))
	})
	return uplinks
}

// busiest is the highest mean rate over busiestSeconds, or over all the samples if they are shorter. Samples differ in
// length, and between machines, so their bytes are first spread over whole seconds.
func busiest(samples []history.Sample, bytes func(history.Sample) int64) (mbit float64) {
	var seconds []float64
	first := math.Inf(1)
	last := 0.0
	for _, s := range samples {
		from := max(0, s.FromMs/1000)
		to := s.ToMs / 1000
		first = min(first, from)
		last = max(last, to)
		for second := math.Floor(from); second < to; second++ {
			seconds = append(seconds, make([]float64, max(0, int(second)+1-len(seconds)))...)
			seconds[int(second)] += float64(bytes(s)) * (min(to, second+1) - max(from, second)) / (to - from)
		}
	}
	var sum, most float64
	for i, b := range seconds {
		sum += b
		if i >= busiestSeconds {
			sum -= seconds[i-busiestSeconds]
		}
		most = max(most, sum)
	}
	if most == 0 {
		return 0
	}
	return math.Round(most*8/1e5/min(busiestSeconds, last-first)) / 10
}
