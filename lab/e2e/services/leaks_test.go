package services_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/lab/harness"
)

func TestNoDoorTellsAStrangerWhetherAWritableNameExists(t *testing.T) {
	t.Parallel()
	n := startTown(t)
	n.command("bucket", "app", "--writable", "s/", "--host", "app.example")
	n.install("app/script.wasm", servicetest.Script(t))
	n.expect(n.insist(0, script+"put,s/card,4111;put,s/gone,1;put,s/page.html,1", "write"), "ok", "ok", "ok")
	n.expect(n.insist(0, script+"rm,s/gone", "remove"), "ok")
	n.command("deploy", harness.WriteFolder(t, map[string][]byte{
		"_redirects": []byte("/en/* /:splat 200\n/cy/* /:splat 200!\n"),
		"index.html": []byte("home"),
	}), "app")
	refusal, err := harness.Run(t, "deploy", harness.WriteFolder(t, map[string][]byte{"s/card": []byte("blank")}), "app", "--dir", n.Dir)
	if err == nil || !strings.Contains(refusal, "s/card, which is under a writable prefix") {
		t.Errorf("a deploy over a writable name said %q (%v)", refusal, err)
	}
	for _, writable := range []string{"s/", "votes/", ""} {
		n.command("bucket", "app", "--writable", writable)
		harness.AwaitVisible(t, n.Boxes, n.Box("s0-0").Publish("app/mark", []byte("after "+writable)), time.Now())
		for _, b := range []*harness.Box{n.Box("s0-0"), n.Box("s2-1")} {
			n.expect(b.Get("en/index.html", "Host", "app.example"), "home")
			for _, key := range []string{"s/card", "s/gone", "s/page", "s/never"} {
				for _, a := range []harness.Answer{
					b.Get("app/" + key),
					b.Get("app/" + key + "?version=1"),
					harness.Do(http.MethodGet, b.S3URL+"/app/"+key, nil),
					harness.Do(http.MethodGet, b.S3URL+"/app/"+key+"?tagging", nil),
					harness.Do(http.MethodGet, b.S3URL+"/app?list-type=2&prefix="+key, nil),
					b.Get("-/list/app/" + key),
					b.Get(key, "Host", "app.example"),
					b.Get("en/"+key, "Host", "app.example"),
					b.Get("cy/"+key, "Host", "app.example"),
				} {
					if a.Status != http.StatusUnauthorized && a.Status != http.StatusForbidden || a.Version() != 0 {
						t.Errorf("with --writable %q, %s: got %d and version %d", writable, a.Request, a.Status, a.Version())
					}
				}
			}
		}
		n.expect(n.Box("s0-0").Get("en/s/card", "Host", "app.example", "Authorization", "Bearer "+n.Token), "4111")
	}
}
