package web_test

import (
	"net/http"
	"testing"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
)

func TestABoxWithAnOldDiskJudgesNoTokenAndAnswersNoPreflightUntilItHasCaughtUp(t *testing.T) {
	box := apitest.New()
	box.Lost = object.ErrTooFarBehind
	r := newRig(t, box)
	for _, request := range [][2]string{
		{"PUT", "/app/a"}, {"DELETE", "/app/a"}, {"OPTIONS", "/app/a"}, {"PUT", "/-/stage/app/a"},
		{"POST", "/-/sign/app?for=1h"}, {"POST", "/-/purge/app/"}, {"POST", "/-/rollback/app"}, {"GET", "/-/run/app/a.wasm"},
	} {
		known := r.asAdmin(request[0], request[1], "")
		unknown := r.do(request[0], request[1], "", "Authorization: Bearer made-since-the-backup")
		if known.StatusCode != http.StatusServiceUnavailable || unknown.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("%v got %d, and %d with a token that the box doesn't know", request, known.StatusCode, unknown.StatusCode)
		}
	}
}
