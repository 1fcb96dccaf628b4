package buckets

import (
	"bufio"
	"flag"
	"fmt"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

var streamFor = flag.Duration("stream-for", 90*time.Second, "how long the live stream runs")

const (
	segmentTime     = 2 * time.Second
	framesPerSecond = 25
	// expiry covers the playlist's five segments, and a player that is one behind. The ledger's time may lag by expiryLag.
	expiry    = 14 * time.Second
	expiryLag = 30 * time.Second
)

func ffmpeg(t *testing.T, args ...string) *exec.Cmd {
	if _, err := exec.LookPath("ffmpeg"); err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	cmd := exec.CommandContext(t.Context(), "ffmpeg", append([]string{"-nostdin", "-v", "error"}, args...)...)
	cmd.Stderr = os.Stderr
	cmd.Env = append(os.Environ(), "no_proxy=*")
	return cmd
}

// A viewing is how a stream would have looked to someone who began to watch as its first frame came.
type viewing struct {
	frames, skips int
	// leastAhead is the smallest that the buffer got, once it had had a segment's time to fill. Below zero is a stall.
	leastAhead time.Duration
}

func watch(player *exec.Cmd) (v viewing, err error) {
	out, _ := player.StdoutPipe()
	if err := player.Start(); err != nil {
		return v, err
	}
	const ticksPerFrame = 90_000 / framesPerSecond
	var began time.Time
	var last int
	v.leastAhead = math.MaxInt64
	for lines := bufio.NewScanner(out); lines.Scan(); {
		var stream, dts int
		if _, err := fmt.Sscanf(lines.Text(), "%d, %d,", &stream, &dts); err != nil {
			continue
		}
		if v.frames == 0 {
			began = time.Now()
		} else if dts != last+ticksPerFrame {
			v.skips++
		}
		if due := time.Duration(v.frames) * time.Second / framesPerSecond; due >= segmentTime {
			v.leastAhead = min(v.leastAhead, due-time.Since(began))
		}
		v.frames++
		last = dts
	}
	return v, player.Wait()
}

// metric adds up one series over some boxes.
func metric(boxes []*harness.Box, series string) (sum float64) {
	for _, b := range boxes {
		for line := range strings.Lines(string(harness.Do("GET", b.AdminURL+"/metrics", nil).Body)) {
			if text, ok := strings.CutPrefix(line, "tidewater_"+series+" "); ok {
				value, _ := strconv.ParseFloat(strings.TrimSpace(text), 64)
				sum += value
			}
		}
	}
	return sum
}

// A footprint is what the stream takes up in the whole network. Trusted holders hold what has expired, and that is counted apart.
type footprint struct{ objectMB, ledgerMB, records, releasedMB float64 }

func (f *footprint) raise(n network) {
	var now footprint
	for _, b := range n.Boxes {
		filepath.Walk(b.DataDir, func(path string, info fs.FileInfo, err error) error {
			if err == nil && strings.HasPrefix(path, filepath.Join(b.DataDir, "ledger")) {
				now.ledgerMB += float64(info.Size()) / 1e6
			} else if err == nil && filepath.Dir(path) == filepath.Join(b.DataDir, "released") {
				now.releasedMB += float64(info.Size()) / 1e6
			} else if err == nil && !info.IsDir() {
				now.objectMB += float64(info.Size()) / 1e6
			}
			return nil
		})
	}
	*f = footprint{
		objectMB:   max(f.objectMB, now.objectMB),
		ledgerMB:   max(f.ledgerMB, now.ledgerMB),
		records:    max(f.records, metric(n.Boxes[:1], "ledger_records")),
		releasedMB: max(f.releasedMB, now.releasedMB),
	}
}

func TestALiveStreamInAPrivateBucket(t *testing.T) {
	t.Parallel()
	const (
		sites         = 4
		playlist      = "live/final/index.m3u8"
		bitsPerSecond = 2e6
	)
	n := start(t, sites, 3)
	n.command("bucket", "live", "--private", "--expire-after", expiry.String())
	link := n.command("sign", "live/final/", "--for", "1h")
	n.settle()
	const uplinks = `peer_sent_bytes_total{to="remote"}`
	sentBefore := metric(n.Boxes, uplinks)
	began := time.Now()

	rate := fmt.Sprint(int(bitsPerSecond))
	encoder := ffmpeg(t, "-re", "-f", "lavfi", "-i", fmt.Sprintf("testsrc=size=320x240:rate=%d:duration=%f", framesPerSecond, streamFor.Seconds()),
		"-c:v", "mpeg2video", "-g", "25", "-b:v", rate, "-minrate", rate, "-maxrate", rate, "-bufsize", rate,
		"-f", "hls", "-hls_time", fmt.Sprint(segmentTime.Seconds()), "-method", "PUT", "-headers", "Authorization: Bearer "+n.Token+"\r\n", n.Boxes[0].URL+"/"+playlist)
	harness.Must(t, encoder.Start())
	for _, b := range n.Boxes {
		harness.Within(t, time.Minute, "three segments to start with", func() error {
			if a := b.Get(playlist + "?" + link); strings.Count(string(a.Body), ".ts") < 3 {
				return fmt.Errorf("%d %s", a.Status, a.Body)
			}
			return nil
		})
	}
	segmentBytes := len(n.Boxes[0].Get("live/final/index1.ts?" + link).Body)
	denied(t, n.Boxes[1].Get("live/final/index1.ts"))

	var players sync.WaitGroup
	owed := int((*streamFor - time.Since(began)).Seconds() * framesPerSecond)
	for _, b := range n.Where(func(b *harness.Box) bool { return b.Ordinary }) {
		url := b.URL + "/" + playlist + "?" + link
		if strings.HasSuffix(b.Name, "-2") {
			url = b.URL + "/-/signed/" + link + "/" + playlist
		}
		player := ffmpeg(t, "-analyzeduration", "500000", "-i", url, "-c", "copy", "-flush_packets", "1", "-f", "framecrc", "-")
		players.Go(func() {
			v, err := watch(player)
			t.Logf("%s: %d frames, %d skips, never under %.2f s ahead", b.Name, v.frames, v.skips, v.leastAhead.Seconds())
			if err != nil || v.skips > 0 || v.leastAhead < 0 || v.frames < owed {
				t.Errorf("the player at %s stalled, skipped, or got under %d frames (%v)", b.Name, owed, err)
			}
		})
	}
	var peaks [3]footprint // in each third of the stream
	for ; time.Since(began) < *streamFor-time.Second; time.Sleep(time.Second) {
		peaks[min(2, 3*time.Since(began) / *streamFor)].raise(n)
	}
	harness.Must(t, encoder.Wait())
	players.Wait()

	// Every site but the encoder's needs each byte once. All else that crosses, floor copies included, counts against it.
	crossings := (metric(n.Boxes, uplinks) - sentBefore) / float64(segmentBytes*int(*streamFor/segmentTime)*(sites-1))
	t.Logf("each byte crossed each uplink %.2f times; peaks of {MB of objects, MB of ledger, records, MB erased} by thirds: %.1f", crossings, peaks)
	if crossings < 1 || crossings > 1.5 {
		t.Error("that is not about once")
	}
	if peaks[2].objectMB > 1.25*peaks[1].objectMB { // with no expiry it would be 1.5
		t.Error("the disks are not flat")
	}
	if twice := 2 * float64(segmentBytes*int(*streamFor/segmentTime)) / 1e6; peaks[2].releasedMB == 0 || peaks[2].releasedMB > twice {
		t.Errorf("trusted holders should hold some of the stream, and not over %.1f MB", twice)
	}
	if most := float64(3 * (expiry + expiryLag) / segmentTime); peaks[2].records > most { // segments, their deletions, and playlists
		t.Errorf("the catalogue has over %v records", most)
	}
	harness.Must(t, n.Boxes[1].Get("live/final/index1.ts?"+link).Refuses(404))
}
