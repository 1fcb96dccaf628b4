package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"harborline.example/tidewater/internal/auth/access"
)

func TestInACutsFirstSecondsNoOrderIsTakenAndNoAnswerIsUnmarked(t *testing.T) {
	r := newLaggingRig(t, public, nil)
	r.cfg.Ledger = &bare{stub{fresh: true, isCutOff: true}}
	token := r.tokenOf(access.Grant{Role: access.Admin})
	for _, order := range []string{
		"PUT /v1/retention/b", "PATCH /v1/buckets/b", "PUT /v1/buckets/b/secrets/s", "PATCH /v1/sites/s", "PUT /v1/certificate",
		"PUT /v1/certificate/acme", "DELETE /v1/certificate", "POST /v1/tokens", "DELETE /v1/tokens/t", "DELETE /v1/boxes/b",
		"PUT /v1/boxes/b/disk", "DELETE /v1/invitations/i", "PUT /v1/upgrade", "DELETE /v1/upgrade", "POST /v1/upgrade/finish",
		"DELETE /v1/fork", "POST /v1/drain/b", "DELETE /v1/drain/b", "PUT /v1/expectations", "DELETE /v1/expectations", "POST /v1/recovery/confirm",
	} {
		r.want(http.StatusServiceUnavailable, order, token, "{}")
	}
	for _, path := range []string{"/v1/buckets", "/v1/retention", "/v1/tokens", "/v1/where/b/k"} {
		question := httptest.NewRequest(http.MethodGet, path, nil)
		question.Header.Set("Authorization", "Bearer "+token)
		w := httptest.NewRecorder()
		r.ServeHTTP(w, question)
		if w.Header().Get("Tidewater-Stale") == "" {
			t.Errorf("%s got %d, with no mark", path, w.Code)
		}
	}
}
