package large

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// This measures memory and seeks. It is off because it needs a quiet machine. Turn it on after a change to parts: journal/large-versions.md.
var tool = flag.String("measure", "", "measure a large upload by `put or aws`")

func TestMeasureALargeUploadThroughAHoldersDeath(t *testing.T) {
	if *tool == "" {
		t.Skip("it needs -measure")
	}
	n := startReal(t)
	first := n.Boxes[0]
	far := n.Boxes[len(n.Boxes)-1]
	match := newFilm(*megabytes * 1e6)
	first.Publish("films/poster", []byte("makes the bucket"))
	file := match.file(t)
	upload := exec.Command(harness.Binary(t), "put", "films/match", file, "--url", first.URL, "--token", first.Token)
	if *tool == "aws" {
		upload = exec.Command("aws", "--endpoint-url", first.S3URL, "s3", "cp", "--no-progress", file, "s3://films/match")
		upload.Env = append(os.Environ(), "AWS_CONFIG_FILE="+os.DevNull, "AWS_SHARED_CREDENTIALS_FILE="+os.DevNull, "AWS_EC2_METADATA_DISABLED=true",
			"AWS_ACCESS_KEY_ID="+n.S3.AccessKey, "AWS_SECRET_ACCESS_KEY="+n.S3.SecretKey, "AWS_DEFAULT_REGION="+n.S3.Region)
	}
	upload.Stderr = t.Output()
	began := time.Now()
	harness.Must(t, upload.Start())
	holder := n.awaitHolder(n.Boxes[1 : len(n.Boxes)-3]) // not at the reader's site
	holder.Kill()
	harness.Must(t, upload.Wait())
	t.Logf("uploaded in %v, with %s killed", time.Since(began), holder)
	os.Remove(file)
	measureSeeks(t, first, far, match)
	began = time.Now()
	match.expect(t, first, "films/match", 0, match.size)
	t.Logf("read in %v", time.Since(began))
	for _, b := range n.Live() {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", b.PID))
		_, peak, _ := strings.Cut(string(status), "VmHWM:")
		var kilobytes int
		fmt.Sscan(peak, &kilobytes)
		t.Logf("%s: at most %d MB of memory, and %d MB of floor", b, kilobytes*1024/1e6, floorBytes(b)/1e6)
		if kilobytes*1024 > 300e6 {
			t.Fail()
		}
	}
}

// measureSeeks reads from places that the site has not seen, in the match and in clips of 50 MB by turns.
// There are many clips, since one has a floor copy in the reader's site for all of its bytes or for none.
func measureSeeks(t *testing.T, publisher, reader *harness.Box, match film) {
	const (
		clips     = 16
		seeks     = 10 * clips
		seekBytes = 200_000
	)
	clip := newFilm(50e6)
	for i := range clips {
		put(publisher, fmt.Sprint("films/clip", i), clip.size, clip.section(0, clip.size))
	}
	waits := map[string][]time.Duration{}
	seek := func(kind string, f film, name string, offset int64) {
		began := time.Now()
		source := f.expect(t, reader, name, offset, seekBytes)
		wait := time.Since(began).Round(100 * time.Microsecond)
		for _, row := range []string{kind, kind + ", from " + source} {
			waits[row] = append(waits[row], wait)
		}
	}
	for _, place := range rand.Perm(seeks) {
		seek("large", match, "films/match", match.size/seeks*int64(place))
		seek("50 MB", clip, fmt.Sprint("films/clip", place%clips), clip.size/seeks*int64(place))
	}
	for _, row := range slices.Sorted(maps.Keys(waits)) {
		w := slices.Sorted(slices.Values(waits[row]))
		t.Logf("%s: %d seeks wait %v, a tenth over %v, and at most %v", row, len(w), w[len(w)/2], w[len(w)*9/10], w[len(w)-1])
	}
}
