package box

import (
	"fmt"

	"harborline.example/tidewater/internal/httpd/accesslog"
	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/tally"
)

// requestCounts are each frontend's answers, by bucket and status.
type requestCounts struct{ web, s3, admin *tally.Requests }

// wireRecords has the ports count their answers, and log them if the operator asks.
func (b *box) wireRecords() (err error) {
	b.requests = requestCounts{web: tally.NewRequests(b.hasBucket), s3: tally.NewRequests(b.hasBucket), admin: tally.NewRequests(b.hasBucket)}
	if b.cfg.AccessLog != "" {
		b.accessLog, err = accesslog.Open(b.cfg.AccessLog, b.cfg.AccessLogFormat, b.log)
		if err != nil {
			return fmt.Errorf("--access-log: %w", err)
		}
		b.add("access log", b.accessLog.Run)
	}
	b.ports.admin.Record = exchange.Record{Counts: b.requests.admin}
	b.ports.web.Record = exchange.Record{Counts: b.requests.web, Usage: b.meter, Log: b.accessLog}
	if b.ports.s3 != nil {
		b.ports.s3.Record = exchange.Record{Counts: b.requests.s3, Usage: b.meter, Log: b.accessLog}
	}
	return nil
}

// hasBucket counts a bucket with an origin even while it is empty, which it stays if the origin is failing.
func (b *box) hasBucket(name string) bool {
	return object.CheckBucket(name) == nil && (b.ledger.Bucket(name).Origin != "" || len(b.ledger.List(name+"/", "", 1)) > 0)
}
