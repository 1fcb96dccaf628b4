package console_test

import (
	"encoding/json"
	"net/url"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestTheConsolePlotsReadsBySiteAndBucketAndHidesPrivateNamesFromAnObserver(t *testing.T) {
	t.Parallel()
	harness.Chromium(t)
	n := harness.Start(t, 3, 1)
	markup := "app/" + url.PathEscape("<img src=x onerror=alert(1)>")
	for name, box := range map[string]*harness.Box{markup: n.Boxes[0], "menus/north": n.Boxes[1], "paid/final": n.Boxes[1]} {
		o := box.Publish(name, []byte("0123456789"))
		for range 5 {
			harness.Must(t, box.Get(name).Is(o))
		}
	}
	harness.MustRun(t, "bucket", "paid", "--private", "--dir", n.Dir)
	var observer struct{ Token string }
	harness.Must(t, json.Unmarshal([]byte(harness.MustRun(t, "token", "create", "--role", "observer", "--json", "--dir", n.Dir)), &observer))

	b := open(t, n.Boxes[0].AdminURL+"/#view=top")
	b.signIn(observer.Token)
	until := func(what, condition string) { // a busy machine may leave a box out, and then a person would ask again
		b.until(what, `if (text('#usage-total').includes('did not answer')) { $('#usage-again').click(); false } else `+condition)
	}
	until("the day is plotted", `text('#usage-total').startsWith('15 reads and 150 B') && count('#usage .slot') == 4 * 25`)
	until("a name is text, and a private one is left out", `text('#usage-names').includes('<img src=x') && count('#usage-names img') == 0 &&
		text('#usage-buckets').includes('paid') && !text('#usage-names').includes('final')`)
	b.click(`#usage-sites a[href$="site=s1"]`)
	until("it is of one site", `text('#usage-total').startsWith('10 reads')`)
	b.click(`#usage-buckets a[href*="bucket=menus"]`)
	until("it is of one bucket", `text('#usage-total').startsWith('5 reads')`)
	b.click(`#usage-choice a[href*="last=week"]`)
	until("it is of a week", `text('#usage-total').startsWith('5 reads') && count('#usage .slot') == 4 * 169`)
}
