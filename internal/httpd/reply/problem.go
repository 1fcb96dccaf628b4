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
	// HeaderSeen has the ETag that came with a least version.
	HeaderSeen     = "Tidewater-Seen"
	HeaderSource   = "Tidewater-Source"
	HeaderStale    = "Tidewater-Stale"
	HeaderDeletion = "Tidewater-Deletion"
	HeaderRerouted = "Tidewater-Rerouted"
	// HeaderRetry is "later" on a 503 that the box's site-mates would give too.
	HeaderRetry = "Tidewater-Retry"
	// HeaderTry numbers a client's tries at one request, from the second on.
	HeaderTry = "Tidewater-Try"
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
	case object.Conflict:
		return http.StatusConflict
	case object.KeyReused:
		return http.StatusUnprocessableEntity
	case object.ServiceFailed:
		return http.StatusBadGateway
	case object.ServiceTimedOut:
		return http.StatusGatewayTimeout
	}
	return http.StatusServiceUnavailable
}

const problemType = "application/problem+json"

// Problem sends a refusal as RFC 9457 describes.
func Problem(w http.ResponseWriter, err error) { Prepare(err).Send(w) }

// A Prepared is a refusal whose body has been written, so that a box can send it thousands of times a second.
type Prepared struct {
	refusal *object.Refusal
	body    document
}

// Prepare does the part of Problem that is the same for every client.
func Prepare(err error) Prepared {
	refusal := object.AsRefusal(err)
	return Prepared{refusal: refusal, body: problem(Status(refusal.Reason), refusal.Detail)}
}

// Send does the rest.
func (p Prepared) Send(w http.ResponseWriter) {
	status := Status(p.refusal.Reason)
	switch status {
	case http.StatusServiceUnavailable:
		AskToRetry(w, p.refusal)
	case http.StatusUnauthorized:
		w.Header().Set("Www-Authenticate", `Bearer realm="tidewater"`)
	}
	if p.refusal.Version != 0 {
		w.Header().Set(HeaderVersion, Decimal(p.refusal.Version))
	}
	if p.refusal.Stale {
		w.Header().Set(HeaderStale, "1")
	}
	p.body.send(w, status, problemType)
}

// AskToRetry adds the headers of a 503, which say when to try again, and where.
func AskToRetry(w http.ResponseWriter, refusal *object.Refusal) {
	set(w, "Retry-After", "1")
	if refusal.Later {
		set(w, HeaderRetry, "later")
	}
}

// LastAnswer is all of a "not now" in HTTP/1.1, for a connection whose request is not even parsed. Any page may read it.
func LastAnswer(err error) string {
	prepared := Prepare(err)
	body := prepared.body
	retry := "Retry-After: 1\r\n"
	if prepared.refusal.Later {
		retry += HeaderRetry + ": later\r\n"
	}
	return "HTTP/1.1 503 Service Unavailable\r\n" + retry + "Connection: close\r\nCache-Control: no-store\r\nAccess-Control-Allow-Origin: *\r\n" +
		"Content-Type: " + problemType + "\r\nContent-Length: " + body.length + "\r\n\r\n" + string(body.text)
}

// Unreadable refuses a request that no frontend can be given.
func Unreadable(w http.ResponseWriter, status int) {
	detail := "the request's target or headers are malformed, too long or not supported; a % in a path must be written as %25"
	if status == http.StatusMisdirectedRequest {
		detail = "this host name is not served over HTTP/3; ask again by TCP"
	}
	problem(status, detail).send(w, status, problemType)
}

// WrongMethod refuses a method that the path does not have.
func WrongMethod(w http.ResponseWriter, allowed string) {
	w.Header().Set("Allow", allowed)
	problem(http.StatusMethodNotAllowed, "use one of: "+allowed).send(w, http.StatusMethodNotAllowed, problemType)
}

func problem(status int, detail string) document {
	body, _ := encode(struct { // strings and a number can't fail
		Title  string `json:"title"`
		Status int    `json:"status"`
		Detail string `json:"detail"`
	}{Title: http.StatusText(status), Status: status, Detail: detail})
	return body
}

// JSON sends a value.
func JSON(w http.ResponseWriter, status int, value any) {
	body, err := encode(value)
	if err != nil {
		Problem(w, err)
		return
	}
	body.send(w, status, "application/json")
}

// A document is a body in JSON, with its Content-Length.
type document struct {
	text   []byte
	length string
}

func encode(value any) (document, error) {
	text, err := json.Marshal(value)
	text = append(text, '\n')
	return document{text: text, length: strconv.Itoa(len(text))}, err
}

func (d document) send(w http.ResponseWriter, status int, contentType string) {
	set(w, "Content-Type", contentType)
	set(w, "Content-Length", d.length)
	set(w, "Cache-Control", "no-store")
	w.WriteHeader(status)
	w.Write(d.text)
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
