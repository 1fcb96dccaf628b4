package exchange

import (
	"cmp"
	"net/http"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/accesslog"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/tally"
	"harborline.example/tidewater/internal/observe/usage"
)

// A Record is where a port tells of its answers. Any part may be nil.
type Record struct {
	Counts *tally.Requests
	Usage  *usage.Meter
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
	x.slot.Answered(status == http.StatusServiceUnavailable)
	if status >= http.StatusInternalServerError && x.Err() != nil { // a rider who closed a page is not the box's failure
		status = tally.StatusClientLeft
	}
	x.port.Record.Counts.Add(w.Bucket, status, w.BodyBytes())
	x.recordRead()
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
		Host:      r.First("Host"),
		Source:    w.source(),
		Wait:      w.wait,
	})
}

// waitUntil includes the time for which a busy box put the request off. In HTTP/1.1 that comes before the exchange is opened.
func (x *Exchange) waitUntil(now time.Time) time.Duration {
	if x.isMultiplexed {
		return now.Sub(x.opened)
	}
	return now.Sub(x.opened) + x.rationed
}

// Serving is for reply.Body to say which object the answer is of.
func (w *Response) Serving(name object.Name, source api.Source) {
	w.read.Name = name
	w.read.Source = source
}

// recordRead counts a GET that was answered with an object, or with 304.
func (x *Exchange) recordRead() {
	w := &x.parts.response
	if w.read.Name == "" || x.port.Record.Usage == nil || x.Request.Head || w.Status() >= http.StatusBadRequest {
		return
	}
	w.read.Bytes = w.BodyBytes()
	w.read.Wait = cmp.Or(w.read.Wait, w.wait)
	x.port.Record.Usage.Add(w.read)
}

// source is what the client was told, by a service too.
func (w *Response) source() string {
	for _, field := range w.head.Fields {
		if field.Name == reply.HeaderSource {
			return field.Value
		}
	}
	return ""
}
