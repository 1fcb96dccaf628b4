package web_test

import (
	"net/http/httptest"
	"testing"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/object"
)

func TestAListingIsMarkedUnlessTheLeaderHasConfirmedIt(t *testing.T) {
	box := apitest.New()
	keyring := access.New(box, []byte(secret))
	keys, err := keyring.Create(t.Context(), access.Grant{Role: access.Publisher})
	if err != nil {
		t.Fatal(err)
	}
	for catalog, isCurrent := range map[*apitest.Box]bool{box: true, box.CutOff(): false} {
		gate := private.New(private.Config{IsPrivate: func(object.Name) bool { return false }})
		request := httptest.NewRequest("GET", "/-/list/docs/", nil)
		request.Header.Set("Authorization", "Bearer "+keys.Token)
		answer := httptest.NewRecorder()
		web.New(web.Config{Catalog: catalog, Keyring: keyring, Gate: gate}).ServeHTTP(answer, request)
		header := answer.Header()
		if answer.Code != 200 || (header.Get("Tidewater-Current") != "") != isCurrent || (header.Get("Tidewater-Stale") != "") == isCurrent {
			t.Errorf("current: %v; the answer is %d, with %v", isCurrent, answer.Code, header)
		}
	}
}
