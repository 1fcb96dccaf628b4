package clocks

import (
	"net/http"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestABoxThatRestartsInACutWithAFastClockTellsGoodLinksFromExpiredOnes(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2, "--trusted", "1")
	depot := n.Box("s0-0")
	kiosk := n.Box("s2-1")
	command := func(args ...string) string {
		return strings.TrimSpace(harness.MustRun(t, append(args, "--dir", n.Dir, "--box", depot.Name)...))
	}
	command("bucket", "paid", "--private")
	film := depot.Publish("paid/film", []byte("the film"))
	good := film.Name + "?" + command("sign", "paid/", "--for", "1h")
	brief := film.Name + "?" + command("sign", "paid/", "--for", "3s")
	harness.Within(t, harness.VisibleIn, "the film", func() error { return kiosk.Get(good).Is(film) })
	harness.Within(t, noticedIn, "the brief link's end", func() error { return kiosk.Get(brief).Refuses(http.StatusForbidden) })

	n.Cut(kiosk.Site)
	for range 2 { // the second start has heard from no leader either
		kiosk.Kill()
		kiosk.SetClock(twoYears)
		kiosk.Start()
		kiosk.AwaitReady()
		harness.Must(t, kiosk.Get(good).Is(film))
	}
	// With its own clock of no use, a box goes by a date that may be some seconds behind.
	harness.Within(t, noticedIn, "the brief link's refusal", func() error { return kiosk.Get(brief).Refuses(http.StatusForbidden) })
}
