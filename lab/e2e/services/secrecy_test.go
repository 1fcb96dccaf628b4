package services_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/lab/harness"
)

// lenientOrigin serves some files as a server on Windows does.
func lenientOrigin(t *testing.T, files map[string][]byte) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, exists := files[path.Clean(strings.ToLower(strings.ReplaceAll(r.URL.Path, `\`, "/")))]
		if !exists {
			w.WriteHeader(http.StatusNotFound)
		}
		w.Write(body)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func (n town) settle() {
	n.t.Helper()
	harness.AwaitVisible(n.t, n.Live(), n.Box("s0-0").Publish("marks/latest", nil), time.Now())
}

func (n town) sign(prefix, lifetime string) string {
	return strings.TrimSpace(n.command("sign", prefix, "--for", lifetime))
}

var requestID = regexp.MustCompile(`<RequestId>\w+`)

// told is all that an answer says, but for what differs between any two: its date, its id, and the positions in its cookies.
func told(t *testing.T, method, url, host string) string {
	t.Helper()
	request, err := http.NewRequest(method, url, nil)
	harness.Must(t, err)
	request.Host = host
	request.Header.Set("Accept", "text/html")
	response, err := http.DefaultTransport.RoundTrip(request)
	harness.Must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	harness.Must(t, err)
	cookies := len(response.Header["Set-Cookie"])
	maps.DeleteFunc(response.Header, func(name string, _ []string) bool {
		return slices.Contains([]string{"Date", "X-Amz-Request-Id", "Set-Cookie", "Tidewater-Source"}, name)
	})
	return fmt.Sprintf("%d, %d cookies, %v %s", response.StatusCode, cookies, response.Header, requestID.ReplaceAll(body, nil))
}

// A door is a way to ask about a key, which takes the place of KEY.
type door struct{ method, url, host string }

// expectAlike asks about a name that exists, one that was deleted, and one that never did, each in the place of WHO.
func (d door) expectAlike(t *testing.T, key, link string) {
	t.Helper()
	about := func(who string) (answer string) {
		url := strings.ReplaceAll(strings.ReplaceAll(d.url, "KEY", key), "WHO", who) + link
		harness.Within(t, firstCompile, "a box is in touch", func() error {
			answer = strings.ReplaceAll(told(t, d.method, url, d.host), who, "WHO")
			if strings.HasPrefix(answer, "503") || strings.Contains(answer, "Tidewater-Stale") {
				return fmt.Errorf("%s: %s", url, answer)
			}
			return nil
		})
		return answer
	}
	absent := about("nobody")
	for _, who := range []string{"member", "former", "remote"} {
		if got := about(who); got != absent {
			t.Errorf("%+v for %s with %.12q:\n%s: %s\nnobody: %s", d, key, link, who, got, absent)
		}
	}
}

func doorsAt(b *harness.Box, bucket string) []door {
	host := bucket + ".example"
	return []door{
		{method: "GET", url: b.URL + "/" + bucket + "/KEY?"},
		{method: "HEAD", url: b.URL + "/" + bucket + "/KEY?"},
		{method: "DELETE", url: b.URL + "/" + bucket + "/KEY?"},
		{method: "GET", url: b.URL + "/" + bucket + "/KEY?version=1&"},
		{method: "GET", url: b.URL + "/" + bucket + "/KEY?v=2&"},
		{method: "GET", url: b.URL + "/-/signed/x/" + bucket + "/KEY?"},
		{method: "GET", url: b.URL + "/-/list/" + bucket + "/KEY?"},
		{method: "GET", url: b.URL + "/-/versions/" + bucket + "/KEY?"},
		{method: "GET", url: b.S3URL + "/" + bucket + "/KEY?"},
		{method: "GET", url: b.S3URL + "/" + bucket + "/KEY?tagging&"},
		{method: "GET", url: b.S3URL + "/" + bucket + "?list-type=2&prefix=KEY&"},
		{method: "GET", url: b.AdminURL + "/copies/" + bucket + "/KEY?"},
		{method: "GET", url: b.URL + "/KEY?", host: host},
		{method: "GET", url: b.URL + "/open/KEY?", host: host},
		{method: "GET", url: b.URL + "/open/forced/KEY?", host: host},
	}
}

func TestPrivacy(t *testing.T) {
	t.Parallel()
	n := startTown(t)
	module := servicetest.Script(t)
	origin := lenientOrigin(t, map[string][]byte{
		"/s/remote":         []byte("an address"),
		"/open/upload.wasm": module,
		"/open/game.wasm":   []byte("\x00asm\x01\x00\x00\x00"),
	})
	buckets := map[string][]string{
		"shop":   {"--writable", "s/", "--writable", "member/", "--writable", "former/", "--writable", "nobody/", "--writable", "remote/"},
		"backed": {"--writable", "s/", "--origin", origin},
		"closed": {"--writable", "s/"},
		"paid":   {"--private"},
		"clips":  {"--private", "--origin", origin},
	}
	site := harness.WriteFolder(t, map[string][]byte{
		"_redirects": []byte("/away https://elsewhere.invalid/ 302\n/open/forced/* /:splat 200!\n/open/* /:splat 200\n"),
		"404.html":   []byte("no such page"),
	})
	for bucket, settings := range buckets {
		n.command(append([]string{"bucket", bucket, "--host", bucket + ".example"}, settings...)...)
		n.command("deploy", site, bucket)
		for _, key := range []string{"s/WHO", "s/pages/WHO.html", "WHO/index.html"} {
			n.Box("s0-0").Publish(bucket+"/"+strings.Replace(key, "WHO", "member", 1), []byte("an address"))
			former := n.Box("s0-0").Publish(bucket+"/"+strings.Replace(key, "WHO", "former", 1), []byte("an address"))
			harness.Must(t, n.Box("s0-0").Delete(former.Name).Has(http.StatusNoContent))
		}
	}
	n.command("bucket", "closed", "--writable", "")
	n.settle()
	box := n.Box("s0-1")

	t.Run("no door or spelling tells a private name from an absent one", func(t *testing.T) {
		for bucket, settings := range buckets {
			keys := []string{"s/WHO", "s%2FWHO", "%73/WHO", "s/pages/WHO", "s/pages/WHO/"}
			if slices.Contains(settings, "--origin") {
				keys = append(keys, "/s/WHO", "S/WHO", "s%5CWHO", "s;a/WHO", "s./WHO", "open/..%5Cs/WHO", "open/..;/s/WHO")
			} else if bucket != "closed" {
				keys = append(keys, "WHO")
			}
			for _, link := range []string{"", n.sign(bucket+"/", "1ms"), n.sign(bucket+"/open/", "1h")} {
				t.Run(bucket, func(t *testing.T) {
					t.Parallel()
					for _, d := range doorsAt(box, bucket) {
						for _, key := range keys {
							d.expectAlike(t, key, link)
						}
					}
				})
			}
		}
	})
	t.Run("a service's cookies do not tell them apart", func(t *testing.T) {
		for _, bucket := range []string{"shop", "closed", "paid"} {
			n.Box("s0-0").Publish(bucket+"/open/script.wasm", module)
			n.settle()
			call := door{method: "POST", url: box.URL + "/-/run/" + bucket + "/open/script.wasm?glance,KEY;&"}
			for _, key := range []string{"s/WHO", "s/WHO,s/pages/WHO.html"} {
				call.expectAlike(t, key, n.sign(bucket+"/open/", "1h"))
			}
		}
	})
	t.Run("a redirect takes no link to another host", func(t *testing.T) {
		got := told(t, "GET", box.URL+"/away?a=b&"+n.sign("shop/s/", "1h"), "shop.example")
		if !strings.Contains(got, "Location:[https://elsewhere.invalid/?a=b]") {
			t.Error(got)
		}
	})
	t.Run("a module from an origin is not run", func(t *testing.T) {
		harness.Must(t, box.Get("backed/open/upload.wasm").Has(http.StatusOK))
		n.settle()
		a := n.insist(0, "backed/open/upload.wasm?get,s/member", "steal")
		if a.Status/100 != 4 || !bytes.Contains(a.Body, []byte("came from the bucket's origin")) {
			t.Errorf("got %d %s", a.Status, a.Body)
		}
	})
	t.Run("a link reads an origin's module for browsers with a query", func(t *testing.T) {
		harness.Must(t, box.Get("clips/open/game.wasm?v=2&"+n.sign("clips/open/", "1h")).Has(http.StatusOK))
	})
}

func TestACallsCookiesHoldBackACutOffBoxOnlyIfItsBucketHasChanged(t *testing.T) {
	t.Parallel()
	n := startTown(t)
	module := servicetest.Script(t)
	near := n.Box("s0-0")
	n.command("bucket", "paid", "--private")
	for _, bucket := range []string{"app", "paid"} {
		near.Publish(bucket+"/script.wasm", module)
		near.Publish(bucket+"/script.txt", []byte("help"))
		near.Publish(bucket+"/s/stock", []byte("old"))
	}
	link := n.sign("paid/script", "1h")
	n.settle()
	n.expect(n.Box("s2-0").Get("paid/script.txt?"+link), "help")
	n.expect(n.Box("s2-0").Get("app/s/stock"), "old")
	n.Cut("s2")
	n.command("bucket", "app", "--writable", "s/")

	wrote := n.insist(0, script+"put,s/stock,new", "write")
	n.expect(wrote, "ok")
	harness.Must(t, n.Box("s2-0").Get("app/s/stock", "Cookie", cookiesFrom(wrote)).Refuses(http.StatusServiceUnavailable))
	read := n.insist(0, "paid/script.wasm?get,s/stock;&"+link, "")
	n.expect(read, "old", "ok")
	n.expect(n.Box("s2-0").Get("paid/script.txt?"+link, "Cookie", cookiesFrom(read)), "help")
}
