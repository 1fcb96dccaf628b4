// Package admin is the operators' frontend: health, metrics, and questions and orders that need a token.
package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/auth/certificate"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/auth/renewal"
	"harborline.example/tidewater/internal/auth/sealing"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/observe/logbook"
	"harborline.example/tidewater/internal/observe/overview"
	"harborline.example/tidewater/internal/observe/usage"
	"harborline.example/tidewater/internal/observe/watch"
	"harborline.example/tidewater/internal/placement/expect"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// maxOrderBytes holds the largest order, a long chain of certificates and its key.
const maxOrderBytes = 48 << 10

// Config is the box that the frontend reports on.
type Config struct {
	Self    roster.Member
	Keyring *access.Keyring
	Gate    *private.Gate
	Ledger  Ledger
	// Key seals services' secrets.
	Key sealing.Key
	// CheckJoinToken refuses one that this network did not make.
	CheckJoinToken func(token string) error
	// These ask the other boxes.
	Watcher  *watch.Watcher
	Logs     *logbook.Reader
	Overview *overview.Overview
	Usage    *usage.Reporter
	// Expectations is the demand that operators have declared.
	Expectations expect.Registry
	// Certificate is the riders'.
	Certificate *certificate.Sharer
	Renewal     *renewal.Renewer
	// Ready reports whether the box has caught up and serves.
	Ready func() bool
	// Health describes this box.
	Health func() diagnosis.Health
	// Copies lists this box's copies of a name.
	Copies func(object.Name) []overview.Copy
	// Decisions lists this box's recent placement decisions about a name, or about all for "".
	Decisions func(object.Name) []placement.Decision
	Drainer   Drainer
	// Check re-reads this box's floor copies.
	Check func(context.Context) (CheckResult, error)
	// LastCopies counts the versions that would be lost with a box.
	LastCopies func(context.Context, roster.Box) (int, error)
	// Recovery is what backups, restores and recoveries need.
	Recovery Recovery
	// Metrics answers /metrics.
	Metrics http.Handler
	// Console answers the paths that are not the frontend's own. It may be nil.
	Console http.Handler
}

// A CheckResult is what re-reading a box's floor copies found.
type CheckResult struct {
	Box    roster.Box `json:"box"`
	Copies int        `json:"copies"`
	// Corrupt copies are already being replaced.
	Corrupt    int `json:"corrupt"`
	BelowFloor int `json:"below_floor"`
	// Unconfirmed counts the versions for which three boxes answered, one of which the box has only another ordinary box's word for.
	Unconfirmed int `json:"unconfirmed"`
	// Lost counts the versions that the box answers for, and of which no copy can be found. FirstLost names the oldest that the asker may see.
	Lost      int           `json:"lost"`
	FirstLost []LostVersion `json:"first_lost,omitempty"`
}

// A LostVersion has no floor copy left, and has to be published again.
type LostVersion struct {
	Name    object.Name    `json:"name"`
	Version object.Version `json:"version"`
	// Compressed says that this is of a compressed form. If the version's own bytes are lost too, it is listed again.
	Compressed bool `json:"compressed,omitempty"`
}

// A Frontend serves the admin port.
type Frontend struct {
	cfg Config
	mux *http.ServeMux
	// byName holds the paths that end in an object's name, which the mux would "clean" into another name.
	byName map[string]http.Handler
}

