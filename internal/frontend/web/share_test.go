package web_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/httpd/intake"
)

func TestAWriteWithNoBodyNeedsAPlaceInThePortLikeAnUpload(t *testing.T) {
	const noRoom = 0
	box := apitest.New()
	frontend := frontendOf(box, func(cfg *web.Config) { cfg.Uploads = intake.New(nil, 1<<30).Door(noRoom) })
	for _, request := range []string{"DELETE /b/k", "DELETE /b/k?version=1", "POST /-/purge/b/k", "POST /-/rollback/b"} {
		method, path, _ := strings.Cut(request, " ")
		r := httptest.NewRequestWithContext(t.Context(), method, path, nil)
		r.Header.Set("Authorization", "Bearer "+access.Root([]byte(secret)).Token)
		answer := httptest.NewRecorder()
		frontend.ServeHTTP(answer, r)
		if answer.Code != http.StatusServiceUnavailable {
			t.Errorf("at a full port, %s got %d", request, answer.Code)
		}
	}
}
