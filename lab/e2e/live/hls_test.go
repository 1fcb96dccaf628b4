// Package live tests live streams on real processes: standing orders, and low-latency HLS in a browser.
package live

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	hlsPackage      = "hls.js@1.7.5"
	partTime        = 200 * time.Millisecond
	partsPerSegment = 5
	// The playlist has the last listedSegments, and the parts of the last partedSegments.
	listedSegments = 8
	partedSegments = 3
	streamTime     = 90 * time.Second
	watchTime      = 10 * time.Second
)

const page = `<!doctype html><video muted autoplay></video><script src="hls.js"></script>
<script>
const video = document.querySelector('video'), hls = new Hls({maxLiveSyncPlaybackRate: 1.5}), seen = {blocking: 0, fatal: ''};
hls.on(Hls.Events.LEVEL_LOADING, (_, load) => { seen.blocking += load.url.includes('_HLS_part=') });
hls.on(Hls.Events.ERROR, (_, error) => { if (error.fatal) seen.fatal = error.details });
hls.loadSource('match/index.m3u8');
hls.attachMedia(video);
function look() {
  return {...seen, played: video.played.length ? video.currentTime - video.played.start(0) : 0, behindMs: Date.now() - hls.playingDate};
}
</script>`

type playback struct {
	Blocking int     `json:"blocking"`
	Fatal    string  `json:"fatal"`
	Played   float64 `json:"played"`
	BehindMs int64   `json:"behindMs"`
}

func run(t testing.TB, program string, args ...string) {
	if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	out, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", program, err, out)
	}
}

// encodeParts gives a test card in MPEG-TS, with a key frame at the start of each segment.
func encodeParts(t testing.TB) (parts [][]byte) {
	dir := t.TempDir()
	run(t, "ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", "testsrc=size=320x180:rate=25", "-t", fmt.Sprint(streamTime.Seconds()),
		"-c:v", "libx264", "-preset", "ultrafast", "-pix_fmt", "yuv420p", "-g", "25", "-sc_threshold", "0",
		"-f", "segment", "-segment_time", fmt.Sprint(partTime.Seconds()), "-break_non_keyframes", "1", filepath.Join(dir, "%d.ts"))
	for i := range int(streamTime / partTime) {
		part, err := os.ReadFile(filepath.Join(dir, fmt.Sprint(i, ".ts")))
		harness.Must(t, err)
		parts = append(parts, part)
	}
	return parts
}

// playlist lists so many parts of a stream that began at some time.
func playlist(began time.Time, parts int) []byte {
	current := parts / partsPerSegment
	first := max(0, current-listedSegments)
	var text strings.Builder
	fmt.Fprintf(&text, "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:1\n#EXT-X-PART-INF:PART-TARGET=%v\n", partTime.Seconds())
	fmt.Fprintf(&text, "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=1.0\n#EXT-X-MEDIA-SEQUENCE:%d\n", first)
	fmt.Fprintf(&text, "#EXT-X-PROGRAM-DATE-TIME:%s\n", began.Add(time.Duration(first)*time.Second).UTC().Format("2006-01-02T15:04:05.000Z"))
	for part := first * partsPerSegment; part < parts; part++ {
		segment := part / partsPerSegment
		independent := ""
		if part%partsPerSegment == 0 {
			independent = ",INDEPENDENT=YES"
		}
		if segment >= current-partedSegments {
			fmt.Fprintf(&text, "#EXT-X-PART:DURATION=%v,URI=\"part%d.ts\"%s\n", partTime.Seconds(), part, independent)
		}
		if (part+1)%partsPerSegment == 0 {
			fmt.Fprintf(&text, "#EXTINF:1.0,\nsegment%d.ts\n", segment)
		}
	}
	fmt.Fprintf(&text, "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"part%d.ts\"\n", parts)
	return []byte(text.String())
}

