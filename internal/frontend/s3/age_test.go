package s3_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/s3"
)

// An aged reader's answers have used 590 s of their lifetime.
type aged struct{ api.Reader }

func (a aged) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	answer, err := a.Reader.Open(ctx, q)
	answer.Age = 590 * time.Second
	return answer, err
}

func TestEveryKindOfAnswerHasItsAge(t *testing.T) {
	r := newRig(t, func(cfg *s3.Config) { cfg.Reader = aged{cfg.Reader} })
	tag := *r.put("fare", "2.40").ETag
	for _, method := range []string{"GET", "HEAD"} {
		for _, header := range []http.Header{{}, {"Range": {"bytes=1-"}}, {"If-None-Match": {tag}}} {
			request := must(http.NewRequest(method, r.server.URL+"/clips/fare", nil))
			request.Header = header
			answer := must(r.server.Client().Do(request))
			answer.Body.Close()
			if got := answer.Header.Get("Age"); got != "590" {
				t.Errorf("%s with %v has the Age %q", method, header, got)
			}
		}
	}
}
