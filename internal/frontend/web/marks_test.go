package web_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/object"
)

// A settledCatalog says that every marked write has taken effect at one position.
type settledCatalog struct {
	api.Catalog
	at object.Version
}

func (c settledCatalog) RefuseMarked(context.Context, *object.WriteMark, object.Reason) (object.WriteOutcome, error) {
	return object.WriteOutcome{Position: c.at}, nil
}

func TestARepeatIsAcknowledgedOnlyOnceATrustedBoxHasItsVersion(t *testing.T) {
	box := apitest.New()
	first, err := box.Publish(t.Context(), api.Upload{Name: "jobs/lock", Size: 4, Body: strings.NewReader("mine")})
	if err != nil {
		t.Fatal(err)
	}
	for isWithheld, want := range map[bool]int{true: http.StatusServiceUnavailable, false: http.StatusCreated} {
		frontend := frontendOf(box, func(cfg *web.Config) {
			cfg.Catalog = settledCatalog{Catalog: box, at: first.Version}
			cfg.TrustedHolders = &stagedPage{isWithheld: isWithheld}
		})
		repeat := httptest.NewRequest(http.MethodPut, "/jobs/lock", strings.NewReader("mine"))
		repeat.Header.Set("Authorization", "Bearer "+access.Root([]byte(secret)).Token)
		repeat.Header.Set("If-None-Match", "*")
		repeat.Header.Set("Tidewater-Write-Id", "once")
		answer := httptest.NewRecorder()
		frontend.ServeHTTP(answer, repeat)
		if answer.Code != want {
			t.Errorf("withheld is %v: got %d %s, want %d", isWithheld, answer.Code, answer.Body, want)
		}
	}
}