// broadcast publishes each part once its last frame has been "filmed", and then the playlist, until the test ends.
// As from a real encoder, a part doesn't wait for the answers to those before it.
func broadcast(t testing.TB, box *harness.Box, parts [][]byte) {
	began := time.Now()
	put := func(key string, body []byte) {
		if err := box.Put("live/match/"+key, body).Has(http.StatusCreated); err != nil {
			t.Error(err)
		}
	}
	var encoder sync.WaitGroup
	t.Cleanup(encoder.Wait)
	saved := make([]chan struct{}, len(parts))
	for i, part := range parts {
		saved[i] = make(chan struct{})
		encoder.Go(func() {
			defer close(saved[i])
			if !sleep.For(t.Context(), time.Until(began.Add(time.Duration(i+1)*partTime))) {
				return
			}
			var uploads sync.WaitGroup
			uploads.Go(func() { put(fmt.Sprintf("part%d.ts", i), part) })
			if (i+1)%partsPerSegment == 0 {
				put(fmt.Sprintf("segment%d.ts", i/partsPerSegment), slices.Concat(parts[i+1-partsPerSegment:i+1]...))
			}
			uploads.Wait()
		})
	}
	encoder.Go(func() {
		for listed := 0; listed < len(parts) && t.Context().Err() == nil; {
			<-saved[listed]
			for listed < len(parts) && isClosed(saved[listed]) {
				listed++
			}
			put("index.m3u8", playlist(began, listed))
		}
	})
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// startPlayer has hls.js play five seconds of a live stream at a far site, and gives a way to look at it.
func startPlayer(t testing.TB) (look func() playback) {
	chromium := harness.Chromium(t)
	harness.NeedFastLinks(t)
	parts := encodeParts(t)
	app := t.TempDir()
	run(t, "npm", "install", "--prefix", app, "--no-audit", "--ignore-scripts", hlsPackage)
	player, err := os.ReadFile(filepath.Join(app, "node_modules/hls.js/dist/hls.min.js"))
	harness.Must(t, err)

	ctx, stop := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(chromium), chromedp.NoSandbox, chromedp.WSURLReadTimeout(time.Minute), chromedp.Flag("no-proxy-server", true))...)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	t.Cleanup(stop)
	harness.Must(t, chromedp.Do(ctx, chromedp.Navigate("about:blank")))

	n := harness.Start(t, 4, 2, "--trusted", "1")
	encoder := n.Boxes[0]
	far := n.Boxes[len(n.Boxes)-1]
	encoder.Publish("live/hls.js", player)
	harness.AwaitVisible(t, n.Live(), encoder.Publish("live/watch.html", []byte(page)), time.Now())
	broadcast(t, encoder, parts)
	harness.Within(t, 20*time.Second, "the stream's third segment", func() error {
		return far.Get("live/match/index.m3u8?_HLS_msn=2").Has(http.StatusOK)
	})

	harness.Must(t, chromedp.Do(ctx, chromedp.Navigate(far.URL+"/live/watch.html")))
	look = func() playback {
		p, err := chromedp.Run(ctx, chromedp.Evaluate[playback]("look()"))
		if err != nil || p.Fatal != "" {
			t.Fatalf("the player has stopped: %v %s", err, p.Fatal)
		}
		return p
	}
	harness.Within(t, 40*time.Second, "five seconds of play", func() error {
		if p := look(); p.Played < 5 {
			return fmt.Errorf("the player has %+v", p)
		}
		return nil
	})
	return look
}

func TestHLSJSPlaysALowLatencyStreamByBlockingReloadsAtAFarSite(t *testing.T) {
	look := startPlayer(t)
	first := look()
	harness.Within(t, 40*time.Second, "more play, by blocking reloads", func() error {
		if p := look(); p.Played-first.Played < 0.9*watchTime.Seconds() || p.Blocking == first.Blocking {
			return fmt.Errorf("the player has %+v, and had %+v", p, first)
		}
		return nil
	})
}

func BenchmarkHLSJSBehindTheEncoder(b *testing.B) {
	look := startPlayer(b)
	first := look()
	var behindMs []int64
	for began := time.Now(); time.Since(began) < watchTime; time.Sleep(partTime) {
		behindMs = append(behindMs, look().BehindMs)
	}
	slices.Sort(behindMs)
	b.ReportMetric(float64(behindMs[len(behindMs)/2]), "ms-behind")
	b.ReportMetric(float64(slices.Max(behindMs)), "ms-behind-at-worst")
	b.ReportMetric((look().Played-first.Played)/watchTime.Seconds(), "share-played")
}

func TestReadsOfAHintedPartAndOfALaterPlaylistAreHeldUntilTheyArePublished(t *testing.T) {
	n := harness.Start(t, 3, 2, "--trusted", "1")
	encoder := n.Boxes[0]
	far := n.Boxes[len(n.Boxes)-1]
	began := time.Now()
	harness.AwaitVisible(t, n.Live(), encoder.Publish("live/match/index.m3u8", playlist(began, 6)), time.Now())
	harness.Must(t, far.Get("live/match/part7.ts").Refuses(http.StatusNotFound))
	harness.Must(t, far.Get("live/match/index.m3u8?_HLS_part=1").Refuses(http.StatusBadRequest))

	var heldPart, heldPlaylist harness.Answer
	var reads sync.WaitGroup
	reads.Go(func() { heldPart = far.Get("live/match/part6.ts") })
	reads.Go(func() { heldPlaylist = far.Get("live/match/index.m3u8?_HLS_msn=1&_HLS_part=1") })
	time.Sleep(500 * time.Millisecond)
	part := encoder.Publish("live/match/part6.ts", harness.Noise("part", 90_000))
	listing := encoder.Publish("live/match/index.m3u8", playlist(began, 7))
	reads.Wait()
	harness.Must(t, heldPart.Is(part))
	harness.Must(t, heldPlaylist.Is(listing))
}
