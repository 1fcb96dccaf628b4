package server

import (
	"cmp"
	"context"
	"net/http"

	"harborline.example/tidewater/internal/httpd/accesslog"
	"harborline.example/tidewater/internal/httpd/express"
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

// fastPath records one of the fast path's answers, which has already been sent.
func (rec Record) fastPath(ctx context.Context, s *express.Socket, w *express.Response, r *express.Request) {
	status := blame(ctx, w.Status())
	rec.Counts.Add(w.Bucket, status, w.BodyBytes())
	if rec.Log == nil {
		return
	}
	method := http.MethodGet
	if r.Head {
		method = http.MethodHead
	}
	rec.Log.Add(accesslog.Entry{
		Client:    s.RemoteAddr().String(),
		Method:    method,
		Path:      r.Path,
		RawQuery:  r.RawQuery,
		Protocol:  "HTTP/1.1",
		Referer:   r.First("Referer"),
		UserAgent: r.First("User-Agent"),
		Status:    status,
		BodyBytes: w.BodyBytes(),
	})
}

// netHTTP records one of net/http's. r is the request as it came.
func (rec Record) netHTTP(h http.Handler, x *exchange, r *http.Request) {
	status := blame(r.Context(), cmp.Or(x.status, http.StatusOK))
	bucket := ""
	if finder, ok := h.(bucketFinder); ok {
		bucket = finder.BucketOf(r)
	}
	if r.Method == http.MethodHead {
		x.bodyBytes = 0 // net/http took them, and sent none
	}
	rec.Counts.Add(bucket, status, x.bodyBytes)
	if rec.Log != nil {
		rec.Log.Add(accesslog.Entry{
			Client:    r.RemoteAddr,
			Method:    r.Method,
			Path:      r.URL.Path,
			RawQuery:  r.URL.RawQuery,
			Protocol:  r.Proto,
			Referer:   r.Referer(),
			UserAgent: r.UserAgent(),
			Status:    status,
			BodyBytes: x.bodyBytes,
		})
	}
}

// blame keeps a rider who closed a page from counting as the box's failure.
func blame(ctx context.Context, status int) int {
	if status >= http.StatusInternalServerError && ctx.Err() != nil {
		return tally.StatusClientLeft
	}
	return status
}
