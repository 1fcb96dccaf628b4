package console_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/console"
	"harborline.example/tidewater/internal/observe/overview/overviewtest"
)

// observe makes a console, and returns a way to ask it as an observer, and one to revoke that observer's token.
func observe(t *testing.T, cfg console.Config) (ask func(path string) *httptest.ResponseRecorder, revoke func()) {
	cfg.Keyring = access.New(apitest.New(), []byte("secret"))
	keys, err := cfg.Keyring.Create(t.Context(), access.Grant{Role: access.Observer})
	if err != nil {
		t.Fatal(err)
	}
	grant, _ := cfg.Keyring.Bearer("Bearer " + keys.Token)
	handler := console.New(cfg)
	ask = func(path string) *httptest.ResponseRecorder {
		request := httptest.NewRequest(http.MethodGet, path, nil)
		request.Header.Set("Authorization", "Bearer "+keys.Token)
		answer := httptest.NewRecorder()
		handler.ServeHTTP(answer, request)
		return answer
	}
	return ask, func() { cfg.Keyring.Revoke(t.Context(), grant.ID) }
}

func TestABoxThatIsBehindShowsNoNamesFromBoxesThatAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		town := overviewtest.New(2, 2)
		defer town.Close()
		defer time.Sleep(time.Minute) // for the questions that are still out
		ask, _ := observe(t, console.Config{Overview: town.View, List: apitest.New().List})
		look := func() string {
			ask("/console/picture?name=" + overviewtest.Name)
			time.Sleep(time.Second)
			return ask("/console/picture?name=" + overviewtest.Name).Body.String()
		}
		secrets := []string{overviewtest.Name, `"kind":"floor"`}

		town.Advance("stop000-1", 9)
		town.Advance("stop001-0", 9)
		behind := look()
		town.Advance("stop000-0", 9)
		caughtUp := look()
		for _, secret := range secrets {
			if strings.Contains(behind, secret) || !strings.Contains(caughtUp, secret) {
				t.Errorf("%s should be shown only once the box has caught up.\nBefore: %s\nAfter: %s", secret, behind, caughtUp)
			}
		}
	})
}

func TestATokenThatIsRevokedDuringAQuestionGetsNoAnswer(t *testing.T) {
	var revoke func()
	list := func(string, string, int) []object.Record {
		revoke()
		return []object.Record{{Name: "b/published-since", Version: 2}}
	}
	ask, revoke := observe(t, console.Config{List: list})
	if answer := ask("/console/names?prefix=b/"); answer.Code != http.StatusUnauthorized {
		t.Errorf("got %d %s", answer.Code, answer.Body)
	}
}

// Were hidden names to use up the suggestions, how many came back would tell an observer where they sort.
func TestHiddenNamesUseUpNoSuggestions(t *testing.T) {
	box := apitest.New()
	names := []string{"zoo/map"}
	for i := range 100 {
		names = append(names, fmt.Sprint("paid/film-", i))
	}
	for _, name := range names {
		_, err := box.Publish(t.Context(), api.Upload{Name: object.Name(name), Body: strings.NewReader("")})
		if err != nil {
			t.Fatal(err)
		}
	}
	gate := private.New(private.Config{IsPrivate: func(name object.Name) bool { return name.Bucket() == "paid" }})
	ask, _ := observe(t, console.Config{Gate: gate, List: box.List})
	if got := strings.TrimSpace(ask("/console/names").Body.String()); got != `[{"name":"zoo/map","version":1,"bytes":0}]` {
		t.Errorf("an observer is offered %s", got)
	}
}
