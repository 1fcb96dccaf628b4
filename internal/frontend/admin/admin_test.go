package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/overview"
	"harborline.example/tidewater/internal/roster"
)

// A stub is as much of a ledger as guarding needs. Any other use of it panics.
type stub struct {
	Ledger
	fresh bool
	// isCutOff is for a cut's first seconds, in which the box is still fresh.
	isCutOff bool
	// lost is why it lacks entries that it once had, if it does.
	lost error
}

func (s *stub) Regained(context.Context) error { return s.lost }

func (s *stub) AwaitFresh(context.Context) bool { return s.fresh }

func (s *stub) CatchUp(context.Context) error {
	if !s.fresh || s.isCutOff {
		return object.Refuse(object.NotNow, "no leader answers")
	}
	return nil
}

func (s *stub) CatchUpForOrder(ctx context.Context) error { return s.CatchUp(ctx) }

func (s *stub) Status() ledger.Status { return ledger.Status{} }

func (s *stub) Fresh(context.Context) bool { return s.fresh }

type rig struct {
	*Frontend
	t      *testing.T
	ledger *stub
}

func newRig(t *testing.T) rig {
	ledger := &stub{fresh: true}
	return rig{
		Frontend: New(Config{
			Self: roster.Member{Box: "s0-0"}, Keyring: access.New(apitest.New(), []byte("secret")), Ledger: ledger,
			Ready: func() bool { return false }, Metrics: http.NotFoundHandler(),
			LastCopies: func(context.Context, roster.Box) (int, error) { return 0, nil },
			Copies: func(name object.Name) []overview.Copy {
				if name == "b/a//b" {
					return []overview.Copy{{Version: 7, Kind: overview.Floor, Bytes: 1024, Reason: "because"}}
				}
				return nil
			},
		}),
		t:      t,
		ledger: ledger,
	}
}

func (r rig) tokenOf(g access.Grant) string {
	keys, err := r.cfg.Keyring.Create(r.t.Context(), g)
	if err != nil {
		r.t.Fatal(err)
	}
	return keys.Token
}

func (r rig) want(status int, request, token, body string) string {
	r.t.Helper()
	method, path, _ := strings.Cut(request, " ")
	req := httptest.NewRequest(method, path, strings.NewReader(body))
	w := httptest.NewRecorder()
	req.Header.Set("Authorization", "Bearer "+token)
	r.ServeHTTP(w, req)
	if w.Code != status {
		r.t.Errorf("%s: got %d %s, want %d", request, w.Code, w.Body, status)
	}
	return strings.TrimSpace(w.Body.String())
}

func TestEveryQuestionAndOrderNeedsTheRightToken(t *testing.T) {
	r := newRig(t)
	publisher := r.tokenOf(access.Grant{Role: access.Publisher})
	observer := r.tokenOf(access.Grant{Role: access.Observer, Box: "s9-9"})
	questions := []string{"GET /copies/b/k", "GET /v1/where/b/k", "GET /v1/decisions", "GET /v1/decisions/b/k", "GET /v1/status", "GET /v1/top", "GET /v1/health", "GET /v1/retention"}
	orders := []string{"PUT /v1/retention/b", "GET /v1/tokens", "POST /v1/tokens", "DELETE /v1/tokens/x", "DELETE /v1/boxes/x", "POST /v1/drain/s0-0", "DELETE /v1/drain/s0-0", "POST /v1/fsck", "GET /debug/pprof/heap"}
	for _, request := range append(questions, orders...) {
		r.want(401, request, "", "")
		r.want(403, request, publisher, "")
	}
	for _, request := range orders {
		r.want(403, request, observer, "")
	}
	r.want(200, "GET /healthz", "", "")
	r.want(503, "GET /readyz", "", "")
}

func TestCopiesHasExactlyItsThreeFields(t *testing.T) {
	r := newRig(t)
	observer := r.tokenOf(access.Grant{Role: access.Observer})
	if got := r.want(200, "GET /copies/b/a//b", observer, "") + r.want(200, "GET /copies/b/a/b", observer, ""); got != `[{"version":7,"kind":"floor","bytes":1024}][]` {
		t.Error(got)
	}
}

func TestADoubtfulOrderIsRefused(t *testing.T) {
	r := newRig(t)
	admin := r.tokenOf(access.Grant{Role: access.Admin})
	r.want(400, "POST /v1/tokens", admin, `{"role": "publisher", "bucket": "misspelt, and so unlimited"}`)
	r.want(200, "POST /v1/tokens", admin, `{"role": "admin"}`)
	r.ledger.fresh = false
	r.want(503, "POST /v1/tokens", admin, `{"role": "admin"}`)
}

