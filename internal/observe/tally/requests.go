package tally

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

const (
	// MaxBuckets bounds the series that a frontend adds to /metrics. The first to be asked for keep their names.
	MaxBuckets = 200
	// OtherBucket stands for no bucket, one that doesn't exist, and those past MaxBuckets. No bucket can have this name.
	OtherBucket = "_other"
	// StatusClientLeft is nginx's code for a request that was given up because its client had gone.
	StatusClientLeft = 499
)

// statuses are those that a box itself gives. A service may give any, which counts as the first of its hundred.
var statuses = [...]int{200, 206, 304, 404, 201, 204, 300, 400, 401, 403, 405, 409, 412, 413, 416, StatusClientLeft, 500, 501, 502, 503, 504, 507}

// Requests counts one port's answers since the box started, by bucket and status. A nil one counts nothing.
// Clients choose the names that they ask for, so only a bucket that exists is counted by name, and only so many of those.
type Requests struct {
	exists func(bucket string) bool
	other  row
	// named is replaced and never modified, so that counting takes no lock.
	named  atomic.Pointer[map[string]*row]
	naming sync.Mutex
}

type row struct {
	answers [len(statuses)]atomic.Uint64
	bytes   atomic.Uint64
}

// NewRequests makes Requests. exists is asked only about buckets that are not yet counted by name, and must not wait on the network.
func NewRequests(exists func(bucket string) bool) *Requests {
	c := &Requests{exists: exists}
	c.named.Store(&map[string]*row{})
	return c
}

// Add counts an answer, and the bytes of its body that were sent.
func (c *Requests) Add(bucket string, status int, bodyBytes int64) {
	if c == nil {
		return
	}
	r := c.rowOf(bucket)
	r.answers[column(status)].Add(1)
	r.bytes.Add(uint64(bodyBytes))
}

func column(status int) int {
	if i := slices.Index(statuses[:], status); i >= 0 {
		return i
	}
	class := min(max(status/100*100, http.StatusOK), http.StatusInternalServerError)
	return slices.Index(statuses[:], class)
}

func (c *Requests) rowOf(bucket string) *row {
	named := *c.named.Load()
	if r := named[bucket]; r != nil {
		return r
	}
	if bucket == "" || len(named) == MaxBuckets || !c.exists(bucket) {
		return &c.other
	}
	c.naming.Lock()
	defer c.naming.Unlock()
	grown := maps.Clone(*c.named.Load())
	if grown[bucket] == nil && len(grown) < MaxBuckets {
		grown[strings.Clone(bucket)] = new(row) // a copy, or the key would keep the whole request's path
		c.named.Store(&grown)
	}
	return cmp.Or(grown[bucket], &c.other)
}

// A Bucket is one bucket's counts at one moment.
type BucketCounts struct {
	// Name may be Other.
	Name string
	// Answers counts by status, and has no zeros.
	Answers   map[int]uint64
	BodyBytes uint64
}

// Between adds up the answers with a status from low to high: 500 and 599 give the box's own failures.
func (b BucketCounts) Between(low, high int) (n uint64) {
	for status, count := range b.Answers {
		if low <= status && status <= high {
			n += count
		}
	}
	return n
}

// Traffic sums the bucket's answers up.
func (b BucketCounts) Traffic() Traffic {
	const (
		firstError = 500
		lastError  = 599
	)
	return Traffic{
		Requests: b.Between(0, lastError),
		// A request for something that is not implemented is the client's to mend.
		Errors:   b.Between(firstError, lastError) - b.Answers[http.StatusNotImplemented],
		Upstream: b.Answers[http.StatusBadGateway] + b.Answers[http.StatusGatewayTimeout],
		Bytes:    b.BodyBytes,
	}
}

// Read gives the counts of Other, and then those of the named buckets in order.
func (c *Requests) Read() []BucketCounts {
	named := *c.named.Load()
	all := []BucketCounts{c.other.read(OtherBucket)}
	for _, name := range slices.Sorted(maps.Keys(named)) {
		all = append(all, named[name].read(name))
	}
	return all
}

func (r *row) read(name string) BucketCounts {
	b := BucketCounts{Name: name, Answers: map[int]uint64{}, BodyBytes: r.bytes.Load()}
	for i, status := range statuses {
		if n := r.answers[i].Load(); n > 0 {
			b.Answers[status] = n
		}
	}
	return b
}
