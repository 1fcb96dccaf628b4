package overview

import (
	"cmp"
	"maps"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/tally"
)

// maxBusy is how many objects, and how many buckets, a box or site reports. So a total leaves out
// the places where a name is not among the busiest.
const maxBusy = 10

// Busy is the traffic of an object or a bucket, for each minute. Only a bucket has Errors and Bytes.
type Busy struct {
	Name     string `cbor:"1,keyasint" json:"name"`
	Requests uint64 `cbor:"2,keyasint" json:"requests"`
	Errors   uint64 `cbor:"3,keyasint,omitempty" json:"errors,omitempty"`
	Bytes    uint64 `cbor:"4,keyasint,omitempty" json:"bytes,omitempty"`
}

// busiest adds up the entries for each name, and keeps the largest.
func busiest(all []Busy) []Busy {
	sums := map[string]Busy{}
	for _, b := range all {
		sum := sums[b.Name]
		sums[b.Name] = Busy{Name: b.Name, Requests: sum.Requests + b.Requests, Errors: sum.Errors + b.Errors, Bytes: sum.Bytes + b.Bytes}
	}
	all = slices.SortedFunc(maps.Values(sums), func(a, b Busy) int {
		return cmp.Or(cmp.Compare(b.Requests, a.Requests), cmp.Compare(a.Name, b.Name))
	})
	return all[:min(len(all), maxBusy)]
}

func busiestObjects(perMinute map[object.Name]uint64) (all []Busy) {
	for name, reads := range perMinute {
		all = append(all, Busy{Name: string(name), Requests: reads})
	}
	return busiest(all)
}

func busiestBuckets(c tally.Counters) (all []Busy) {
	for name, t := range c.Buckets {
		all = append(all, Busy{Name: name, Requests: c.PerMinute(t.Requests), Errors: c.PerMinute(t.Errors), Bytes: c.PerMinute(t.Bytes)})
	}
	return busiest(all)
}
