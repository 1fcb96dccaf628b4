package web_test

import (
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
)

func TestATokenKeepsItsConnectionOnlyForWhatItMayDo(t *testing.T) {
	box := apitest.New()
	observer, err := access.New(box, []byte(secret)).Create(t.Context(), access.Grant{Role: access.Observer})
	if err != nil {
		t.Fatal(err)
	}
	vouched := func(request, token string) bool {
		method, path, _ := strings.Cut(request, " ")
		client := &apitest.Client{Client: api.ClientOf(t.Context())}
		r := httptest.NewRequestWithContext(api.WithClient(t.Context(), client), method, path, nil)
		r.Header.Set("Authorization", "Bearer "+token)
		frontendOf(box).ServeHTTP(httptest.NewRecorder(), r)
		return client.Vouched
	}
	for _, request := range []string{"PUT /b/k", "DELETE /b/k", "POST /-/release/b", "POST /-/purge/b/k"} {
		if vouched(request, observer.Token) {
			t.Errorf("an observer's %s could not be evicted", request)
		}
	}
	if !vouched("PUT /b/k", access.Root([]byte(secret)).Token) {
		t.Error("a publisher's PUT could be evicted")
	}
}
