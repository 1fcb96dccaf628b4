package harness

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"
)

const requestTimeout = time.Minute

// An Object is a version that was acknowledged.
type Object struct {
	Name    string
	Version uint64
	ETag    string
	Bytes   []byte
}

// Noise makes incompressible bytes, the same for the same seed.
func Noise(seed string, size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8(sha256.Sum256([]byte(seed))).Read(b)
	return b
}

// An Answer is what came of a request.
type Answer struct {
	Request string // for messages
	Status  int
	Header  http.Header
	Body    []byte
	// Err is set if there was no answer, or it was broken off.
	Err error
}

// Do makes one request, on a connection of its own. header alternates names and values.
func Do(method, url string, body []byte, header ...string) Answer {
	a := Answer{Request: method + " " + url}
	request, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		a.Err = err
		return a
	}
	request.Close = true
	request.Header.Set("Accept-Encoding", "identity") // or net/http would ask for gzip, and hide what came
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	request.Host = cmp.Or(request.Header.Get("Host"), request.Host)
	response, err := (&http.Client{Timeout: requestTimeout}).Do(request)
	if err != nil {
		a.Err = err
		return a
	}
	defer response.Body.Close()
	a.Status = response.StatusCode
	a.Header = response.Header
	a.Body, a.Err = io.ReadAll(response.Body)
	return a
}

// Version is the answer's Tidewater-Version, or zero.
func (a Answer) Version() uint64 {
	v, _ := strconv.ParseUint(a.Header.Get("Tidewater-Version"), 10, 64)
	return v
}

// Has checks that the answer came whole, with this status.
func (a Answer) Has(status int) error {
	if a.Err != nil {
		return fmt.Errorf("%s: %w", a.Request, a.Err)
	}
	if a.Status >= 400 && a.Status != status {
		return fmt.Errorf("%s: status %d, want %d: %.300s", a.Request, a.Status, status, a.Body)
	} else if a.Status != status {
		return fmt.Errorf("%s: status %d, want %d", a.Request, a.Status, status)
	}
	return nil
}

// Is checks that the answer is exactly this object, with the headers that every such answer has.
func (a Answer) Is(o Object) error {
	if err := a.Has(http.StatusOK); err != nil {
		return err
	}
	switch source := a.Header.Get("Tidewater-Source"); {
	case a.Version() != o.Version:
		return fmt.Errorf("%s: version %d, want %d", a.Request, a.Version(), o.Version)
	case !bytes.Equal(a.Body, o.Bytes):
		return fmt.Errorf("%s: WRONG BYTES (%d of them; %d were published)", a.Request, len(a.Body), len(o.Bytes))
	case a.Header.Get("Content-Length") != strconv.Itoa(len(o.Bytes)), a.Header.Get("ETag") != o.ETag,
		source != "box" && source != "site" && source != "remote":
		return fmt.Errorf("%s: a header is missing or wrong (the ETag was %s): %v", a.Request, o.ETag, a.Header)
	}
	return nil
}

// Refuses checks that the answer is a well-formed refusal with this status.
func (a Answer) Refuses(status int) error {
	if err := a.Has(status); err != nil {
		return err
	}
	var problem struct{ Detail string }
	if a.Header.Get("Content-Type") != "application/problem+json" || json.Unmarshal(a.Body, &problem) != nil || problem.Detail == "" {
		return fmt.Errorf("%s: the %d does not explain itself in problem+json: %.300s", a.Request, status, a.Body)
	}
	if status == http.StatusServiceUnavailable && a.Header.Get("Retry-After") == "" {
		return fmt.Errorf("%s: the 503 has no Retry-After", a.Request)
	}
	return nil
}

// Get reads a name, which may be followed by a query.
func (b *Box) Get(name string, header ...string) Answer {
	return b.do(http.MethodGet, b.URL+"/"+name, nil, header)
}

// Put makes one attempt to publish.
func (b *Box) Put(name string, body []byte, header ...string) Answer {
	return b.do(http.MethodPut, b.URL+"/"+name, body, b.authorised(header))
}

// Delete deletes a name, or with "?version=N" erases a version.
func (b *Box) Delete(name string) Answer {
	return b.do(http.MethodDelete, b.URL+"/"+name, nil, b.authorised(nil))
}

// Publish publishes, and ends the test unless that is acknowledged at the first attempt.
func (b *Box) Publish(name string, body []byte) Object {
	b.t.Helper()
	a := b.Put(name, body)
	Must(b.t, a.Has(http.StatusCreated))
	return a.Published(name, body)
}

// Published is the object that a 201 acknowledged.
func (a Answer) Published(name string, body []byte) Object {
	return Object{Name: name, Version: a.Version(), ETag: a.Header.Get("ETag"), Bytes: body}
}

// Admin reads a path of the admin port, as JSON.
func (b *Box) Admin(path string, into any) error {
	a := b.do(http.MethodGet, b.AdminURL+path, nil, b.authorised(nil))
	if err := a.Has(http.StatusOK); err != nil {
		return err
	}
	return json.Unmarshal(a.Body, into)
}

func (b *Box) authorised(header []string) []string {
	return append([]string{"Authorization", "Bearer " + b.Token}, header...)
}

func (b *Box) do(method, url string, body []byte, header []string) Answer {
	a := Do(method, url, body, header...)
	a.Request += " (" + b.Name + ")"
	return a
}
