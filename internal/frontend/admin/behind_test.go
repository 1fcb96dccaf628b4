package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/observe/overview"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// A lagging is a ledger that knows every name, and gets no further than version 1.
type lagging struct{ Ledger }

func (lagging) Regained(context.Context) error { return nil }

func (lagging) Newest(object.Name) (object.Record, bool) { return object.Record{Version: 1}, true }

func (lagging) Fresh(context.Context) bool { return false }

func (lagging) Await(_ context.Context, position object.Version) error {
	if position > 1 {
		return context.DeadlineExceeded
	}
	return nil
}

// newLaggingRig is a network of one box, whose copies are what copies says whenever they are looked for.
func newLaggingRig(t *testing.T, isPrivate func(string) bool, copies func(object.Name) []overview.Copy) rig {
	world := peertest.New(1)
	t.Cleanup(world.Close)
	self := roster.Member{Box: "s0-0", Site: "s0"}
	boxes := overview.New(overview.Config{
		Net:     world.Add(self),
		Roster:  world.Roster,
		Copies:  copies,
		Holders: func(context.Context, object.Name) []roster.Box { return nil },
	})
	frontend := New(Config{
		Self:     self,
		Keyring:  access.New(apitest.New(), []byte("secret")),
		Gate:     private.New(private.Config{IsPrivate: func(name object.Name) bool { return isPrivate(name.Bucket()) }}),
		Ledger:   lagging{},
		Overview: boxes,
		Copies:   copies,
		Metrics:  http.NotFoundHandler(),
	})
	return rig{Frontend: frontend, t: t}
}

func public(string) bool { return false }

func TestABoxThatCatchesUpDuringAQuestionGoesByWhatItHasHeard(t *testing.T) {
	for _, question := range []string{"GET /copies/b/k", "GET /v1/where/b/k"} {
		t.Run(question+" and the token is revoked", func(t *testing.T) {
			var r rig
			var id string
			r = newLaggingRig(t, public, func(object.Name) []overview.Copy {
				r.cfg.Keyring.Revoke(t.Context(), id)
				return []overview.Copy{{Version: 1}}
			})
			token := r.tokenOf(access.Grant{Role: access.Observer})
			grant, _ := r.cfg.Keyring.Bearer("Bearer " + token)
			id = grant.ID
			r.want(401, question, token, "")
		})
		t.Run(question+" and the bucket turns private", func(t *testing.T) {
			turned := false
			r := newLaggingRig(t, func(string) bool { return turned }, func(object.Name) []overview.Copy {
				turned = true
				return []overview.Copy{{Version: 1}}
			})
			r.want(403, question, r.tokenOf(access.Grant{Role: access.Observer}), "")
		})
	}
}

func TestABoxThatHasLostEntriesTakesATokenOnlyToSayWhatIsWrong(t *testing.T) {
	r := newRig(t)
	r.cfg.Console = http.NotFoundHandler()
	r.cfg.Health = func() diagnosis.Health { return diagnosis.Health{} }
	r.Frontend = New(r.cfg)
	token := r.tokenOf(access.Grant{Role: access.Admin})
	r.ledger.lost = object.Refuse(object.NotNow, "its disk is empty")
	for _, request := range []string{"GET /v1/tokens", "GET /copies/b/k", "GET /debug/pprof/heap", "GET /console/overview"} {
		r.want(503, request, token, "")
	}
	r.want(200, "GET /v1/health", token, "")
}

func TestABoxThatIsOutOfTouchIsNotDrained(t *testing.T) {
	r := newRig(t)
	r.cfg.Drainer = willingDrainer{}
	token := r.tokenOf(access.Grant{Role: access.Admin})
	r.want(204, "POST /v1/drain/s0-0", token, "")
	r.ledger.fresh = false
	r.want(503, "POST /v1/drain/s0-0", token, "")
	r.want(503, "DELETE /v1/drain/s0-0", token, "")
}

func TestWhereTellsOfNoVersionThatTheBoxHasYetToHearOf(t *testing.T) {
	r := newLaggingRig(t, public, func(object.Name) []overview.Copy { return []overview.Copy{{Version: 1}, {Version: 9}} })
	got := r.want(200, "GET /v1/where/b/k", r.tokenOf(access.Grant{Role: access.Observer}), "")
	if !strings.Contains(got, `"version":1`) || strings.Contains(got, `"version":9`) {
		t.Error(got)
	}
}

// A bare is a ledger in which nothing has been published or set.
type bare struct{ stub }

func (*bare) Newest(object.Name) (object.Record, bool) { return object.Record{}, false }

func (*bare) Buckets() map[string]object.Bucket { return nil }

func (*bare) Settings(string) map[string][]byte { return nil }

func TestABoxThatIsOutOfTouchMarksWhatItSaysOfTheLedger(t *testing.T) {
	for _, fresh := range []bool{true, false} {
		r := newLaggingRig(t, public, nil)
		r.cfg.Ledger = &bare{stub{fresh: fresh}}
		for _, path := range []string{"/v1/buckets", "/v1/retention", "/v1/tokens", "/v1/where/b/k"} {
			question := httptest.NewRequest(http.MethodGet, path, nil)
			question.Header.Set("Authorization", "Bearer "+r.tokenOf(access.Grant{Role: access.Admin}))
			w := httptest.NewRecorder()
			r.ServeHTTP(w, question)
			if marked := w.Header().Get("Tidewater-Stale") != ""; marked == fresh {
				t.Errorf("fresh: %v; %s got %d, marked: %v", fresh, path, w.Code, marked)
			}
		}
	}
}
