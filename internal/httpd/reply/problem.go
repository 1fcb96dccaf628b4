// Package reply writes the answers that the frontends have in common onto an HTTP connection.
package reply

import (
	"encoding/json"
	"net/http"
	"strconv"

	"harborline.example/tidewater/internal/object"
)

// The headers that Tidewater adds to HTTP, in net/http's canonical form.
const (
	HeaderVersion    = "Tidewater-Version"
	HeaderMinVersion = "Tidewater-Min-Version"
	HeaderSource     = "Tidewater-Source"
	HeaderStale      = "Tidewater-Stale"
	HeaderDeletion   = "Tidewater-Deletion"
	HeaderRerouted   = "Tidewater-Rerouted"
)

// Status is the HTTP status for a reason.
func Status(reason object.Reason) int {
	switch reason {
	case object.Malformed:
		return http.StatusBadRequest
	case object.Unauthenticated:
		return http.StatusUnauthorized
	case object.Forbidden:
		return http.StatusForbidden
	case object.NotFound:
		return http.StatusNotFound
	case object.ConditionFailed:
		return http.StatusPreconditionFailed
	case object.TooLarge:
		return http.StatusRequestEntityTooLarge
	case object.Unsatisfiable:
		return http.StatusRequestedRangeNotSatisfiable
	case object.NoRoom:
		return http.StatusInsufficientStorage
	case object.ServiceFailed:
		return http.StatusBadGateway
	case object.ServiceTimedOut:
		return http.StatusGatewayTimeout
	}
	return http.StatusServiceUnavailable
}

// Problem sends a refusal as RFC 9457 describes.
func Problem(w http.ResponseWriter, err error) {
	refusal := object.AsRefusal(err)
	status := Status(refusal.Reason)
	switch status {
	case http.StatusServiceUnavailable:
		set(w, "Retry-After", "1")
	case http.StatusUnauthorized:
		w.Header().Set("Www-Authenticate", `Bearer realm="tidewater"`)
	}
	if refusal.Version != 0 {
		w.Header().Set(HeaderVersion, Decimal(refusal.Version))
	}
	if refusal.Stale {
		w.Header().Set(HeaderStale, "1")
	}
	problem(w, status, refusal.Detail)
}

// WrongMethod refuses a method that the path does not have.
func WrongMethod(w http.ResponseWriter, allowed string) {
	w.Header().Set("Allow", allowed)
	problem(w, http.StatusMethodNotAllowed, "use one of: "+allowed)
}

func problem(w http.ResponseWriter, status int, detail string) {
	send(w, status, "application/problem+json", struct {
		Title  string `json:"title"`
		Status int    `json:"status"`
		Detail string `json:"detail"`
	}{Title: http.StatusText(status), Status: status, Detail: detail})
}

// JSON sends a value.
func JSON(w http.ResponseWriter, status int, value any) { send(w, status, "application/json", value) }

func send(w http.ResponseWriter, status int, contentType string, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		Problem(w, err)
		return
	}
	body = append(body, '\n')
	set(w, "Content-Type", contentType)
	set(w, "Content-Length", strconv.Itoa(len(body)))
	set(w, "Cache-Control", "no-store")
	w.WriteHeader(status)
	w.Write(body)
}

// set gives a header that the answer doesn't have yet. Package express can do that without a
// map, which matters to an overloaded box, where most answers are refusals.
func set(w http.ResponseWriter, name, value string) {
	if fast, ok := w.(interface{ Add(name, value string) }); ok {
		fast.Add(name, value)
	} else {
		w.Header().Set(name, value)
	}
}

// Decimal writes a version as headers and queries carry it.
func Decimal(v object.Version) string { return strconv.FormatUint(uint64(v), 10) }
