package sites

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/client"
	"harborline.example/tidewater/lab/harness"
)

const board = "transit/board.txt"

func TestAPageThatWatchesANameOutlastsItsBox(t *testing.T) {
	t.Parallel()
	browser := openBrowser(t)
	n := start(t, 4, 1)
	publisher := n.Boxes[0]
	own := n.Boxes[3]
	script, err := os.ReadFile("../../../client/js/tidewater.js")
	harness.Must(t, err)
	n.deploy(folder{"tidewater.js": script, "index.html": []byte(`<body><script type="module">
		import {Tidewater} from './tidewater.js';
		const tidewater = new Tidewater([location.origin]);
		await tidewater.discover();
		for await (const board of tidewater.watch('` + board + `')) document.body.innerText = board?.text() ?? 'no trains';
	</script>`)})
	n.settle()
	soonShows := func(text string) {
		t.Helper()
		harness.Within(t, harness.VisibleIn, text, func() error { return browser.shows("200 /app/index.html " + text) })
	}
	announce := func(text string) {
		t.Helper()
		harness.Within(t, harness.RepairedIn, "a publish", func() error {
			return publisher.Put(board, []byte(text), "Cache-Control", "max-age=600").Has(201)
		})
		soonShows(text)
	}

	browser.visit(own.URL + "/app/index.html")
	soonShows("no trains")
	announce("08:00")
	announce("08:10")
	own.Kill()
	announce("08:20")
	announce("08:30")
	harness.Must(t, publisher.Delete(board).Has(204))
	soonShows("no trains")
	announce("08:40")
}

func TestTheWatchCommandOutlastsAKilledBoxAndOneThatIsCutOff(t *testing.T) {
	t.Parallel()
	n := start(t, 5, 1)
	publisher := n.Boxes[0]
	killed := n.Boxes[4]
	cutOff := n.Boxes[3]
	first := publisher.Publish(board, []byte("08:00"))
	n.settle()
	printsAtKilled := watchAt(t, killed)
	printsAtCutOff := watchAt(t, cutOff)
	bothPrint := func(limit time.Duration, line string) {
		t.Helper()
		printsAtKilled(limit, line)
		printsAtCutOff(limit, line)
	}
	announce := func(limit time.Duration) {
		t.Helper()
		bothPrint(limit, fmt.Sprint(publisher.Publish(board, []byte("later")).Version))
	}

	bothPrint(harness.VisibleIn, fmt.Sprint(first.Version))
	announce(harness.VisibleIn)
	bothPrint(harness.VisibleIn, fmt.Sprint(publisher.Delete(board).Version(), " deleted"))
	announce(harness.VisibleIn)
	killed.Kill()
	announce(harness.VisibleIn)
	n.Cut(cutOff.Site)
	announce(3 * harness.VisibleIn) // for its box to know that it is out of touch, and for the others to be tried
}

// watchAt runs the command with one box's URL. It returns a check of the next line.
func watchAt(t *testing.T, b *harness.Box) func(limit time.Duration, want string) {
	cmd := exec.CommandContext(t.Context(), harness.Binary(t), "watch", board, "--url", b.URL)
	out, err := cmd.StdoutPipe()
	harness.Must(t, err)
	harness.Must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	lines := make(chan string, 100)
	go func() {
		for scanner := bufio.NewScanner(out); scanner.Scan(); {
			lines <- scanner.Text()
		}
	}()
	return func(limit time.Duration, want string) {
		t.Helper()
		select {
		case got := <-lines:
			if got != want {
				t.Fatalf("the watch that began at %s printed %q, want %q", b, got, want)
			}
		case <-time.After(limit):
			t.Fatalf("the watch that began at %s did not print %q in %v", b, want, limit)
		}
	}
}

// All the files of a release have one number, and those that a later release drops keep it.
func TestWatchesFollowAPathAmongTheFilesOfOneRelease(t *testing.T) {
	t.Parallel()
	browser := openBrowser(t)
	n := start(t, 3, 1)
	box := n.Boxes[0]
	script, err := os.ReadFile("../../../client/js/tidewater.js")
	harness.Must(t, err)
	page := []byte(`<body><script type="module">
		import {Tidewater} from './tidewater.js';
		for await (const board of new Tidewater([location.origin]).watch('board')) document.body.innerText = board?.text();
	</script>`)
	lead := func(rule string) {
		n.deploy(folder{"tidewater.js": script, "index.html": page, "_redirects": []byte("/board " + rule)})
	}
	n.deploy(folder{"early.txt": []byte("early"), "late.txt": []byte("late")})
	lead("/early.txt 302")
	n.settle()

	site := strings.Replace(box.URL, "127.0.0.1", host, 1)
	browser.visit(site + "/index.html")
	toBox := &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(box.URL, "http://"))
	}}
	rider, err := client.New(client.Config{Boxes: []string{site}, HTTP: &http.Client{Transport: toBox}})
	harness.Must(t, err)
	var watchedBytes atomic.Int64
	go func() {
		for info := range rider.Watch(t.Context(), "board", client.WatchOptions{}) {
			watchedBytes.Store(info.Bytes)
		}
	}()
	bothShow := func(text string) {
		t.Helper()
		harness.Within(t, harness.RepairedIn, text, func() error {
			err := browser.shows("200 /index.html " + text)
			if got := watchedBytes.Load(); got != int64(len(text)) {
				err = errors.Join(err, fmt.Errorf("the Go client last told of %d bytes, want %d", got, len(text)))
			}
			return err
		})
	}

	bothShow("early")
	lead("/late.txt 302")
	bothShow("late")
	lead("/early.txt 200")
	bothShow("early")
	lead("/late.txt 200")
	bothShow("late")
}
