package client

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
)

// For errors.Is.
var (
	ErrNotFound        = errors.New("no such object")
	ErrConditionFailed = errors.New("the condition did not hold")
	// ErrUnsure is wrapped by a write that failed in such a way that it may yet have happened, whole.
	ErrUnsure = errors.New("the write may or may not have happened")
)

// maxRefusalBytes bounds how much of a refusal's body is read.
const maxRefusalBytes = 64 << 10

// A Refusal is a box's explicit "no".
type Refusal struct {
	Status int    `json:"status"`
	Detail string `json:"detail"`
	// Version is the deletion's, if that is why a name was not found.
	Version uint64 `json:"-"`
}

func (r *Refusal) Error() string { return r.Detail }

// Is matches ErrNotFound and ErrConditionFailed.
func (r *Refusal) Is(target error) bool {
	switch r.Status {
	case http.StatusNotFound:
		return target == ErrNotFound
	case http.StatusPreconditionFailed:
		return target == ErrConditionFailed
	}
	return false
}

// RefusalOf reads the Refusal in an answer from any of a box's ports. It gives nil for a success.
func RefusalOf(resp *http.Response) error {
	if resp.StatusCode < http.StatusMultipleChoices {
		return nil
	}
	var r Refusal
	if json.NewDecoder(io.LimitReader(resp.Body, maxRefusalBytes)).Decode(&r) != nil || r.Detail == "" {
		r.Detail = "the answer was " + resp.Status
	}
	r.Status = resp.StatusCode
	r.Version = versionOf(resp)
	return &r
}

// final reports whether another box would only say the same.
func final(err error) bool {
	if _, local := errors.AsType[localError](err); local {
		return true
	}
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Status < http.StatusInternalServerError
}

// A localError is this machine's own, such as a full disk.
type localError struct{ error }

func (e localError) Unwrap() error { return e.error }
