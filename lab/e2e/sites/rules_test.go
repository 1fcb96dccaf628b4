package sites

import (
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"harborline.example/tidewater/lab/harness"
)

func (b tab) visit(url string) {
	b.t.Helper()
	harness.Must(b.t, chromedp.Do(b.ctx, chromedp.Navigate(url)))
}

// shows compares the page's status, path and text, with spaces between them.
func (b tab) shows(want string) error {
	const state = `[performance.getEntriesByType('navigation')[0].responseStatus, location.pathname, document.body.innerText].join(' ')`
	got, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](state))
	if err == nil && got != want {
		err = fmt.Errorf("the browser shows %q, want %q", got, want)
	}
	return err
}

func TestABrowserObeysAReleasesRulesUntilItIsRolledBack(t *testing.T) {
	t.Parallel()
	browser := openBrowser(t)
	n := start(t, 3, 1)
	harness.MustRun(t, n.command("bucket", "app", "--fallback", "")...)
	far := n.Boxes[2]
	sees := func(path, want string) {
		t.Helper()
		browser.visit(strings.Replace(far.URL, "127.0.0.1", host, 1) + path)
		harness.Must(t, browser.shows(want))
	}
	// The home page is the same in both releases, so the browser has it in its cache.
	home := []byte(`<body>blocked<script>document.body.innerText = 'ran'</script>`)
	lax := folder{
		"index.html": home,
		"fares.html": []byte("old fares"),
		"404.html":   []byte("first 404"),
		"_redirects": []byte("/help /fares.html 301"),
	}
	strict := folder{
		"index.html":         home,
		"tickets/fares.html": []byte("new fares"),
		"404.html":           []byte("second 404"),
		"_headers":           []byte("/*\n  Content-Security-Policy: script-src 'self'\n"),
		"_redirects":         []byte("/fares.html /tickets/fares.html 301\n/help/* /tickets/:splat 301"),
	}
	seesLax := func() {
		t.Helper()
		n.settle()
		sees("/", "200 / ran")
		sees("/help", "200 /fares.html old fares")
		sees("/help/fares.html", "404 /help/fares.html first 404")
	}

	n.deploy(lax)
	seesLax()

	n.deploy(strict)
	n.settle()
	sees("/", "200 / blocked")
	sees("/fares.html", "200 /tickets/fares.html new fares")
	sees("/help/fares.html", "200 /tickets/fares.html new fares")
	sees("/_headers", "404 /_headers second 404")
	harness.Must(t, far.Get("app/_redirects").Refuses(http.StatusNotFound))

	n.release("rollback", "app")
	seesLax()
}

func TestBadRulesFailADeployAndChangeNothing(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	good := folder{"index.html": []byte("good"), "_redirects": []byte("/old /")}
	n.deploy(good)
	floor := n.files("floor")
	for where, bad := range map[string]folder{
		"_headers:2:":   {"_headers": []byte("/*\n  Content-Length: 1")},
		"_redirects:1:": {"_redirects": []byte("/a /b\n/b /a")},
		"_redirects:2:": {"_redirects": []byte("# only a box knows that this is a loop\n/a https://" + host + "/a")},
	} {
		next := folder{"index.html": []byte("bad")}
		maps.Copy(next, bad)
		n.refuses(where, "deploy", next.write(t), "app")
	}
	if n.files("floor") != floor {
		t.Error("a deploy that was refused made copies")
	}
	harness.Must(t, is(n.Boxes[0].Get("", "Host", host), "", good["index.html"]))
}

func TestRedirectsOutlastACutAndARestartButKeepABucketsSecrets(t *testing.T) {
	t.Parallel()
	n := start(t, 4, 1)
	near := n.Boxes[0]
	far := n.Boxes[3]
	ask := func(b *harness.Box, query, cookie string) harness.Answer {
		req, err := http.NewRequest(http.MethodGet, b.URL+"/old"+query, nil)
		harness.Must(t, err)
		req.Host = host
		req.Header.Set("Cookie", cookie)
		resp, err := new(http.Transport).RoundTrip(req)
		if err != nil {
			return harness.Answer{}
		}
		defer resp.Body.Close()
		return harness.Answer{Status: resp.StatusCode, Header: resp.Header}
	}
	leads := func(a harness.Answer, status int, location string) error {
		if a.Status != status || a.Header.Get("Location") != location {
			return fmt.Errorf("got %d to %q, want %d to %q", a.Status, a.Header.Get("Location"), status, location)
		}
		return nil
	}
	n.deploy(folder{"index.html": nil, "_redirects": []byte("/old /first")})
	n.settle()

	n.Cut(far.Site)
	n.deploy(folder{"index.html": nil, "_redirects": []byte("/old https://elsewhere.test/second")})
	latest := ask(near, "", "")
	harness.Must(t, leads(latest, http.StatusFound, "https://elsewhere.test/second"))
	harness.Must(t, leads(ask(far, "", ""), http.StatusFound, "/first"))
	harness.Must(t, leads(ask(far, "", cookieOf(latest)), http.StatusServiceUnavailable, ""))
	n.Heal()

	harness.MustRun(t, n.command("bucket", "app", "--private")...)
	link := strings.TrimSpace(harness.MustRun(t, n.command("sign", "app/", "--for", "1h")...))
	far.Kill()
	far.Wipe()
	far.Start()
	far.AwaitReady()
	harness.Must(t, leads(ask(far, "", ""), http.StatusUnauthorized, ""))
	harness.Must(t, leads(ask(far, "?"+link, ""), http.StatusFound, "https://elsewhere.test/second"))
}