func TestAnObserverCannotKeepThePortFromAnAdmin(t *testing.T) {
	r := newRig(t)
	for who, c := range map[string]struct {
		grant  access.Grant
		isKept bool
	}{
		"an observer":              {grant: access.Grant{Role: access.Observer}},
		"another box's maintainer": {grant: access.Grant{Role: access.Observer, Box: "s9-9"}},
		"this box's maintainer":    {grant: access.Grant{Role: access.Observer, Box: "s0-0"}, isKept: true},
		"an admin":                 {grant: access.Grant{Role: access.Admin}, isKept: true},
	} {
		client := &apitest.Client{Client: api.ClientOf(t.Context())}
		request := httptest.NewRequestWithContext(api.WithClient(t.Context(), client), http.MethodGet, "/copies/b/k", nil)
		request.Header.Set("Authorization", "Bearer "+r.tokenOf(c.grant))
		answer := httptest.NewRecorder()
		r.ServeHTTP(answer, request)
		if answer.Code != http.StatusOK || client.Vouched != c.isKept {
			t.Errorf("%s got %d, and was kept from eviction: %v", who, answer.Code, client.Vouched)
		}
	}
}

func TestOnlyARevocationIsCarriedOutForAClientThatHasGivenUp(t *testing.T) {
	r := newRig(t)
	admin := r.tokenOf(access.Grant{Role: access.Admin})
	publisher := r.tokenOf(access.Grant{Role: access.Publisher})
	grant, _ := r.cfg.Keyring.Bearer("Bearer " + publisher)
	gone, giveUp := context.WithCancel(t.Context())
	giveUp()
	leave := func(method, path, body string) int {
		req := httptest.NewRequestWithContext(gone, method, path, strings.NewReader(body))
		req.Header.Set("Authorization", "Bearer "+admin)
		w := httptest.NewRecorder()
		r.ServeHTTP(w, req)
		return w.Code
	}
	if status := leave("POST", "/v1/tokens", `{"role": "admin"}`); status != 503 {
		t.Errorf("an order that nobody awaited got %d", status)
	}
	leave("DELETE", "/v1/tokens/"+grant.ID, "")
	r.want(401, "GET /v1/health", publisher, "")
}

// Behind a cache, a balancer would otherwise go on hearing that a box is well.
func TestNoCacheMayKeepABoxsHealth(t *testing.T) {
	answer := httptest.NewRecorder()
	newRig(t).ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/healthz", nil))
	if got := answer.Header().Get("Cache-Control"); got != "no-store" {
		t.Errorf("got %d with Cache-Control %q", answer.Code, got)
	}
}

// A queued ledger has something happen while an order waits for its turn.
type queued struct {
	*stub
	meanwhile func()
}

func (q queued) Set(ctx context.Context, _ string, _ []byte) error {
	q.meanwhile()
	who, _ := caller.Of(ctx)
	return who.VerifyAwaited()
}

func TestAnOrderThatWaitsEndsWithItsClientOrItsToken(t *testing.T) {
	r := newRig(t)
	admin := r.tokenOf(access.Grant{Role: access.Admin})
	client, leave := context.WithCancel(t.Context())
	defer leave()
	r.cfg.Ledger = queued{stub: r.ledger, meanwhile: leave}
	req := httptest.NewRequestWithContext(client, http.MethodPut, "/v1/retention/maps", strings.NewReader("{}"))
	req.Header.Set("Authorization", "Bearer "+admin)
	answer := httptest.NewRecorder()
	r.ServeHTTP(answer, req)
	if answer.Code != http.StatusServiceUnavailable {
		t.Errorf("an order whose client left got %d", answer.Code)
	}

	r.cfg.Ledger = queued{stub: r.ledger, meanwhile: func() {
		if err := r.cfg.Keyring.Revoke(t.Context(), access.IDOf(admin)); err != nil {
			t.Error(err)
		}
	}}
	r.want(401, "PUT /v1/retention/maps", admin, "{}")
}

func TestATokenThatExpiresMakesNoneThatOutlastsIt(t *testing.T) {
	r := newRig(t)
	maker, err := r.cfg.Keyring.CreateFor(t.Context(), access.Grant{Role: access.Admin}, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	for lifetime, endsSooner := range map[string]bool{"null": false, "7200000": false, "600000": true} {
		var made access.Keys
		json.Unmarshal([]byte(r.want(200, "POST /v1/tokens", maker.Token, `{"role": "admin", "valid_for_ms": `+lifetime+"}")), &made)
		grant, err := r.cfg.Keyring.Bearer("Bearer " + made.Token)
		ends := grant.Expires()
		if err != nil || ends.IsZero() || !ends.Equal(made.Expires) || ends.After(maker.Expires) || ends.Before(maker.Expires) != endsSooner {
			t.Errorf("for %s ms it ends at %v, and is said to at %v: %v", lifetime, ends, made.Expires, err)
		}
	}
}
