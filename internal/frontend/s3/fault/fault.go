// Package fault is the errors of the S3 protocol, whose tools act on the code.
package fault

import (
	"errors"
	"fmt"
	"net/http"

	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// A Fault is a refusal in S3's terms.
type Fault struct {
	Status        int
	Code, Message string
}

func (f *Fault) Error() string { return f.Message }

// Unwrap lets a Fault in an upload's body pass through an api.Publisher as a definite refusal.
func (f *Fault) Unwrap() error { return &object.Refusal{Reason: object.Malformed, Detail: f.Message} }

// New makes a Fault.
func New(status int, code, format string, args ...any) error {
	return &Fault{Status: status, Code: code, Message: fmt.Sprintf(format, args...)}
}

// Bad makes a Fault with status 400.
func Bad(code, format string, args ...any) error {
	return New(http.StatusBadRequest, code, format, args...)
}

// Denied makes a Fault with status 403.
func Denied(code, format string, args ...any) error {
	return New(http.StatusForbidden, code, format, args...)
}

// NotImplemented refuses a part of S3 that Tidewater does not have.
func NotImplemented(what string) error {
	return New(http.StatusNotImplemented, "NotImplemented", "Tidewater does not implement %s", what)
}

// Of translates any error.
func Of(err error) *Fault {
	if f, ok := errors.AsType[*Fault](err); ok {
		return f
	}
	refusal := object.AsRefusal(err)
	f := &Fault{Status: reply.Status(refusal.Reason), Code: "ServiceUnavailable", Message: refusal.Detail}
	switch refusal.Reason {
	case object.Malformed:
		f.Code = "InvalidArgument"
	case object.Unauthenticated:
		f.Status = http.StatusForbidden
		f.Code = "InvalidAccessKeyId"
	case object.Forbidden:
		f.Code = "AccessDenied"
	case object.NotFound:
		f.Code = "NoSuchKey"
	case object.ConditionFailed:
		f.Code = "PreconditionFailed"
	case object.TooLarge:
		f.Status = http.StatusBadRequest
		f.Code = "EntityTooLarge"
	case object.Unsatisfiable:
		f.Code = "InvalidRange"
	case object.NoRoom:
		f.Code = "InsufficientStorage"
	}
	return f
}