// New makes a Frontend.
func New(cfg Config) *Frontend {
	fe := &Frontend{cfg: cfg, mux: http.NewServeMux()}
	observe := access.Grant.MayObserve
	administer := access.Grant.MayAdminister
	maintain := func(g access.Grant) error { return g.MayMaintain(cfg.Self.Box) }

	fe.byName = map[string]http.Handler{
		"/copies/":       fe.answer(observe, fe.copies),
		"/v1/where/":     fe.recall(observe, fe.where),
		"/v1/decisions/": fe.answer(observe, fe.decisions),
	}
	fe.mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "ok\n") })
	fe.mux.HandleFunc("GET /readyz", fe.readyz)
	fe.mux.Handle("GET /metrics", cfg.Metrics)
	fe.mux.Handle("GET /v1/health", fe.answer(observe, func(*http.Request) (any, error) { return cfg.Health(), nil }))
	fe.mux.Handle("GET /v1/status", fe.answer(observe, fe.status))
	fe.mux.Handle("GET /v1/top", fe.answer(observe, fe.top))
	fe.mux.Handle("GET /v1/decisions", fe.answer(observe, fe.decisions))
	fe.mux.Handle("GET /v1/retention", fe.recall(observe, fe.retentionRules))
	fe.mux.Handle("PUT /v1/retention/{bucket}", fe.order(fe.retain))
	fe.mux.Handle("GET /v1/buckets", fe.recall(observe, fe.buckets))
	fe.mux.Handle("PATCH /v1/buckets/{bucket}", fe.order(fe.configure))
	fe.mux.Handle("PUT /v1/buckets/{bucket}/secrets/{secret}", fe.order(fe.setSecret))
	fe.mux.Handle("GET /v1/sites", fe.recall(observe, fe.sites))
	fe.mux.Handle("PATCH /v1/sites/{site}", fe.order(fe.changeSite))
	fe.mux.Handle("GET /v1/certificate", fe.recall(observe, fe.certificates))
	fe.mux.Handle("PUT /v1/certificate", fe.order(fe.replaceCertificate))
	fe.mux.Handle("GET /v1/certificate/acme", fe.recall(observe, fe.certificateOrder))
	fe.mux.Handle("PUT /v1/certificate/acme", fe.order(fe.orderCertificate))
	fe.mux.Handle("DELETE /v1/certificate", fe.order(fe.removeCertificate))
	fe.mux.Handle("GET /v1/audit", fe.recall(administer, fe.audit))
	fe.mux.Handle("GET /v1/tokens", fe.recall(administer, fe.tokens))
	fe.mux.Handle("POST /v1/tokens", fe.order(fe.createToken))
	fe.mux.Handle("DELETE /v1/tokens/{id}", fe.finalOrder(fe.revokeToken))
	fe.mux.Handle("DELETE /v1/boxes/{box}", fe.finalOrder(fe.revokeBox))
	fe.mux.Handle("PUT /v1/boxes/{box}/disk", fe.order(fe.allowDisk))
	fe.mux.Handle("DELETE /v1/invitations/{id}", fe.finalOrder(fe.uninvite))
	fe.mux.Handle("POST /v1/upgrade/finish", fe.finalOrder(fe.finishUpgrade))
	fe.mux.Handle("DELETE /v1/fork", fe.order(fe.dismissForks))
	fe.routeDrains()
	fe.routeFleet()
	fe.routeUpgrades()
	fe.routeExpectations()
	fe.mux.Handle("POST /v1/vouch/{box}", fe.answer(administer, fe.vouch))
	fe.mux.Handle("POST /v1/fsck", fe.answer(maintain, fe.fsck))
	fe.routeRecovery()
	fe.mux.Handle("/debug/pprof/", fe.guard(maintain, profiles()))
	fe.mux.HandleFunc("/", fe.other)
	return fe
}

func (fe *Frontend) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store") // the console's files have their own
	if err := fe.mayJudgeTokens(r); err != nil {
		reply.Problem(w, err)
		return
	}
	for prefix, handler := range fe.byName {
		if name, ok := strings.CutPrefix(r.URL.Path, prefix); ok && r.Method == http.MethodGet {
			r.SetPathValue("name", name)
			handler.ServeHTTP(w, r)
			return
		}
	}
	fe.mux.ServeHTTP(w, r)
}

// mayJudgeTokens refuses a request with a token at a box that has lost entries, since one of them may have revoked it.
// Such a box still says what is wrong with it, or an operator could not end that.
func (fe *Frontend) mayJudgeTokens(r *http.Request) error {
	if r.Header.Get("Authorization") == "" {
		return nil
	}
	switch r.URL.Path {
	case "/healthz", "/readyz", "/metrics": // they need none, whatever a monitor sends
		return nil
	case "/v1/health", "/v1/status":
		_ = fe.cfg.Ledger.Regained(r.Context()) // only to wait for entries that are on their way
		return nil
	}
	return fe.cfg.Ledger.Regained(r.Context())
}

func (fe *Frontend) readyz(w http.ResponseWriter, _ *http.Request) {
	if !fe.cfg.Ready() {
		reply.Problem(w, object.Refuse(object.NotNow, "the box has not caught up with the ledger since it started, is a voter that may not vote yet, or has left the network"))
		return
	}
	io.WriteString(w, "ready\n")
	if fe.cfg.Ledger.Status().WaitingFor != "" {
		io.WriteString(w, "for riders only: the ledger has no leader, and this box is holding back its vote; see: tidewater status\n")
	}
}

func (fe *Frontend) other(w http.ResponseWriter, r *http.Request) {
	if fe.cfg.Console != nil && !strings.HasPrefix(r.URL.Path, "/v1/") {
		fe.cfg.Console.ServeHTTP(w, r)
		return
	}
	reply.Problem(w, object.Refuse(object.NotFound, "the admin port has no %s %s; docs/reference/api.md lists what it has", r.Method, r.URL.Path))
}

// order runs an order that could undo another. It is begun, and later proposed, only if its client is still there.
func (fe *Frontend) order(work func(*http.Request) (any, error)) http.Handler {
	return fe.wholeOrder(func(r *http.Request) (any, error) {
		who, _ := caller.Of(r.Context())
		if err := who.VerifyAwaited(); err != nil {
			return nil, err
		}
		return work(r)
	})
}

