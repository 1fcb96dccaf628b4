package machine

import "time"

// A requestQueue keeps a running total of the bytes that may be queueing on the uplink.
type requestQueue struct {
	// requests are in the order in which they were sent, from the first that still counts.
	requests []*queuedRequest
	bytes    int
}

type queuedRequest struct {
	sent, due time.Duration
	bytes     int // zero once it no longer counts
}

func (q *requestQueue) add(bytes int, now, rtt time.Duration) *queuedRequest {
	r := &queuedRequest{sent: now, due: now + rtt, bytes: bytes}
	q.requests = append(q.requests, r)
	q.bytes += bytes
	return r
}

func (q *requestQueue) remove(r *queuedRequest) {
	q.bytes -= r.bytes
	r.bytes = 0
	for len(q.requests) > 0 && q.requests[0].bytes == 0 {
		q.requests = q.requests[1:]
	}
}

// bytesBehind is the total, once the requests are left out that were due well before one which has
// come promptly. Whatever holds those up, it is not the uplink.
func (q *requestQueue) bytesBehind(promptDue time.Duration) int {
	for _, r := range q.requests {
		if r.sent+slack >= promptDue {
			break
		}
		if r.due+slack < promptDue {
			q.remove(r)
		}
	}
	return q.bytes
}
