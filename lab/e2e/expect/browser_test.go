package expect

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"harborline.example/tidewater/lab/harness"
)

// safetyApp is one build of a site whose page says "whole" and its build once every file has passed the browser's check of its hash.
func safetyApp(build int) map[string][]byte {
	files := map[string][]byte{}
	var fetches []string
	add := func(key string, content []byte) {
		files[key] = content
		sum := sha256.Sum256(content)
		fetches = append(fetches, fmt.Sprintf("fetch(%q, {integrity: 'sha256-%s'})", key, base64.StdEncoding.EncodeToString(sum[:])))
	}
	add("briefing.mp4", harness.Noise(fmt.Sprint("briefing", build), 9*mb))
	add("plan.svg", bytes.Repeat(fmt.Appendf(nil, "<path d='M0 0 L%d 9'/>\n", build), 20_000))
	for i := range 60 {
		key := fmt.Sprintf("tiles/%d-%d.png", build, i)
		add(key, harness.Noise(key, 40_000))
	}
	script := fmt.Sprintf("assets/main-%d.js", build)
	files[script] = fmt.Appendf(nil, "window.verdict = Promise.all([%s]).then(() => 'whole %d', String)", strings.Join(fetches, ",\n"), build)
	files["index.html"] = fmt.Appendf(nil, "<!doctype html><script src=%q></script>", script)
	return files
}

// With -packets=tuned -nat=0.4 both venues are behind NAT.
func TestChromiumGetsAWholeRedeployInACutAtEveryVenueAfterTwiceTheDiskWasRead(t *testing.T) {
	browser := harness.Chromium(t)
	t.Parallel()
	n := harness.Start(t, 5, 2, "--trusted-sites", "3", "--trusted", "1")
	venues := []string{venue, "s4"}
	r := &rig{Network: n, t: t, publisher: n.Boxes[0]}
	r.must("site", venue, "--metered")
	others := r.publish("clips/", 60, 2*mb)
	for _, site := range venues {
		r.boxes = n.Site(site)
		r.shrinkDisks(2 * venueMB)
	}
	r.must("deploy", harness.WriteFolder(t, safetyApp(1)), "safety")
	r.must("expect", "safety/", "--sites", "s[34]", "--wait")
	r.must("deploy", harness.WriteFolder(t, safetyApp(2)), "safety")
	for _, site := range venues { // and no --wait, since a deploy needs none
		r.boxes = n.Site(site)
		r.churn(others)
		r.churn(others)
	}
	for _, site := range venues {
		r.Cut(site)
		for _, b := range n.Site(site) {
			if said := verdictOf(t, browser, b.URL+"/safety/index.html"); said != "whole 2" {
				t.Errorf("at %s the page says %q", b, said)
			}
		}
	}
}

// verdictOf opens a page of safetyApp in a browser that has nothing cached.
func verdictOf(t *testing.T, browser, url string) (verdict string) {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(browser), chromedp.NoSandbox,
		chromedp.WSURLReadTimeout(2*time.Minute), chromedp.Flag("no-proxy-server", true))
	ctx, stop := chromedp.NewExecAllocator(t.Context(), options...)
	defer stop()
	ctx, stop = chromedp.NewContext(ctx)
	defer stop()
	ctx, stop = context.WithTimeout(ctx, 4*time.Minute)
	defer stop()
	harness.Must(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	verdict, err := chromedp.Run(ctx, chromedp.Evaluate[string]("window.verdict ?? document.body.innerText", chromedp.EvalAwaitPromise))
	harness.Must(t, err)
	return verdict
}
