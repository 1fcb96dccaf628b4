package nat

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"harborline.example/tidewater/lab/harness"
)

// Measures a real player through a takeover. Off, since it is a timing, and npm is out of these namespaces' reach: journal/floating-addresses.md.
var hlsJS = flag.String("hls-js", "", "the `path` of hls.min.js, to time its stall when its box is unplugged")

// playerPage notes the longest time for which the picture has stood still.
const playerPage = `<!doctype html><video muted autoplay></video><script src="hls.js"></script>
<script>
const video = document.querySelector('video'), hls = new Hls({maxLiveSyncPlaybackRate: 1.5}), seen = {stillMs: 0, fatal: '', played: 0};
let moved = Date.now();
hls.on(Hls.Events.ERROR, (_, error) => { if (error.fatal) seen.fatal = error.details });
hls.loadSource('match/index.m3u8');
hls.attachMedia(video);
setInterval(() => {
  if (video.currentTime != seen.played) moved = Date.now();
  seen.played = video.currentTime;
  seen.stillMs = Math.max(seen.stillMs, Date.now() - moved);
}, 50);
</script>`

type playback struct {
	StillMs int     `json:"stillMs"`
	Fatal   string  `json:"fatal"`
	Played  float64 `json:"played"`
}

func encode(t *testing.T, to *harness.Box) {
	encoder := exec.CommandContext(t.Context(), "ffmpeg", "-nostdin", "-v", "error", "-re", "-f", "lavfi", "-i", "testsrc=size=320x180:rate=25",
		"-c:v", "libx264", "-preset", "ultrafast", "-pix_fmt", "yuv420p", "-g", "25", "-b:v", "1M", "-x264-params", "nal-hrd=cbr", "-maxrate", "1M", "-bufsize", "1M",
		"-f", "hls", "-hls_time", "1", "-hls_list_size", "20",
		"-method", "PUT", "-http_persistent", "1", "-headers", "Authorization: Bearer "+to.Token+"\r\n", to.URL+"/live/match/index.m3u8")
	harness.Must(t, encoder.Start())
	t.Cleanup(func() { encoder.Wait() })
}

func TestHLSJSPlaysOnWhenItsBoxIsUnplugged(t *testing.T) {
	if *hlsJS == "" {
		t.Skip("needs -hls-js")
	}
	player, err := os.ReadFile(*hlsJS)
	harness.Must(t, err)
	a := newArena(t, 6, 2)
	machine{t: t, pid: strconv.Itoa(os.Getpid())}.plugInto(a.router, "192.168.1.99")
	// On a link this thin, the player is nearly always in the middle of a segment.
	a.router.sh("tc qdisc add dev p%d root tbf rate 1600kbit burst 8k latency 50ms", os.Getpid())
	a.boxes[0].Publish("live/hls.js", player)
	harness.AwaitVisible(t, a.mates, a.boxes[0].Publish("live/watch.html", []byte(playerPage)), time.Now())
	encode(t, a.boxes[0])
	harness.Within(t, repairTime, "the stream has begun", func() error {
		return harness.Do(http.MethodGet, "http://"+a.floats[0]+":8080/live/match/index4.ts", nil).Has(http.StatusOK)
	})

	ctx, stop := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(harness.Chromium(t)), chromedp.NoSandbox, chromedp.Flag("no-proxy-server", true))...)
	defer stop()
	ctx, stop = chromedp.NewContext(ctx)
	defer stop()
	harness.Must(t, chromedp.Do(ctx, chromedp.Navigate("http://"+a.floats[0]+":8080/live/watch.html")))
	look := func(script string) playback {
		p, err := chromedp.Run(ctx, chromedp.Evaluate[playback](script))
		if err != nil || p.Fatal != "" {
			t.Fatalf("the player has stopped: %v %s", err, p.Fatal)
		}
		return p
	}
	watch := func(what string) {
		const watchS = 12
		from := look("seen.stillMs = 0; seen").Played
		harness.Within(t, repairTime, what, func() error {
			if p := look("seen"); p.Played < from+watchS {
				return fmt.Errorf("the player has %+v", p)
			}
			return nil
		})
		t.Logf("%s: the picture stood still for %d ms at most", what, look("seen").StillMs)
	}
	watch("the start")
	for range 5 {
		a.plug(a.mates[0], false)
		watch("unplugged")
		a.plug(a.mates[0], true)
		watch("plugged in")
	}
}
