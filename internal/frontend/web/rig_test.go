package web_test

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/cookiejar"
	"strings"
	"sync"
	"testing"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/server"
	"harborline.example/tidewater/internal/observe/tally"
)

const secret = "the trusted boxes' secret"

func frontendOf(box *apitest.Box, changes ...func(*web.Config)) *web.Frontend {
	cfg := web.Config{
		Reader: box, Publisher: box, Catalog: box, Keyring: access.New(box, []byte(secret)),
		Network: session.NetworkOf("test"), Tally: new(tally.Tally), Ready: web.NewReadyAnswers(box, box),
	}
	for _, change := range changes {
		change(&cfg)
	}
	return web.New(cfg)
}

// A rig is a frontend on a real socket, and a client of it.
type rig struct {
	t      *testing.T
	box    *apitest.Box
	url    string
	client *http.Client
}

func newRig(t *testing.T, box *apitest.Box) rig {
	port, err := server.Listen("127.0.0.1:0", connlimit.Limits{Connections: 100, Bytes: 1 << 30}, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	serving.Go(func() { port.Serve(t.Context(), frontendOf(box)) })
	t.Cleanup(serving.Wait)
	// Reads have connections of their own, so that they stay on the fast path.
	return rig{
		t:      t,
		box:    box,
		url:    "http://" + port.Addr().String(),
		client: &http.Client{Transport: byMethod{new(http.Transport), new(http.Transport)}},
	}
}

type byMethod struct{ reads, others *http.Transport }

func (b byMethod) RoundTrip(r *http.Request) (*http.Response, error) {
	if (r.Method == "GET" || r.Method == "HEAD") && !strings.HasPrefix(r.URL.Path, "/-/") {
		return b.reads.RoundTrip(r)
	}
	return b.others.RoundTrip(r)
}

// withCookies gives a client that keeps cookies, at this rig and at others: they share a host name.
func (r rig) withCookies(others ...*rig) rig {
	jar, _ := cookiejar.New(nil)
	r.client = &http.Client{Jar: jar, Transport: r.client.Transport}
	for _, other := range others {
		other.client = r.client
	}
	return r
}

type result struct {
	*http.Response
	t       *testing.T
	body    string
	bodyErr error
}

// do sends a request. Each header is "Name: value".
func (r rig) do(method, path, body string, headers ...string) result {
	r.t.Helper()
	req, err := http.NewRequest(method, r.url+path, strings.NewReader(body))
	if err != nil {
		r.t.Fatal(err)
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		req.Header.Add(name, value)
		if name == "Host" {
			req.Host = value
		}
	}
	resp, err := r.client.Do(req)
	if err != nil {
		r.t.Fatal(err)
	}
	defer resp.Body.Close()
	got, err := io.ReadAll(resp.Body)
	return result{Response: resp, t: r.t, body: string(got), bodyErr: err}
}

func (r rig) get(path string, headers ...string) result {
	r.t.Helper()
	return r.do("GET", path, "", headers...)
}

func (r rig) asAdmin(method, path, body string, headers ...string) result {
	r.t.Helper()
	return r.do(method, path, body, append(headers, "Authorization: Bearer "+access.Root([]byte(secret)).Token)...)
}

func (r rig) publish(path, body string) result {
	r.t.Helper()
	return r.asAdmin("PUT", path, body).want(201)
}

func (r result) etag() string    { return r.Header.Get("ETag") }
func (r result) version() string { return r.Header.Get("Tidewater-Version") }

// want checks the status and headers, and that a refusal has the proper form.
func (r result) want(status int, headers ...string) result {
	r.t.Helper()
	asked := r.Request.Method + " " + r.Request.URL.RequestURI()
	if r.StatusCode != status {
		r.t.Fatalf("%s %v: got %d %s, want %d", asked, r.Request.Header, r.StatusCode, r.body, status)
	}
	if status >= 400 {
		headers = append(headers, "Content-Type: application/problem+json")
	}
	if status == 503 {
		headers = append(headers, "Retry-After: 1")
	}
	for _, header := range headers {
		if name, value, _ := strings.Cut(header, ": "); r.Header.Get(name) != value {
			r.t.Fatalf("%s: %s is %q, want %q", asked, name, r.Header.Get(name), value)
		}
	}
	return r
}

func (r result) wantBody(body string) result {
	r.t.Helper()
	if r.body != body || r.bodyErr != nil {
		r.t.Fatalf("%s %v: got %.40q (%v), want %.40q", r.Request.URL, r.Request.Header, r.body, r.bodyErr, body)
	}
	return r
}