// finalOrder runs an order whether or not its client stays. That suits a revocation, which is never too late.
func (fe *Frontend) finalOrder(work func(*http.Request) (any, error)) http.Handler {
	return fe.wholeOrder(func(r *http.Request) (any, error) { return work(r.WithContext(caller.Unattended(r.Context()))) })
}

// wholeOrder runs an order to the whole network to its end. The client chooses how long its body takes,
// so the token is checked after it, by a box that can tell whether it was revoked.
func (fe *Frontend) wholeOrder(work func(*http.Request) (any, error)) http.Handler {
	detached := func(r *http.Request) (any, error) { return work(r.WithContext(context.WithoutCancel(r.Context()))) }
	carryOut := fe.whenCurrent(fe.answer(access.Grant.MayAdminister, detached))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(io.LimitReader(reply.Upload(w, r, object.MaxBytes), maxOrderBytes))
		if err != nil {
			reply.Problem(w, err)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		carryOut.ServeHTTP(w, r)
	})
}

// whenFresh lets a request through once the box can tell whether its token was revoked.
func (fe *Frontend) whenFresh(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !fe.cfg.Ledger.AwaitFresh(context.WithoutCancel(r.Context())) {
			reply.Problem(w, ledger.ErrOutOfTouch)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// whenCurrent lets an order through once the box has all that was acknowledged before it came. So no handler takes
// a revoked token, or finds from its own catalogue that there is nothing to do.
func (fe *Frontend) whenCurrent(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := fe.cfg.Ledger.CatchUpForOrder(context.WithoutCancel(r.Context())); err != nil {
			reply.Problem(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// admit refuses a request unless its token is allowed, and may see the name in its path.
func (fe *Frontend) admit(allowed func(access.Grant) error, r *http.Request) (access.Grant, error) {
	grant, err := fe.cfg.Keyring.Authenticate(r.Context(), r.Header.Get("Authorization"))
	if err != nil {
		return grant, err
	}
	return grant, cmp.Or(allowed(grant), fe.cfg.Gate.MaySee(grant, object.Name(r.PathValue("name"))))
}

// guard lets a request through if it is admitted, and names its caller.
func (fe *Frontend) guard(allowed func(access.Grant) error, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id := access.IDIn(r.Header.Get("Authorization"))
		if fe.cfg.Keyring.IsUnheardOf(id) && fe.cfg.Ledger.CatchUp(context.WithoutCancel(r.Context())) != nil {
			reply.Problem(w, api.ErrTokenUnheardOf)
			return
		}
		grant, err := fe.admit(allowed, r)
		if err != nil {
			reply.Problem(w, err)
			return
		}
		// Nobody has a share of this port, so whoever is kept from eviction can fill it, and shut out the order that would revoke them.
		// That is left to those who may take the box out of service anyway.
		if grant.MayMaintain(fe.cfg.Self.Box) == nil {
			api.ClientOf(r.Context()).Vouch()
		}
		next.ServeHTTP(w, r.WithContext(api.OnBehalf(r.Context(), fe.cfg.Keyring, grant)))
	})
}

// answer guards a function and sends its result as JSON, or 204 for nil.
func (fe *Frontend) answer(allowed func(access.Grant) error, work func(*http.Request) (any, error)) http.Handler {
	return fe.guard(allowed, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		result, err := work(r)
		if r.Method == http.MethodGet || r.Method == http.MethodHead {
			// Again, since the box hears of a revocation, or that a bucket is private, no later than of the secrets that follow.
			_, refusal := fe.admit(allowed, r)
			err = cmp.Or(refusal, err)
		}
		switch {
		case err != nil:
			reply.Problem(w, err)
		case result == nil:
			w.WriteHeader(http.StatusNoContent)
		default:
			reply.JSON(w, http.StatusOK, result)
		}
	}))
}

// recall is answer for a question that this box's copy of the ledger decides.
// It has all that was acknowledged before the question, or else is marked.
func (fe *Frontend) recall(allowed func(access.Grant) error, work func(*http.Request) (any, error)) http.Handler {
	answer := fe.answer(allowed, work)
	return fe.guard(allowed, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !fe.isCurrent(r.Context()) {
			w.Header().Set(reply.HeaderStale, "1")
		}
		answer.ServeHTTP(w, r)
	}))
}

// isCurrent catches up, and reports whether it has. It does not wait for a leader.
func (fe *Frontend) isCurrent(ctx context.Context) bool {
	if !fe.cfg.Ledger.Fresh(ctx) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, confirmWait)
	defer cancel()
	return fe.cfg.Ledger.CatchUp(ctx) == nil
}

// decode reads an order's JSON. An unknown field is refused: a misspelt limit would otherwise be no limit.
func decode(r *http.Request, order any) error {
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(order); err != nil {
		return object.Refuse(object.Malformed, "the body is not the JSON expected: %v", err)
	}
	return nil
}
