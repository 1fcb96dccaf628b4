package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// For errors.Is.
var (
	ErrNotFound        = errors.New("no such object")
	ErrConditionFailed = errors.New("the condition did not hold")
	// ErrUnsure is wrapped by a write that failed in such a way that it may yet have happened,
	// whole.
	ErrUnsure = errors.New("the write may or may not have happened")
	// ErrStale ends a listing that came from a box that is out of touch, because no other would
	// give it. Such a box's word that a name is deleted matches it too, as well as ErrNotFound.
	ErrStale = errors.New("the answer may be out of date, since no box that is in touch with the network gave it, or a recovery has yet to be confirmed")
	// ErrUnconfirmed ends a listing that has all that the network now has, and is stale only because a recovery
	// may have given names up. It matches ErrStale too.
	ErrUnconfirmed = fmt.Errorf("%w", ErrStale)
)

const (
	// maxRefusalBytes bounds how much of a refusal's body is read.
	maxRefusalBytes = 64 << 10
	// maxRedirects is net/http's own limit.
	maxRedirects = 10
	// maxLaterSeconds bounds how long one box can keep a read waiting.
	maxLaterSeconds = 30
)

// A Refusal is a box's explicit "no".
type Refusal struct {
	Status int    `json:"status"`
	Detail string `json:"detail"`
	// Version is the deletion's, if that is why a name was refused.
	Version uint64 `json:"-"`
	// Stale is set if the name may have been published since that deletion, unknown to the box, or
	// may no longer redirect to what was refused, or be private.
	Stale bool `json:"-"`
	// Later is set on a 503 that the box's site-mates would give too. It is how long to ask none of
	// them.
	Later time.Duration `json:"-"`
}

func (r *Refusal) Error() string {
	if r.Stale {
		return r.Detail + "; " + ErrStale.Error()
	}
	return r.Detail
}

// Is matches ErrNotFound, ErrConditionFailed and ErrStale.
func (r *Refusal) Is(target error) bool {
	if target == ErrStale {
		return r.Stale
	}
	switch r.Status {
	case http.StatusNotFound:
		return target == ErrNotFound
	case http.StatusPreconditionFailed:
		return target == ErrConditionFailed
	}
	return false
}

// RefusalOf reads the Refusal in an answer from any of a box's ports. It gives nil for a success.
// A 4xx that no box gave says nothing of the request, and so counts as a 502.
func RefusalOf(resp *http.Response) error {
	if resp.StatusCode < http.StatusMultipleChoices {
		return nil
	}
	if resp.StatusCode >= http.StatusBadRequest && resp.StatusCode < http.StatusInternalServerError && !isFromBox(resp) {
		return &Refusal{Status: http.StatusBadGateway, Detail: "the answer was " + resp.Status + ", but from a proxy or another server, and not from a box"}
	}
	var r Refusal
	if json.NewDecoder(io.LimitReader(resp.Body, maxRefusalBytes)).Decode(&r) != nil || r.Detail == "" {
		r.Detail = "the answer was " + resp.Status
	}
	r.Status = resp.StatusCode
	r.Version = versionOf(resp)
	r.Stale = isStale(resp)
	r.Later = laterOf(resp)
	return &r
}

// laterOf is an answer's Retry-After, within bounds, if it says that no site-mate would do better.
func laterOf(resp *http.Response) time.Duration {
	if resp.StatusCode != http.StatusServiceUnavailable || resp.Header.Get(headerRetry) != "later" {
		return 0
	}
	seconds, _ := strconv.Atoi(resp.Header.Get("Retry-After"))
	return time.Duration(min(max(seconds, 1), maxLaterSeconds)) * time.Second
}

func isFromBox(resp *http.Response) bool {
	isProblem := strings.HasPrefix(resp.Header.Get("Content-Type"), "application/problem+json")
	return isProblem || versionOf(resp) != 0 || resp.Header.Get("Tidewater-Source") != ""
}

// Do sends a request to any of a box's ports, and returns the answer only if it has one of the
// statuses that mean success for that request. A proxy's page or another port's answer is then not
// taken for the work done.
func Do(via *http.Client, req *http.Request, successes ...int) (*http.Response, error) {
	strict := *via
	if req.Method != http.MethodGet && req.Method != http.MethodHead {
		strict.CheckRedirect = keepingMethod(via.CheckRedirect)
	}
	resp, err := strict.Do(req)
	if err != nil || slices.Contains(successes, resp.StatusCode) {
		return resp, err
	}
	defer resp.Body.Close()
	switch status := resp.StatusCode; {
	case status >= http.StatusBadRequest:
		return nil, RefusalOf(resp)
	case status > http.StatusMultipleChoices && status != http.StatusSeeOther: // which may follow work that was done
		detail := fmt.Sprintf("the %s was not made, but redirected to %q; use that address", req.Method, resp.Header.Get("Location"))
		return nil, &Refusal{Status: status, Detail: detail}
	}
	return nil, fmt.Errorf("%s answered %s to a %s, which a Tidewater box does not", req.URL.Host, resp.Status, req.Method)
}

// keepingMethod follows only the redirects that repeat a request. net/http turns the others into a
// GET.
func keepingMethod(own func(*http.Request, []*http.Request) error) func(*http.Request, []*http.Request) error {
	return func(next *http.Request, earlier []*http.Request) error {
		if next.Method != earlier[0].Method || len(earlier) >= maxRedirects {
			return http.ErrUseLastResponse
		}
		if own != nil {
			return own(next, earlier)
		}
		return nil
	}
}

// final reports whether another box would only say the same.
func final(err error) bool {
	if _, local := errors.AsType[localError](err); local {
		return true
	}
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Status < http.StatusInternalServerError && !refusal.Stale
}

// isDenial reports whether a refusal is what a name has come to, and so has a place among its
// versions. An origin's takedown may be a 403.
func isDenial(err error) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && (refusal.Status == http.StatusNotFound || refusal.Version != 0 && refusal.Status < http.StatusInternalServerError)
}

// A localError is this machine's own, such as a full disk.
type localError struct{ error }

func (e localError) Unwrap() error { return e.error }
