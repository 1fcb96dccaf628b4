package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/client"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// A request has requestTime, which outlasts a box's own limits, and more for a body at slowestBytesPerS.
	requestTime      = 45 * time.Second
	slowestBytesPerS = 50 << 10
	// longestRequest is several times what a rollback that changes a million files takes.
	longestRequest = 20 * time.Minute
	// A request that is safe to repeat is repeated for retryTime, which covers an election. That begins again
	// whenever another succeeds, since a box behind a thin link takes only a few at a time.
	retryTime  = 20 * time.Second
	retryPause = 500 * time.Millisecond
)

// send tries the boxes in turn, until one gives an answer that another would only repeat.
// That must have one of the statuses that mean success for the request. No write that the user has given up takes effect after an order.
func (d *deployment) send(ctx context.Context, method string, at url.URL, header http.Header, body *io.SectionReader, answer any, successes ...int) error {
	isOrder := method == http.MethodPost && !strings.HasPrefix(at.Path, uploadsPath) // readers see nothing of an upload
	if isOrder {
		if err := d.writer.GiveUp(ctx); err != nil {
			return err
		}
	}
	header.Set("Authorization", "Bearer "+d.token)
	if method == http.MethodPost {
		header.Set("Prefer", "processing")
	}
	began := time.Now()
	othersTaken := d.taken.Load()
	refusedAll := true // so far, no box has even taken a connection
	for {
		var err error
		start := int(d.preferred.Load())
		for i := range d.urls {
			box := (start + i) % len(d.urls)
			// net/http itself repeats a request whose connection broke, and reports only what became of the repeat.
			var sends atomic.Int32
			counted := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { sends.Add(1) }})
			err = d.sendTo(counted, method, strings.TrimSuffix(d.urls[box], "/")+at.String(), header, body, answer, successes...)
			if isOrder && mayHaveActed(sends.Load(), err) {
				d.inDoubt.Store(true)
			}
			if err == nil {
				d.taken.Add(1)
			}
			if !isTransient(err) || d.stopsInDoubt && d.inDoubt.Load() {
				d.preferred.Store(int64(box))
				return err
			}
			refusedAll = refusedAll && unreachable(err) && sends.Load() == 0
		}
		if d.taken.Load() != othersTaken {
			othersTaken = d.taken.Load()
			began = time.Now()
		}
		if refusedAll || time.Since(began) > retryTime || !sleep.For(ctx, retryPause) {
			if !refusedAll {
				err = &client.Refusal{Status: http.StatusServiceUnavailable, Detail: err.Error()} // an earlier try may have got through
			}
			return err
		}
	}
}

func (d *deployment) sendTo(ctx context.Context, method, url string, header http.Header, body *io.SectionReader, answer any, successes ...int) error {
	ctx, cancel := whileHeard(ctx, requestTime+time.Duration(body.Size()/slowestBytesPerS)*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return err
	}
	req.Header = header
	if body.Size() > 0 {
		req.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(io.NewSectionReader(body, 0, body.Size())), nil }
		req.Body, _ = req.GetBody()
		req.ContentLength = body.Size()
	}
	resp, err := client.Do(d.http, req, successes...)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if answer == nil && !isObject(resp) {
		return fmt.Errorf("%s does not answer like a Tidewater box of this build", req.URL.Host)
	}
	if answer == nil {
		return nil
	}
	return json.NewDecoder(resp.Body).Decode(answer)
}

// whileHeard gives a request's context. That ends after some patience, or requestTime after a box's last 102, or after longestRequest.
func whileHeard(ctx context.Context, patience time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	began := time.Now()
	silence := time.AfterFunc(patience, func() { cancel(context.DeadlineExceeded) })
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		if time.Since(began) < longestRequest {
			silence.Reset(requestTime)
		}
		return nil
	}})
	return ctx, func() {
		silence.Stop()
		cancel(nil)
	}
}

// mayHaveActed reports whether a request that was sent so many times may have taken effect, or may yet, without an answer that says so.
func mayHaveActed(sends int32, err error) bool {
	if sends > 1 || sends == 1 && unreachable(err) {
		return true
	}
	_, refused := errors.AsType[*client.Refusal](err)
	return err != nil && !unreachable(err) && (isTransient(err) || !refused)
}

// isTransient reports whether a failure may be gone at another box, or in a moment.
func isTransient(err error) bool {
	if refusal, ok := errors.AsType[*client.Refusal](err); ok {
		return refusal.Status >= http.StatusInternalServerError && refusal.Status != http.StatusInsufficientStorage
	}
	_, ofNetwork := errors.AsType[*url.Error](err)
	return ofNetwork || errors.Is(err, io.ErrUnexpectedEOF)
}
