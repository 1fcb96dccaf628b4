package console_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/console"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/observe/overview/overviewtest"
	"harborline.example/tidewater/lab/harness"
)

func TestACrowdAndACutInDev(t *testing.T) {
	t.Parallel()
	harness.Chromium(t)
	n := harness.StartDev(t, "--sites", "4", "--boxes", "2", "--idle-after", "20s")
	b := open(t, n.Console)
	b.until("all is well, and something is being read", `count('#findings .well') == 1 && count('#grid .well') == 4 &&
		text('#top-objects').includes('harborline/') && text('#top-buckets').includes('harborline')`)
	b.click(`nav [data-view=objects]`)
	b.until("the demo's clip is on the map", `count('.station') == 4 && count('.arcs .floor') >= 3`)

	b.click(`[data-site=s3] .core`)
	b.click(`#crowd`)
	b.until("the crowd shows", `parseFloat(text('.station[data-site=s3] .note')) > 50 && text('#wait b').includes('s')`)
	b.until("a copy has followed it", `count('[data-site=s3] .arcs :is(.floor, .demand)') == 2 && text('#site').includes('version')`)
	b.until("there are decisions, with reasons", `text('#decisions li p').length > 10`)
	b.click(`#crowd`)
	b.until("the crowd has gone", `text('#crowd').startsWith('Start')`)

	b.click(`#cut`)
	b.until("the site goes dark", `count('.station.unreachable') == 1 && count('.unreachable[data-site=s3]') == 1`)
	b.click(`nav [data-view=overview]`)
	b.until("it alone is blamed", `text('#findings h3') == 's3 is cut off or down' && count('#grid .well') == 3 && count('#grid .critical[data-site=s3]') == 1`)
	b.click(`#cut`)
	b.until("it is back", `count('#findings .well') == 1`)

	n.Boxes[0].Kill()
	b.until("the console carries on from another box", `text('#findings h3') == "s0-0, at s0, doesn't answer" && !text('#summary').includes('s0-0')`)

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
	b.until("it is refused", `$('#login').open && text('#refusal') != '' && count('#grid a') == 0`)
	b.signIn(n.Token)
	b.until("it is let in", `count('#grid a') == 3`)
	b.click(`nav [data-view=objects]`)
	b.until("the map is there, without dev's controls", `count('.station') == 3 && $('#controls').hidden`)
	b.until("the name is blank", `$('#name').value = '', true`)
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

func (noSettings) IsRevokedAhead(context.Context, string) bool { return false }

func TestFiveHundredSites(t *testing.T) {
	t.Parallel()
	harness.Chromium(t)
	world := overviewtest.New(500, 8)
	t.Cleanup(world.Close)
	world.IsolateSites("stop301")
	world.Kill("stop077-0")
	world.Harm("stop412-6", func(h *diagnosis.Health) { h.DiskFault = overviewtest.Reason })
	world.Harm("stop499-7", func(h *diagnosis.Health) { h.Version = "0.2.0" })
	secret := []byte("a secret that only this test has")
	server := httptest.NewServer(console.New(console.Config{
		Keyring: access.New(noSettings{}, secret), Overview: world.View,
		List: func(string, string, int) []object.Record {
			return []object.Record{{Name: overviewtest.Name, Version: 1}}
		},
	}))
	t.Cleanup(server.Close)
	b := open(t, server.URL)
	b.signIn(access.Root(secret).Token)
	b.until("long tasks are being timed", `window.tasks = [], new PerformanceObserver(l => tasks.push(...l.getEntries().map(e => e.duration))).observe({type: 'longtask'}), true`)
	b.until("the three faults are listed, worst first, and only their sites are marked", `count('#grid .well') == 497 && count('#grid .critical') == 3 &&
		[...document.querySelectorAll('#findings h3')].map(h => h.textContent.split(/[ ,]/)[0]) == 'stop301,stop412-6,stop077-0'`)
	b.until("a hostile disk's words are only text", `count('#findings img') == 0 && text('#findings').includes('<img')`)
	b.until("the upgrade has begun", `text('#versions li') == '0.2.0 on 1'`)

	b.click(`nav [data-view=boxes]`)
	b.until("every box is listed, the worst first", `text('#boxes h2').startsWith('4,000 boxes') && text('#boxes td') == 'stop301-0'`)
	b.click(`#boxes [data-turn="1"]`)
	b.until("there is a second page", `text('#boxes h2').includes('101–200')`)
	b.click(`#boxes [data-sort="0"]`)
	b.click(`#boxes [data-sort="0"]`)
	b.until("they are sorted backwards by name", `text('#boxes td') == 'stop499-7'`)
	b.do(chromedp.SendKeys(chromedp.CSS("#search"), "sick"))
	b.until("a search finds the sick one", `count('#boxes tbody tr') == 1 && text('#boxes td') == 'stop412-6'`)
	b.click(`#boxes td a`)
	b.until("its site has a page", `count('#boxes tbody tr') == 8 && count('#findings li') == 1`)
	b.click(`nav [data-view=sites]`)
	b.until("the sites are listed", `text('#sites h2').startsWith('500 sites') && text('#sites td') == 'stop301'`)

	b.click(`nav [data-view=objects]`)
	b.until("every site and copy is on the map", `count('.station') == 500 && count('.arcs .floor') == 3 && count('.arcs .demand') == 99`)
	b.until("the unwell are named on it", `count('#map .name.critical') >= 2`)
	b.until("a hostile reason is only text", `count('#decisions img') == 0 && text('#decisions p').startsWith('<img')`)
	b.click(`[data-site=stop495] .core`)
	b.until("one site's boxes are listed", `count('#site li') == 8`)
	tasks, _ := chromedp.Run(b.ctx, chromedp.Evaluate[[]float64](`tasks`))
	t.Logf("the page's tasks that took over 50 ms: %v", tasks)
}
