package service

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/object"
)

const (
	sharedAnswer   = "Cache-Control: public, max-age=60\nVary: Cookie\n\n"
	unsharedAnswer = "Cache-Control: no-cache\n\n"
	crowdSize      = 8
	crowdRunTime   = time.Second
)

// A crowd is GETs of one URL that come together.
type crowd struct {
	url, answer           string
	hasPowers, hasCookies bool
}

// expect fails unless the service runs so often, and nobody takes longer than one run.
func (c crowd) expect(t *testing.T, a *answers, wantRuns int64) {
	t.Helper()
	service := &object.Record{Name: "app/x.wasm", Version: 1}
	began := time.Now()
	var runs atomic.Int64
	var callers sync.WaitGroup
	for i := range crowdSize {
		env := "REQUEST_METHOD=GET\x00REQUEST_URI=" + c.url + "\x00"
		if c.hasCookies {
			env += fmt.Sprint("HTTP_COOKIE=rider=", i, "\x00")
		}
		callers.Go(func() {
			a.reuse(t.Context(), &call{Name: service.Name, Env: []byte(env), KnowsPowers: c.hasPowers}, service, &session.Jar{}, func() result {
				runs.Add(1)
				time.Sleep(crowdRunTime)
				r := result{Version: service.Version, Stdout: []byte(c.answer)}
				if c.answer == sharedAnswer {
					r.Basis = &basis{}
				}
				return r
			})
		})
	}
	callers.Wait()
	if took := time.Since(began); took > crowdRunTime || runs.Load() != wantRuns {
		t.Errorf("%s took %v and %d runs, want %v and %d", c.url, took, runs.Load(), crowdRunTime, wantRuns)
	}
}

func TestGetsDoNotWaitForAnAnswerThatTheyAreUnlikelyToShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAnswers()
		crowd{url: "/first", answer: unsharedAnswer}.expect(t, a, crowdSize)
		crowd{url: "/second", answer: unsharedAnswer}.expect(t, a, crowdSize)
		crowd{url: "/by-cookie", answer: sharedAnswer, hasPowers: true}.expect(t, a, 1)
		crowd{url: "/by-cookie", answer: sharedAnswer, hasCookies: true}.expect(t, a, crowdSize)
	})
}

func TestGetsAreMergedOnceTheirServiceOrURLHasGivenASharedAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAnswers()
		crowd{url: "/small.jpg", answer: sharedAnswer}.expect(t, a, crowdSize)
		crowd{url: "/large.jpg", answer: sharedAnswer}.expect(t, a, 1)
		crowd{url: "/large.jpg", answer: sharedAnswer}.expect(t, a, 0)
		time.Sleep(time.Hour)
		crowd{url: "/small.jpg", answer: unsharedAnswer, hasCookies: true}.expect(t, a, crowdSize)
		crowd{url: "/large.jpg", answer: sharedAnswer}.expect(t, a, 1)
		crowd{url: "/small.jpg", answer: unsharedAnswer}.expect(t, a, crowdSize)
	})
}
