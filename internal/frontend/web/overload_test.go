package web_test

import (
	"context"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/tally"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/transport/liveness"
)

// lacksTwoBytes has every object but those of two bytes.
type lacksTwoBytes struct{ web.Hits }

func (lacksTwoBytes) Has(rec *object.Record, _ object.Span) bool { return rec.Size != 2 }

// The box behind the frontend refuses nothing, so every 503 here is the screen's.
func TestAFloodedBoxRefusesEarlyOnlyWhatWouldHaveMetTheGate(t *testing.T) {
	box := apitest.New()
	large := strings.Repeat("x", 3*object.ChunkBytes)
	r := newRig(t, box)
	etag := r.publish("/maps/large", large).etag()
	r.publish("/maps/small", "x")
	r.publish("/staff/large", large)

	r.publish("/maps/elsewhere", "xy")

	stalled := make(chan struct{})
	defer close(stalled)
	gate := &admission.Gate{Clock: new(liveness.Clock), AwaitRound: func() { <-stalled }}
	fe := web.New(web.Config{
		Reader: box, Catalog: box, Network: session.NetworkOf("test"), Tally: new(tally.Tally), Admission: gate,
		Gate:  private.New(private.Config{IsPrivate: func(name object.Name) bool { return name.Bucket() == "staff" }}),
		Ready: web.NewReadyAnswers(box, lacksTwoBytes{box}),
	})
	late := context.WithValue(t.Context(), admission.Unread{}, 2*time.Second)
	flood := func() {
		film := admission.Read{Bytes: 1 << 40}
		for gate.Screen(t.Context(), film) == nil {
			go gate.Enter(t.Context(), film)
			runtime.Gosched()
		}
	}
	for _, c := range []struct {
		method, path, header string
		want                 int
	}{
		{method: "GET", path: "/maps/large", header: "Origin: https://app.example", want: 503},
		{method: "GET", path: "/maps/large", header: "Range: bytes=0-99999", want: 503},
		{method: "GET", path: "/maps/large", header: "Range: bytes=0-99", want: 206},
		{method: "GET", path: "/maps/large", header: "If-None-Match: " + etag, want: 304},
		{method: "GET", path: "/maps/large", header: "Prefer: wait=5", want: 503},
		{method: "GET", path: "/maps/large", header: "Tidewater-Min-Version: 1", want: 200},
		{method: "GET", path: "/maps/elsewhere", header: "Accept: */*", want: 503},
		{method: "HEAD", path: "/maps/large", header: "Accept: */*", want: 200},
		{method: "GET", path: "/maps/small", header: "Accept: */*", want: 200},
		{method: "GET", path: "/maps/absent", header: "Accept: */*", want: 404},
		{method: "GET", path: "/staff/large", header: "Accept: */*", want: 200}, // it is for the Reader to say who may know of it
	} {
		request := httptest.NewRequestWithContext(late, c.method, c.path, nil)
		answer := httptest.NewRecorder()
		name, value, _ := strings.Cut(c.header, ": ")
		request.Header.Set(name, value)
		flood()
		fe.ServeHTTP(answer, request)
		if answer.Code != c.want {
			t.Errorf("%s %s with %s: got %d, want %d", c.method, c.path, c.header, answer.Code, c.want)
		}
		if name == "Origin" && answer.Header().Get("Access-Control-Allow-Origin") == "" {
			t.Error("a page can't read the refusal")
		}
	}
}
