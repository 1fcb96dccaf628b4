package console_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"harborline.example/tidewater/internal/api/access"
	"harborline.example/tidewater/internal/frontend/console"
	"harborline.example/tidewater/internal/frontend/overview/overviewtest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/lab/harness"
)

func TestACrowdAndACutInDev(t *testing.T) {
	t.Parallel()
	harness.Chromium(t)
	n := harness.StartDev(t, "--sites", "4", "--boxes", "2", "--idle-after", "20s")
	b := open(t, n.Console)
	b.until("the demo's clip is on the map", `count('.station') == 4 && count('.arcs .floor') >= 3 && text('#summary').includes('all answering')`)

	b.click(`[data-site=s3] .core`)
	b.click(`#crowd`)
	b.until("the crowd shows", `parseFloat(text('.station[data-site=s3] .note')) > 50 && text('#wait b').includes('s')`)
	b.until("a copy has followed it", `count('[data-site=s3] .arcs :is(.floor, .demand)') == 2 && text('#site').includes('version')`)
	b.until("there are decisions, with reasons", `text('#decisions li p').length > 10`)
	b.click(`#crowd`)
	b.until("the crowd has gone", `text('#crowd').startsWith('Start')`)

	b.click(`#cut`)
	b.until("the site goes dark", `count('.station.unreachable') == 1 && count('.unreachable[data-site=s3]') == 1`)
	b.click(`#cut`)
	b.until("it is back", `text('#summary').includes('all answering')`)

	n.Boxes[0].Kill()
	b.until("the console carries on from another box", `/1 box silent/.test(text('#summary')) && !text('#summary').includes('s0-0')`)

	// Another site's page can't borrow the token that dev adds.
	harness.Must(t, harness.Do(http.MethodPut, n.Console+"/dev/cut?site=s1", nil, "Sec-Fetch-Site", "cross-site").Has(http.StatusForbidden))
	harness.Must(t, harness.Do(http.MethodGet, n.Console+"/v1/tokens", nil).Has(http.StatusUnauthorized))
}

func TestABoxAsksForTheToken(t *testing.T) {
	t.Parallel()
	harness.Chromium(t)
	n := harness.Start(t, 3, 1)
	n.Boxes[0].Publish("app/hello", []byte("hello"))
	harness.Must(t, harness.Do(http.MethodGet, n.Boxes[1].AdminURL+"/console/picture", nil).Refuses(http.StatusUnauthorized))
	b := open(t, n.Boxes[1].AdminURL)
	b.signIn("wrong")
	b.until("it is refused", `$('#login').open && text('#refusal') != '' && count('.station') == 0`)
	b.signIn(n.Token)
	b.until("the map is there, without dev's controls", `count('.station') == 3 && $('#controls').hidden`)
	b.do(chromedp.SendKeys(chromedp.CSS("#name"), "app/hello\r"))
	b.until("the object's floor shows", `text('#object').includes('3 on the floor') && text('#floor b') == 'None'`)
	n.Boxes[2].Kill()
	b.until("it shows as below its floor", `/cop(y|ies)/.test(text('#floor b'))`)
}

func (b *browser) signIn(token string) {
	b.t.Helper()
	b.until("it asks", `$('#token').value = '', $('#login').open`)
	b.do(chromedp.SendKeys(chromedp.CSS("#token"), token+"\r"))
}

type settings = access.Settings
type noSettings struct{ settings }

func (noSettings) Setting(string) ([]byte, bool) { return nil, false }

func TestFiveHundredSites(t *testing.T) {
	t.Parallel()
	harness.Chromium(t)
	world, view := overviewtest.New(500, 8)
	t.Cleanup(world.Close)
	secret := []byte("a secret that only this test has")
	server := httptest.NewServer(console.New(console.Config{
		Keyring: access.New(noSettings{}, secret), Look: view.Look,
		List: func(string, string, int) []object.Record {
			return []object.Record{{Name: overviewtest.Name, Version: 1}}
		},
	}))
	t.Cleanup(server.Close)
	b := open(t, server.URL)
	b.signIn(access.Root(secret).Token)
	b.until("long tasks are being timed", `window.tasks = [], new PerformanceObserver(l => tasks.push(...l.getEntries().map(e => e.duration))).observe({type: 'longtask'}), true`)
	b.until("every site and copy is on the map", `count('.station') == 500 && count('.arcs .floor') == 3 && count('.arcs .demand') == 99`)
	b.until("a hostile reason is only text", `count('#decisions img') == 0 && text('#decisions p').startsWith('<img')`)
	b.click(`[data-site=stop495] .core`)
	b.until("one site's boxes are listed", `count('#site li') == 8`)
	tasks, _ := chromedp.Run(b.ctx, chromedp.Evaluate[[]float64](`tasks`))
	t.Logf("the page's tasks that took over 50 ms: %v", tasks)
}
