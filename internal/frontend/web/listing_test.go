package web_test

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/object"
)

// Where a page ends must not depend on hidden names, or ?after= would find them a letter at a time.
func TestAListingIsTheSameWhereverItResumesInAHiddenBucket(t *testing.T) {
	box := apitest.New()
	publish := func(name string) {
		_, err := box.Publish(t.Context(), api.Upload{Name: object.Name(name), Size: 1, Body: strings.NewReader("x")})
		if err != nil {
			t.Fatal(err)
		}
	}
	publish("paid/merger-plan")
	for i := range 1001 {
		publish(fmt.Sprintf("posters/%04d", i))
	}
	keyring := access.New(box, []byte(secret))
	frontend := web.New(web.Config{
		Catalog: box,
		Keyring: keyring,
		Network: session.NetworkOf("test"),
		Gate:    private.New(private.Config{IsPrivate: func(name object.Name) bool { return name.Bucket() == "paid" }}),
	})

	for _, grant := range []access.Grant{{Role: access.Observer}, {Role: access.Publisher, Buckets: []string{"posters"}}} {
		keys, err := keyring.Create(t.Context(), grant)
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range []string{"/-/list/", "/-/list/p", "/-/list/?after=paid/l", "/-/list/?after=paid/n", "/-/list/p?after=paid/merger-plan"} {
			request := httptest.NewRequest("GET", path, nil)
			request.Header.Set("Authorization", "Bearer "+keys.Token)
			answer := httptest.NewRecorder()
			frontend.ServeHTTP(answer, request)
			if got := answer.Header().Get("Tidewater-Position"); got != fmt.Sprint(box.Position()) {
				t.Errorf("%s is as of position %q", path, got)
			}
			page := answer.Body.String()
			listed := strings.Count(page, `"name"`)
			if listed != 1000 || strings.Contains(page, "paid") || strings.Count(page, "posters/0999") != 2 {
				t.Errorf("for the role %s, %s has %d names, and ends %q", grant.Role, path, listed, page[max(0, len(page)-60):])
			}
		}
	}
}
