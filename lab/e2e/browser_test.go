package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestACutOffBoxServesABrowserThatHasSeenManyNewerNames(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 4, 1)
	near := n.Boxes[0]
	far := n.Boxes[3]
	menus := publishSome([]*harness.Box{near}, "app/menus", 2, 100)
	readEverywhere(t, n.Boxes, menus...)
	cookie := ""
	browse := func(box *harness.Box, name string) harness.Answer {
		a := box.Get(name, "Cookie", cookie)
		if a.Header.Get("Set-Cookie") != "" {
			cookie = cookiesOf(a)
		}
		return a
	}
	harness.Must(t, browse(near, menus[0].Name).Is(menus[0]))
	n.Cut(far.Site)
	var changed harness.Object
	harness.Within(t, harness.RepairedIn, "a publish in the cut", func() error {
		a := near.Put(menus[1].Name, []byte("new"))
		changed = a.Published(menus[1].Name, []byte("new"))
		return a.Has(http.StatusCreated)
	})
	harness.Must(t, browse(near, changed.Name).Is(changed))
	for i := range 20 {
		o := near.Publish(fmt.Sprint("app/menus/new-", i), []byte("new"))
		harness.Must(t, browse(near, o.Name).Is(o))
	}
	harness.Must(t, browse(far, menus[0].Name).Is(menus[0]))
	harness.Must(t, browse(far, changed.Name).Refuses(http.StatusServiceUnavailable))
}

func TestWhatABrowserKeptFromAnEarlierNetworkIsIgnored(t *testing.T) {
	t.Parallel()
	earlier := harness.Start(t, 3, 1).Boxes[0]
	rebuilt := harness.Start(t, 3, 1).Boxes[0]
	publishSome([]*harness.Box{earlier}, "app/filler", 20, 1)
	old := earlier.Publish("app/menu", []byte("soup"))
	now := rebuilt.Publish("app/menu", []byte("stew"))
	if old.Version <= now.Version {
		t.Fatalf("version %d is not ahead of %d, so this shows nothing", old.Version, now.Version)
	}
	for _, header := range [][]string{{"If-None-Match", old.ETag}, {"Range", "bytes=1-", "If-Range", old.ETag}, {"Cookie", cookiesOf(earlier.Get(old.Name))}} {
		harness.Must(t, rebuilt.Get(now.Name, header...).Is(now))
	}
	harness.Must(t, rebuilt.Get(now.Name, "If-Match", old.ETag).Refuses(http.StatusPreconditionFailed))
}
