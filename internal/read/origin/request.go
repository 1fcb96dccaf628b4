package origin

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	// An origin has stepTime to send its headers, and then as long for each stepBytes: 32 KB/s at the least.
	stepTime  = 8 * time.Second
	stepBytes = 256 << 10
	// closeWait is how long an origin that has sent its last byte is watched for more, if it doesn't close as it was asked to.
	closeWait      = 250 * time.Millisecond
	maxHeaderBytes = 64 << 10
)

// A response is an origin's answer. As a Reader it ends with io.EOF only if the body was all that the headers said.
type response struct {
	*http.Response
	conn   net.Conn
	stream *bufio.Reader
	// left is how much more must come in the present step, and leftTime how much longer it may be waited for.
	left     int
	leftTime time.Duration
	// redirect is set if the answer is one.
	redirect *object.Redirect
	// whenLong, if set, is called once a body with no length has been waited for longTime. Its error ends the body.
	whenLong func() error
	waited   time.Duration
}

// getTarget asks an origin for a target. Its certificate is tested by the date that now gives.
func getTarget(ctx context.Context, origin, target string, header http.Header, now func() time.Time) (*response, error) {
	top, err := locate(origin, "")
	if err != nil {
		return nil, failure("has no valid URL", err)
	}
	asked, _ := locate(origin, target) // only the origin can be at fault
	r, err := get(ctx, asked, header, true, now)
	if err == nil && r.isUnframed() {
		r.conn.Close()
		r, err = get(ctx, asked, header, false, now) // some servers leave out the chunks only because they were asked to close
	}
	if err == nil && r.isUnframed() {
		return nil, failure("sent neither a Content-Length nor chunks, without which the whole object can't be told from a part", nil)
	}
	if err == nil && r.isPart() {
		return nil, failure("sent a part of the object, which it was not asked for", nil)
	}
	if err != nil || !isRedirect(r.StatusCode) {
		return r, err
	}
	r.redirect, err = redirectOf(r.StatusCode, r.Header.Get("Location"), top, asked)
	if err != nil {
		return nil, failure("sent a redirect that leads nowhere", err)
	}
	return r, nil
}

// isObject reports whether the answer's body is one to publish.
func (r *response) isObject() bool {
	return hasObject(r.StatusCode) && whyNotShared(r.StatusCode, r.Header) == ""
}

// hasObject reports whether a status is that of a whole object. A 204 is an empty one, as tile servers mean it.
func hasObject(status int) bool {
	return status == http.StatusOK || status == http.StatusNonAuthoritativeInfo || status == http.StatusNoContent
}

func isMissing(status int) bool { return status == http.StatusNotFound || status == http.StatusGone }

// isDenied reports whether a status says that a file is not for everyone. S3 gives 403 for one that is missing, too.
func isDenied(status int) bool {
	return status == http.StatusUnauthorized || status == http.StatusForbidden || status == http.StatusUnavailableForLegalReasons
}

// isUnframed reports whether the answer is an object that ends only with its connection, as it would if the origin died.
func (r *response) isUnframed() bool {
	return r.isObject() && r.ContentLength < 0 && len(r.TransferEncoding) == 0
}

// isPart reports whether the answer is a range of an object, in spite of its status.
func (r *response) isPart() bool {
	var first, last, size int64
	_, err := fmt.Sscanf(r.Header.Get("Content-Range"), "bytes %d-%d/%d", &first, &last, &size)
	return r.isObject() && err == nil && last-first+1 < size
}

// get makes one request, on a connection of its own. http.Client would stop reading at the Content-Length,
// and so take the start of an object for all of it if that was too small.
func get(ctx context.Context, u *url.URL, header http.Header, askToClose bool, now func() time.Time) (_ *response, err error) {
	deadline := time.Now().Add(stepTime)
	dialer := &net.Dialer{Deadline: deadline}
	dial := dialer.DialContext
	port := "80"
	if u.Scheme == "https" {
		dial = (&tls.Dialer{NetDialer: dialer, Config: &tls.Config{Time: now}}).DialContext
		port = "443"
	}
	conn, err := dial(ctx, "tcp", net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), port)))
	if err != nil {
		return nil, failure("could not be reached", err)
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	conn.SetDeadline(deadline)

	request := &http.Request{Method: http.MethodGet, URL: u, Header: header, Close: askToClose}
	header.Set("User-Agent", "tidewater")
	header.Set("Accept-Encoding", "identity")
	limited := &io.LimitedReader{R: conn, N: maxHeaderBytes}
	r := &response{conn: conn, stream: bufio.NewReader(limited)}
	err = request.Write(conn)
	for err == nil && (r.Response == nil || r.StatusCode < http.StatusOK) {
		r.Response, err = http.ReadResponse(r.stream, request)
	}
	if err != nil {
		return nil, failure("gave no answer that is HTTP", err)
	}
	limited.N = 2 * object.MaxVersionBytes // the publisher has the exact limit
	return r, nil
}

func (r *response) Read(p []byte) (int, error) {
	if r.left <= 0 {
		r.left = stepBytes
		r.leftTime = stepTime
	}
	if r.whenLong != nil && r.ContentLength < 0 && r.waited >= longTime {
		if err := r.whenLong(); err != nil {
			return 0, err
		}
		r.whenLong = nil
	}
	began := time.Now()
	r.conn.SetReadDeadline(began.Add(r.leftTime)) // the box's own pauses are not the origin's slowness
	n, err := r.Body.Read(p)
	took := time.Since(began)
	r.waited += took
	r.leftTime -= took
	r.left -= n
	if err == io.EOF {
		r.conn.SetReadDeadline(time.Now().Add(closeWait))
		if more, _ := r.stream.Peek(1); len(more) > 0 {
			return 0, failure("sent more than its Content-Length", nil)
		}
	} else if err != nil {
		return 0, failure("broke off before the end of the object", err)
	}
	return n, err
}

// failure says what the origin did wrong. Its cause may have the origin's address, so that is for the log and not for readers.
func failure(what string, cause error) error {
	reason := object.ServiceFailed
	if errors.Is(cause, os.ErrDeadlineExceeded) || errors.Is(cause, context.DeadlineExceeded) {
		reason = object.ServiceTimedOut
		what = "was too slow"
	}
	refusal := object.Refuse(reason, "the bucket's origin %s, so nothing was published", what)
	if cause == nil {
		return refusal
	}
	return fmt.Errorf("%w: %w", refusal, cause)
}
