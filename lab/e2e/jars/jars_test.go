// Package jars tests real clients' own cookie jars against real boxes.
package jars

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	names = 1000
	// unchanged is in a folder of its own, and has one version.
	unchanged = "app/intro/0.mp3"
	// atFar is the query for which a front goes to the box that is cut off.
	atFar = "?far"
)

// sample is what a client itself reads at the box that is cut off. Each refusal takes most of a second, so the test asks for the rest on its behalf.
var sample = [...]int{0, names / 2, names - 1}

func nameOf(i int) string { return fmt.Sprintf("app/show/%d.mp3", i) }

// journey has the paths that a client reads, leg by leg: every name at a box that has its new version, the sample at one that is cut off, and then one more at each.
func journey() [][]string {
	var near, far []string
	for i := range names {
		near = append(near, "/"+nameOf(i))
	}
	for _, i := range sample {
		far = append(far, "/"+nameOf(i)+atFar)
	}
	return [][]string{near, far, {"/" + unchanged + atFar, "/" + unchanged}}
}

// silence is so many frames of MP3, at 32 kbit/s and 48 kHz.
func silence(frames int) []byte {
	return bytes.Repeat(append([]byte{0xff, 0xfb, 0x14, 0xc0}, make([]byte, 92)...), frames)
}

// forEveryName tries each until it succeeds.
func forEveryName(t *testing.T, try func(i int) error) {
	const workers = 16
	var group sync.WaitGroup
	for worker := range workers {
		group.Go(func() {
			for i := worker; i < names && !t.Failed(); i += workers {
				err := try(i)
				for began := time.Now(); err != nil && time.Since(began) < harness.RepairedIn; err = try(i) {
					time.Sleep(100 * time.Millisecond)
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	if t.Failed() {
		t.FailNow()
	}
}

// publishAll gives each name a kilobyte of headers, as a site's security policy does.
func publishAll(t *testing.T, box *harness.Box, body []byte) (versions [names]uint64) {
	policy := "default-src" + strings.Repeat(" https://a.example", 55)
	forEveryName(t, func(i int) error {
		answer := box.Put(nameOf(i), body, "Content-Type", "audio/mpeg", "Content-Security-Policy", policy)
		versions[i] = answer.Version()
		return answer.Has(http.StatusCreated)
	})
	if box.Get(nameOf(0)).Header.Get("Content-Security-Policy") != policy {
		t.Fatal("the answers lack their long header")
	}
	return versions
}

// refusesEveryName asks with the cookies of a client's last request there.
func refusesEveryName(t *testing.T, box *harness.Box, request http.Header) {
	slots := make(chan struct{}, 200)
	var reads sync.WaitGroup
	for i := range names {
		slots <- struct{}{}
		reads.Go(func() {
			defer func() { <-slots }()
			answer := box.Get(nameOf(i), "Cookie", request.Get("Cookie"), "User-Agent", request.Get("User-Agent"))
			if err := answer.Has(http.StatusServiceUnavailable); err != nil && !t.Failed() {
				t.Error(err)
			}
		})
	}
	reads.Wait()
}

func TestNoStockJarGoesBackwardsOrIsLockedOutAfterAThousandNames(t *testing.T) {
	n := harness.Start(t, 4, 1)
	near := n.Boxes[0]
	far := n.Boxes[3]
	intro := near.Publish(unchanged, silence(20))
	harness.AwaitVisible(t, n.Boxes, intro, time.Now())
	old := publishAll(t, near, silence(20))
	hasOld := func(i int) error {
		if answer := far.Get(nameOf(i)); answer.Has(http.StatusOK) != nil || answer.Version() != old[i] {
			return fmt.Errorf("a client with no cookies does not get version %d of %s at %s", old[i], nameOf(i), far)
		}
		return nil
	}
	forEveryName(t, hasOld)
	n.Cut(far.Site)
	newer := publishAll(t, near, silence(21))
	forEveryName(t, hasOld)

	for kind, c := range clients() {
		for _, way := range []string{"directly", "behind nginx"} {
			t.Run(kind+" "+way, func(t *testing.T) {
				t.Parallel()
				f := startFront(t, near, far, c.isSecure)
				url := f.URL
				if way != "directly" {
					url = startNginx(t, f)
				}
				c.read(t, url)
				for i := range names {
					if got := f.answerTo("/" + nameOf(i)); !got.isServed() || got.version != newer[i] {
						t.Fatalf("%s: got %+v, want version %d", nameOf(i), got, newer[i])
					}
				}
				for _, i := range sample {
					if got := f.answerTo("/" + nameOf(i) + atFar); got.status != http.StatusServiceUnavailable {
						t.Fatalf("%s: after version %d, the box that is cut off gave %+v", nameOf(i), newer[i], got)
					}
				}
				refusesEveryName(t, far, f.answerTo("/"+unchanged+atFar).request)
				if got := f.answerTo("/" + unchanged); !got.isServed() {
					t.Errorf("back at the first box, it got %+v", got)
				}
				if got := f.answerTo("/" + unchanged + atFar); c.isSerial && !got.isServed() {
					t.Errorf("for a name that has not changed, the box that is cut off gave %+v", got)
				}
			})
		}
	}
}
