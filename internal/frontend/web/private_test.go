package web_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/tally"
)

// An interrupted box hears some news in the middle of a request: just before it lists, or just after it has read.
type interrupted struct {
	*apitest.Box
	guarded api.Reader
	news    func()
}

func (b interrupted) List(prefix, after string, limit int) []object.Record {
	b.news()
	return b.Box.List(prefix, after, limit)
}

func (b interrupted) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	defer b.news()
	return b.guarded.Open(ctx, q)
}

func TestATokenThatIsRevokedDuringARequestIsShownNothingLater(t *testing.T) {
	for _, path := range []string{"/-/list/app/", "/-/list/", "/-/signed/x/app/index.html"} {
		r := newSite(t)
		keyring := access.New(r.box, []byte(secret))
		seller, err := keyring.Create(t.Context(), access.Grant{Role: access.Publisher, Buckets: []string{"app"}})
		if err != nil {
			t.Fatal(err)
		}
		gate := private.New(private.Config{IsPrivate: func(object.Name) bool { return true }, Position: r.box.Position, Keyring: keyring})
		box := interrupted{Box: r.box, guarded: gate.Guard(r.box, nil), news: sync.OnceFunc(func() {
			err := keyring.Revoke(t.Context(), seller.AccessKey)
			if err != nil {
				t.Error(err)
			}
			r.publish("/app/merger", "plans")
			r.box.SetRules("app", object.SiteRules{RuleFiles: object.RuleFiles{Headers: "/*\nLink: </merger>"}})
		})}
		frontend := web.New(web.Config{
			Reader:  box,
			Catalog: box,
			Keyring: keyring,
			Gate:    gate,
			Network: session.NetworkOf("test"),
			Tally:   new(tally.Tally),
		})

		request := httptest.NewRequest("GET", "http://app.example"+path, nil)
		request.Header.Set("Authorization", "Bearer "+seller.Token)
		answer := httptest.NewRecorder()
		frontend.ServeHTTP(answer, request)
		shown := fmt.Sprint(answer.Header(), answer.Body)
		if answer.Code != 401 || strings.Contains(shown, "merger") {
			t.Errorf("%s: got %d %s", path, answer.Code, shown)
		}
	}
}
