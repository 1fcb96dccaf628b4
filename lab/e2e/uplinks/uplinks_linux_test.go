// Package uplinks checks what `tidewater site` promises of a site's uplink, by the bytes that the lab's packet links carry.
package uplinks

import (
	"flag"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

var (
	objects  = flag.Int("objects", 30, "how many objects are published and read away from the metered site")
	objectKB = flag.Int("object-kb", 1000, "the mean size of those")
)

func TestMain(m *testing.M) { harness.MainOnPackets(m, "-packets=tuned", "-nat=0.33") }

// venue is the nearest site that can be dialled to the two behind NAT, and so would be their home.
const venue = "s3"

func start(t *testing.T) (n *harness.Network, others []*harness.Box) {
	n = harness.Start(t, 6, 2, "--trusted-sites", "3", "--trusted", "1", "--disk-mb", "4000")
	return n, n.Where(func(b *harness.Box) bool { return b.Site != venue })
}

func site(t *testing.T, n *harness.Network, at *harness.Box, args ...string) (string, error) {
	return harness.Run(t, append([]string{"site", "--admin-url", at.AdminURL, "--token", n.Token}, args...)...)
}

func describe(t *testing.T, n *harness.Network, flags ...string) {
	t.Helper()
	if said, err := site(t, n, n.Boxes[0], append(flags, venue)...); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
}

// publish makes objects of uneven sizes.
func publish(n *harness.Network, folder string, count, meanBytes int) (published []harness.Object) {
	for i := range count {
		name := fmt.Sprintf("clips/%s/%d.mp4", folder, i)
		published = append(published, n.Boxes[0].Publish(name, harness.Noise(name, meanBytes*(1+i%3)/2)))
	}
	return published
}

// bytesHeld is the most that any of the venue's boxes has of a name.
func bytesHeld(t *testing.T, n *harness.Network, name string) (most int64) {
	made := harness.MustRun(t, "token", "create", "--role", "observer", "--dir", n.Dir, "--box", n.Boxes[0].Name)
	for _, b := range n.Site(venue) {
		observed := *b
		observed.Token = regexp.MustCompile(`TIDEWATER_TOKEN=(\S+)`).FindStringSubmatch(made)[1]
		harness.Within(t, harness.VisibleIn, "the observer's token", func() error {
			copies, err := observed.Copies(name)
			for _, c := range copies {
				most = max(most, c.Bytes)
			}
			return err
		})
	}
	return most
}

func TestAMeteredSiteShedsItsFloorAndPaysOnlyForItsOwnReaders(t *testing.T) {
	// The ledger's leases and the round trips' measurements take under half of this, whatever is published.
	const idleBytesPerSecond = 10_000
	n, others := start(t)
	early := publish(n, "early", 30, 100_000)
	if harness.OnFloor(others, early...) == nil {
		t.Fatal("the venue was given no floor copy to shed")
	}
	describe(t, n, "--metered")
	harness.Within(t, 2*harness.RepairedIn, "the venue has handed on its floor", func() error {
		for _, o := range early {
			if len(harness.Holders(n.Site(venue), o)) > 0 {
				return fmt.Errorf("it still holds %s", o.Name)
			}
		}
		return harness.OnFloor(others, early...)
	})

	// Its riders read the start of a film, and a board that is about to change. Neither may draw any more bytes, in or out.
	film := n.Boxes[0].Publish("clips/late/film.mp4", harness.Noise("film", 8_000_000))
	board := n.Boxes[0].Publish("clips/board.mp4", harness.Noise("board", 1_000_000))
	harness.AwaitVisible(t, n.Site(venue), board, time.Now())
	const rangeBytes = 1 << 18
	const ranges = 4
	for i := range ranges {
		answer := n.Site(venue)[0].Get(film.Name, "Range", fmt.Sprintf("bytes=%d-%d", i*rangeBytes, (i+1)*rangeBytes-1))
		harness.Must(t, answer.Has(http.StatusPartialContent))
	}
	began := time.Now()
	before := n.UplinkBytes(venue)
	harness.AwaitVisible(t, others, board, time.Now())
	late := append(publish(n, "late", *objects, *objectKB*1000), film, n.Boxes[0].Publish(board.Name, harness.Noise("new", 1_000_000)))
	for _, o := range late {
		harness.AwaitVisible(t, others, o, time.Now())
	}
	harness.Must(t, harness.OnFloor(others, late...))

	took := time.Since(began)
	cost := n.UplinkBytes(venue) - before
	const lateBytes = rangeBytes // of the riders' last range, which a hedge may have asked for twice
	allowed := lateBytes + int64(*objects**objectKB*1000)/200 + int64(took.Seconds()*idleBytesPerSecond)
	t.Logf("%d objects of %d KB cost the venue %d bytes in %v", *objects, *objectKB, cost, took.Round(time.Second))
	if cost > allowed {
		t.Errorf("that is over %d", allowed)
	}
	if held := bytesHeld(t, n, film.Name); held > ranges*rangeBytes {
		t.Errorf("a box of the venue has %d bytes of the film, of which its riders read %d", held, ranges*rangeBytes)
	}
}

func TestADownloadIsPacedToTheSpeedThatWasGivenForTheUplink(t *testing.T) {
	n, _ := start(t)
	describe(t, n, "--uplink-mbit", "8", "--metered") // so that it has no floor copy
	film := n.Boxes[0].Publish("clips/film.mp4", harness.Noise("film", 4_000_000))
	harness.AwaitVisible(t, n.Site(venue), n.Boxes[0].Publish("clips/ready", []byte("yes")), time.Now())
	began := time.Now()
	harness.Must(t, n.Site(venue)[0].Get(film.Name).Is(film))
	took := time.Since(began)
	t.Logf("4 s of the uplink's bytes took %v", took)
	if took < 2*time.Second { // a busy machine can only make it longer
		t.Error("that is over twice the speed that was given")
	}
}

func TestASitesSettingsAreCheckedMergedShownAndCleared(t *testing.T) {
	n, _ := start(t)
	expect := func(at *harness.Box, succeeds bool, want string, args ...string) {
		t.Helper()
		said, err := site(t, n, at, args...)
		if (err == nil) != succeeds || !strings.Contains(strings.Join(strings.Fields(said), " "), want) {
			t.Errorf("site %v: %v, and not %q but:\n%s", args, err, want, said)
		}
	}
	var rivals sync.WaitGroup
	rivals.Go(func() { expect(n.Box("s0-0"), true, " metered", venue, "--metered") })
	rivals.Go(func() { expect(n.Box("s1-0"), true, "20", venue, "--uplink-mbit", "20") })
	rivals.Go(func() {
		expect(n.Box("s2-0"), true, "::/48", venue, "--riders", "2001:db8::/48", "--riders", "203.0.113.9")
	})
	rivals.Wait()
	first := n.Boxes[0]
	expect(first, true, "ferry 0 - metered -", "ferry", "--metered", "--new")
	expect(first, false, "add --new", "s33", "--metered")
	expect(first, false, "no site is named", "s33")
	expect(first, false, "must be letters", "a/b", "--metered", "--new")
	expect(first, false, "range of s3's riders", "s1", "--riders", "203.0.113.9/32")
	expect(first, false, "write 10.1.2.0/24", venue, "--riders", "10.1.2.3/24")
	expect(first, false, "is everybody", venue, "--riders", "0.0.0.0/0")
	expect(first, false, "is neither", venue, "--riders", "wifi")
	expect(first, false, "is neither", venue, "--uplink-mbit", "-1")
	expect(first, false, "decimal digits", venue, "--uplink-mbit", "NaN")
	expect(first, false, "unmetered", venue, "--metered", "--unmetered")

	first.Kill()
	first.Start()
	first.AwaitReady()
	expect(first, true, "s3 2 20 metered 203.0.113.9/32 2001:db8::/48")
	harness.Within(t, harness.RepairedIn, "the ledger takes orders again", func() error {
		_, err := site(t, n, first, venue, "--unmetered", "--uplink-mbit", "0", "--riders", "")
		return err
	})
	expect(first, true, "s3 2 - unmetered -", venue)
}
