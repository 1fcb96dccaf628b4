package exchange

import (
	"net/http"

	"harborline.example/tidewater/internal/httpd/accesslog"
	"harborline.example/tidewater/internal/observe/tally"
)

// A Record is where a port tells of its answers. Either part may be nil.
type Record struct {
	Counts *tally.Requests
	Log    *accesslog.Log
}

// A bucketFinder is a frontend whose requests are about buckets.
type bucketFinder interface {
	// BucketOf is the bucket that a request names, which need not exist.
	BucketOf(*http.Request) string
}

func (x *Exchange) record() {
	w := &x.parts.response
	status := w.Status()
	x.conn.Slot.Answered(status == http.StatusServiceUnavailable)
	if status >= http.StatusInternalServerError && x.Err() != nil { // a rider who closed a page is not the box's failure
		status = tally.StatusClientLeft
	}
	x.port.Record.Counts.Add(w.Bucket, status, w.BodyBytes())
	if x.port.Record.Log == nil {
		return
	}
	r := x.Request
	client, _ := x.conn.Describe()
	x.port.Record.Log.Add(accesslog.Entry{
		Client:    client,
		Method:    r.Method,
		Path:      r.Path,
		RawQuery:  r.RawQuery,
		Protocol:  r.Proto(),
		Referer:   r.First("Referer"),
		UserAgent: r.First("User-Agent"),
		Status:    status,
		BodyBytes: w.BodyBytes(),
	})
}
