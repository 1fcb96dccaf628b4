package cli

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
)

// A thinBox takes one upload at a time, slowly, and refuses the others.
type thinBox struct{ isBusy atomic.Bool }

func (b *thinBox) RoundTrip(r *http.Request) (*http.Response, error) {
	status := http.StatusServiceUnavailable
	if !b.isBusy.Swap(true) {
		time.Sleep(5 * time.Second)
		b.isBusy.Store(false)
		status = http.StatusCreated
	}
	return &http.Response{StatusCode: status, Request: r, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestADeployRepeatsARefusedUploadForAsLongAsItsOthersGetThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &deployment{invocation: &invocation{urls: []string{"http://box.invalid"}}, http: &http.Client{Transport: new(thinBox)}}
		var uploads errgroup.Group
		for range 10 {
			uploads.Go(func() error {
				body := io.NewSectionReader(strings.NewReader("page"), 0, 4)
				return d.send(t.Context(), http.MethodPut, url.URL{Path: "/-/stage/site/page"}, http.Header{}, body, new(struct{}), http.StatusCreated)
			})
		}
		err := uploads.Wait()
		if err != nil {
			t.Error(err)
		}
	})
}
