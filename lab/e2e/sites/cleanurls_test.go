package sites

import (
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestABrowserFindsPagesByTheirCleanURLsAsReleasesMoveThem(t *testing.T) {
	t.Parallel()
	browser := openBrowser(t)
	n := start(t, 3, 1) // whose site has a fallback
	sees := func(path, want string) {
		t.Helper()
		browser.visit(strings.Replace(n.Boxes[2].URL, "127.0.0.1", host, 1) + path)
		harness.Must(t, browser.shows(want))
	}
	// Each page shows which of the two scripts its relative link has led to.
	page := []byte(`<body><script src="where.js"></script>`)
	release := func(pageKey string) folder {
		return folder{
			"index.html":    []byte("home"),
			pageKey:         page,
			"where.js":      []byte(`document.body.innerText = 'top' + location.search`),
			"help/where.js": []byte(`document.body.innerText = 'below' + location.search`),
		}
	}
	seesFlat := func() {
		t.Helper()
		n.settle()
		sees("/help", "200 /help top")
		sees("/help/?q=1", "200 /help top?q=1")
		sees("/cart", "200 /cart home")
	}

	n.deploy(release("help.html"))
	seesFlat()

	n.deploy(release("help/index.html"))
	n.settle()
	sees("/help?q=1", "200 /help/ below?q=1")
	sees("/help.html", "200 /help.html top")

	n.release("rollback", "app")
	seesFlat()
}
