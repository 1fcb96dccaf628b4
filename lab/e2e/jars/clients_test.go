package jars

import (
	"context"
	"io"
	"net/http"
	"net/http/cookiejar"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"harborline.example/tidewater/lab/harness"
)

// patience bounds one client's whole journey.
const patience = 4 * time.Minute

// A client reads every path of a journey at a URL, with its own jar.
type client struct {
	read func(t *testing.T, url string)
	// isSecure is for HTTP/2, without which a browser has only six requests in flight.
	isSecure bool
	// isSerial clients have one request in flight, so a cut-off box owes them the names that have not changed.
	isSerial bool
}

func clients() map[string]client {
	return map[string]client{
		"Chromium": {read: readInChromium, isSecure: true},
		"Go":       {read: readInGo},
		"curl":     {read: readInCurl},
		"Java":     {read: func(t *testing.T, url string) { run(t, "java", "testdata/Reader.java", url) }},
		"Python":   {isSerial: true, read: func(t *testing.T, url string) { run(t, "python3", "testdata/reader.py", url) }},
		"ffmpeg": {isSerial: true, read: func(t *testing.T, url string) {
			run(t, "ffmpeg", "-v", "fatal", "-i", url+"/paths.m3u8", "-c", "copy", "-f", "null", "-")
		}},
	}
}

// tool skips the test without a program, except in CI, where it fails.
func tool(t *testing.T, program string) string {
	path, err := exec.LookPath(program)
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip("needs " + program)
	}
	harness.Must(t, err)
	return path
}

func run(t *testing.T, program string, args ...string) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	command := exec.CommandContext(ctx, tool(t, program), args...)
	command.Env = append(os.Environ(), "no_proxy=127.0.0.1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%.2000s", program, err, output)
	}
}

// readInCurl starts it for each leg, so that its cookies pass through their file.
func readInCurl(t *testing.T, url string) {
	jar := filepath.Join(t.TempDir(), "jar")
	for _, leg := range journey() {
		args := []string{"-sS", "-Z", "-b", jar, "-c", jar}
		for _, path := range leg {
			args = append(args, "-o", os.DevNull, url+path)
		}
		run(t, "curl", args...)
	}
}

func readInGo(t *testing.T, url string) {
	const inFlight = 64
	jar, _ := cookiejar.New(nil) // never fails
	reader := http.Client{Jar: jar, Timeout: patience, Transport: &http.Transport{MaxIdleConnsPerHost: inFlight}}
	defer reader.CloseIdleConnections()
	slots := make(chan struct{}, inFlight)
	for _, leg := range journey() {
		var reads sync.WaitGroup
		for _, path := range leg {
			slots <- struct{}{}
			reads.Go(func() {
				defer func() { <-slots }()
				answer, err := reader.Get(url + path)
				if err != nil {
					t.Error(err)
					return
				}
				defer answer.Body.Close()
				io.Copy(io.Discard, answer.Body)
			})
		}
		reads.Wait()
	}
}

// page asks for each leg's paths all at once. Chromium drops its requests whenever the machine's network interfaces change, so it tries again.
const page = `<!doctype html><link rel="icon" href="data:,"><body><script type="module">
const read = (path, tries = 5) => fetch(path).then(a => a.text()).catch(() => tries && read(path, tries - 1))
for (const leg of (await read("/paths")).trim().split("\n")) await Promise.all(leg.split(" ").map(read))
document.body.innerHTML = "<main>done</main>"
</script>`

func readInChromium(t *testing.T, url string) {
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	ctx, stop = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(harness.Chromium(t)), chromedp.NoSandbox, chromedp.IgnoreCertErrors, chromedp.WSURLReadTimeout(patience),
		chromedp.Flag("disable-background-networking", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-proxy-server", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	defer stop()
	ctx, stop = chromedp.NewContext(ctx)
	defer stop()
	harness.Must(t, chromedp.Do(ctx, chromedp.Navigate(url), chromedp.WaitVisible("main")))
}
