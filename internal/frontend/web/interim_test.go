package web_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/frontend/web"
)

// A slowReader holds each read for long enough to owe its client a sign of life.
type slowReader struct{ api.Reader }

func (s slowReader) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	if q.Interim != nil {
		q.Interim.Processing()
	}
	return s.Reader.Open(ctx, q)
}

type interimRecorder struct {
	*httptest.ResponseRecorder
	wasSent bool
}

func (r *interimRecorder) Processing() { r.wasSent = true }

// nginx takes a 102 for the whole answer to a HEAD, and gives the real one to the next client on that connection.
func TestAnInterimAnswerGoesOnlyToAGetThatAsksForIt(t *testing.T) {
	box := apitest.New()
	newRig(t, box).publish("/menus/today", "soup")
	fe := frontendOf(box, func(cfg *web.Config) { cfg.Reader = slowReader{box} })
	for _, c := range []struct {
		method, prefer string
		isSent         bool
	}{
		{method: http.MethodGet, prefer: "wait=5, processing", isSent: true},
		{method: http.MethodGet, prefer: "wait=5"},
		{method: http.MethodHead, prefer: "wait=5"},
		{method: http.MethodHead, prefer: "wait=5, processing"},
	} {
		request := httptest.NewRequest(c.method, "/menus/today", nil)
		request.Header.Set("Prefer", c.prefer)
		answer := &interimRecorder{ResponseRecorder: httptest.NewRecorder()}
		fe.ServeHTTP(answer, request)
		if answer.Code != http.StatusOK || answer.wasSent != c.isSent {
			t.Errorf("%s that prefers %q: got %d, and an interim answer: %v", c.method, c.prefer, answer.Code, answer.wasSent)
		}
	}
}
