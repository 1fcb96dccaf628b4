package web_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/object"
)

// A stagedPage is a network with one staged file, which is on its floor.
type stagedPage struct {
	api.Releaser
	api.Census
	rec        object.Record
	isWithheld bool
}

func (*stagedPage) CatchUp(context.Context) error { return nil }

func (*stagedPage) Repeat(context.Context, string, string) (object.Version, error) { return 0, nil }

func (s *stagedPage) Staged(object.Name) []object.Record { return []object.Record{s.rec} }

func (s *stagedPage) Deploy(context.Context, string, []object.Version, object.SiteRules, string, object.Version) (object.Version, error) {
	return s.rec.Version + 1, nil
}

func (*stagedPage) BelowFloor(context.Context, []object.Version) map[object.Version]bool { return nil }

func (s *stagedPage) Withheld(_ context.Context, versions []object.Version) map[object.Version]bool {
	return map[object.Version]bool{versions[0]: s.isWithheld}
}

func TestADeployAsksAgainForAFileThatItsHoldersWithholdFromTheTrustedHolders(t *testing.T) {
	root := object.Sum([]byte("hi"))
	manifest := fmt.Sprintf(`{"files": [{"key": "page", "bytes": 2, "root": "%x"}]}`, root[:])
	for isWithheld, want := range map[bool]string{true: `"missing"`, false: `"release"`} {
		network := &stagedPage{rec: object.Record{Name: "site/page", Version: 7, Size: 2, Root: root}, isWithheld: isWithheld}
		frontend := frontendOf(apitest.New(), func(cfg *web.Config) {
			cfg.Releaser = network
			cfg.Census = network
			cfg.TrustedHolders = network
		})
		request := httptest.NewRequest("POST", "/-/deploy/site", strings.NewReader(manifest))
		request.Header.Set("Authorization", "Bearer "+access.Root([]byte(secret)).Token)
		answer := httptest.NewRecorder()
		frontend.ServeHTTP(answer, request)
		if !strings.Contains(answer.Body.String(), want) {
			t.Errorf("withheld is %v: got %d %s, want %s", isWithheld, answer.Code, answer.Body, want)
		}
	}
}
