package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestARollingRestartUnderLoadFailsNoReadAndLosesNoPublish(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2, "--idle-after", idleAfter)
	acknowledged, stop := busy(t, n)
	for _, b := range n.Boxes {
		b.Stop()
		time.Sleep(time.Second) // the upgrade
		b.Start()
		b.AwaitReady()
		time.Sleep(2 * time.Second)
	}
	stop()

	readEverywhere(t, n.Boxes, n.Boxes[0].Publish("boards/after", []byte("all upgraded")))
	nothingWasLost(t, n.Boxes, acknowledged.soFar())
}

// No publish is tried twice, unless its box refused the connection, or was the one to be killed.
// A try that a kill cut short may yet commit. It then comes before its retry, which the docs allow one 503.
func TestRestartingEachBoxInTurnFailsOnlyThePublishesAtABoxThatIsKilled(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		t.Run(fmt.Sprint("killed=", isKilled), func(t *testing.T) {
			t.Parallel()
			n := harness.Start(t, 5, 1)
			kills := make([]atomic.Int32, len(n.Boxes)) // odd while the box is down
			ctx, stop := context.WithCancel(t.Context())
			var publishers sync.WaitGroup
			defer publishers.Wait()
			defer stop()
			for i, b := range n.Boxes {
				publishers.Go(func() { publishOnceEach(ctx, t, b, &kills[i]) })
			}
			for i, b := range n.Boxes {
				time.Sleep(time.Second)
				if isKilled {
					kills[i].Add(1)
					b.Kill()
					kills[i].Add(1)
				} else {
					b.Stop()
				}
				b.Start()
				b.AwaitReady()
			}
		})
	}
}

func publishOnceEach(ctx context.Context, t *testing.T, b *harness.Box, kills *atomic.Int32) {
	var slowest time.Duration
	published := 0
	isInDoubt := false // whether a kill has cut a try of this name short
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		name := fmt.Sprint("boards/", b.Name, "/", published)
		killsBefore := kills.Load()
		began := time.Now()
		answer := b.Put(name, []byte(name))
		wasKilled := killsBefore%2 == 1 || kills.Load() != killsBefore
		if errors.Is(answer.Err, syscall.ECONNREFUSED) {
			continue
		}
		if wasKilled {
			isInDoubt = true
			continue
		}
		isOvertaken := isInDoubt && isOvertakenByItself(b, name, answer)
		isInDoubt = false
		if isOvertaken {
			t.Logf("the retry of %s was overtaken by its first try", name)
			continue
		}
		if err := answer.Has(http.StatusCreated); err != nil {
			t.Error(err)
		}
		slowest = max(slowest, time.Since(began))
		published++
	}
	t.Logf("%s took %d publishes, the slowest in %v", b.Name, published, slowest)
	if published == 0 {
		t.Errorf("%s took no publish", b.Name)
	}
}

// isOvertakenByItself reports whether a put was refused for another change, and its name now has the put's own bytes.
func isOvertakenByItself(b *harness.Box, name string, answer harness.Answer) bool {
	if answer.Status != http.StatusServiceUnavailable || !bytes.Contains(answer.Body, []byte("another change came first")) {
		return false
	}
	now := b.Get(name)
	return now.Status == http.StatusOK && string(now.Body) == name
}

func TestABoxThatIsToldToStopFinishesAnUploadAndADownload(t *testing.T) {
	t.Parallel()
	const steps = 50 // of a tenth of a second
	b := harness.Start(t, 3, 1).Boxes[0]
	film := harness.Noise("film", steps<<19)
	b.Publish("films/old", film)
	download, err := http.Get(b.URL + "/films/old")
	harness.Must(t, err)
	defer download.Body.Close()
	upload, err := net.Dial("tcp", strings.TrimPrefix(b.URL, "http://"))
	harness.Must(t, err)
	defer upload.Close()
	piece := harness.Noise("piece", 64<<10)
	fmt.Fprintf(upload, "PUT /films/new HTTP/1.1\r\nHost: box\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", b.Token, steps*len(piece))

	var got bytes.Buffer
	for step := range steps {
		if step == 2 {
			harness.Must(t, syscall.Kill(b.PID, syscall.SIGTERM))
		}
		_, err := upload.Write(piece)
		harness.Must(t, err)
		_, err = io.CopyN(&got, download.Body, int64(len(film)/steps))
		harness.Must(t, err)
		time.Sleep(100 * time.Millisecond)
	}
	if status := harness.StatusOn(t, upload); status != http.StatusCreated || !bytes.Equal(got.Bytes(), film) {
		t.Errorf("the upload got %d, and the download %d bytes", status, got.Len())
	}
	b.AwaitExit()
}
