package expect

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestASiteWhoseOnlyBoxCannotWriteItsPackIsNeverWholeAndSparesTheUplink(t *testing.T) {
	disk := harness.Mount(t, 200)
	r := start(t)
	match := r.publish("match/", 18, 30_000)
	for _, b := range r.boxes {
		b.Stop()
	}
	r.startWithoutPack(r.boxes[0], disk)
	before := r.objectBytesSent()
	r.refuses("lapsed", "expect", "match/", "--sites", venue, "--for", "20s", "--wait")
	if sent := r.objectBytesSent() - before; sent > 20*18*30_000 {
		t.Errorf("%.0f bytes were sent for a disk that keeps none", sent)
	}
	disk.Unseal("demand")
	r.expect("match/")
	r.servesInACut(r.boxes[:1], match)
}

func TestSiteMatesHoldThePartOfABoxThatCannotWriteItsPack(t *testing.T) {
	disk := harness.Mount(t, 200)
	r := start(t)
	match := r.publish("match/", 18, 30_000)
	r.boxes[0].Stop()
	r.startWithoutPack(r.boxes[0], disk)
	before := r.objectBytesSent()
	r.must("expect", "match/", "--sites", venue, "--for", "3m", "--wait")
	if sent := r.objectBytesSent() - before; sent > 20*18*30_000 {
		t.Errorf("%.0f bytes were sent for a disk that keeps none", sent)
	}
	r.servesInACut(r.boxes, match)
}

func TestSiteMatesHoldThePartOfABoxWhoseFileSystemHasTurnedReadOnly(t *testing.T) {
	disk := harness.Mount(t, 200)
	r := start(t)
	r.boxes[0].Stop()
	disk.Take(r.boxes[0])
	r.boxes[0].Start()
	r.boxes[0].AwaitReady()
	disk.Abort()
	match := r.publish("match/", 18, 30_000)
	r.must("expect", "match/", "--sites", venue, "--for", "3m", "--wait")
	r.servesInACut(r.boxes[1:], match)
}

func TestAWaitFindsRotThatNoReadHasMet(t *testing.T) {
	r := start(t)
	match := r.publish("match/", 24, mb)
	r.expect("match/")
	rot(t, r.boxes[0])
	r.must("expect", "match/", "--wait")
	r.boxes[0].Kill() // so that it serves nothing from memory
	r.Cut(venue)
	r.boxes[0].Start()
	r.boxes[0].AwaitReady()
	r.serves(r.boxes[:1], match)
}

func TestFilesThatReleasesHaveDroppedCrowdOutNoneOfTheCurrentOne(t *testing.T) {
	r := startSmall(t)
	r.expect("app/")
	var files map[string][]byte
	for build := range 5 {
		files = map[string][]byte{"index.html": fmt.Appendf(nil, "<p>build %d</p>", build)}
		for i := range 16 {
			name := fmt.Sprintf("assets/%d-%d.bin", build, i)
			files[name] = harness.Noise(name, mb)
		}
		r.must("deploy", harness.WriteFolder(t, files), "app")
	}
	r.must("expect", "app/", "--wait")
	r.expect("app/") // nor do they have it refused
	r.Cut(venue)
	for key, content := range files {
		answer := r.boxes[0].Get("app/" + key)
		harness.Must(t, answer.Has(http.StatusOK))
		if string(answer.Body) != string(content) {
			t.Errorf("%s is of another build", key)
		}
	}
}

func TestAStandInKeepsItsCopiesUntilTheBoxThatReturnsHasThem(t *testing.T) {
	disk := harness.Mount(t, 200)
	r := start(t, "--idle-after", "2s")
	r.expect("match/")
	r.boxes[0].Stop()
	match := r.publish("match/", 18, 100_000)
	r.must("expect", "match/", "--wait")
	time.Sleep(3 * time.Second) // nobody reads them
	r.startWithoutPack(r.boxes[0], disk)
	r.Cut(venue)
	time.Sleep(5 * time.Second)
	r.serves(r.boxes, match)
}

func TestWhatIsExpectedOutlastsItsFloorCopiesLeavingAndADrain(t *testing.T) {
	r := start(t)
	r.must("site", venue, "--unmetered")
	var match []harness.Object
	isOnVenuesFloor := func(o harness.Object) bool { return len(harness.Holders(r.boxes, o)) > 0 }
	harness.Within(t, harness.RepairedIn, "a floor copy at the venue", func() error {
		match = append(match, r.publish(fmt.Sprintf("match/%d/", len(match)), 6, mb)...)
		if !slices.ContainsFunc(match, isOnVenuesFloor) {
			return errors.New("it has none")
		}
		return nil
	})
	r.expect("match/")
	r.must("site", venue, "--metered")
	harness.Within(t, 2*harness.RepairedIn, "the floor copies' leaving", func() error {
		if slices.ContainsFunc(match, isOnVenuesFloor) {
			return errors.New("some are left")
		}
		return nil
	})
	r.servesInACut(r.boxes, match)

	r.must("drain", r.boxes[0].Name)
	r.must("expect", "match/", "--wait")
	r.servesInACut(r.boxes[1:], match)
}

func TestABadPackIsFoundAtAStartOrByOneReadAndIsMadeGood(t *testing.T) {
	r := start(t)
	match := r.publish("match/", 24, mb)
	r.expect("match/")
	r.boxes[0].Kill()
	rot(t, r.boxes[0])
	r.boxes[0].Start()
	r.boxes[0].AwaitReady()
	r.must("expect", "match/", "--wait")
	r.servesInACut(r.boxes[:1], match)

	others := r.publish("others/", 24, mb)
	r.expect("others/")
	rot(t, r.boxes[1])
	held := slices.IndexFunc(others, func(o harness.Object) bool { return strings.Contains(r.must("where", o.Name), r.boxes[1].Name) })
	r.serves(r.boxes[1:2], others[held:][:1])
	r.must("expect", "others/", "--wait")
	r.servesInACut(r.boxes, others)
}

func packOf(b *harness.Box) string { return filepath.Join(b.DataDir, "demand", "pack") }

// objectBytesSent adds up what the other sites' boxes have sent of objects.
func (r *rig) objectBytesSent() (sum float64) {
	for _, b := range r.Where(func(b *harness.Box) bool { return b.Site != venue }) {
		_, rest, _ := strings.Cut(string(harness.Do(http.MethodGet, b.AdminURL+"/metrics", nil).Body), `peer_part_bytes_total{part="objects"}`)
		var bytes float64
		_, err := fmt.Sscan(rest, &bytes)
		harness.Must(r.t, err)
		sum += bytes
	}
	return sum
}

// startWithoutPack starts a box that has no demand copies yet, on a disk where every write of one fails.
func (r *rig) startWithoutPack(b *harness.Box, disk *harness.FileSystem) {
	disk.Take(b)
	disk.Seal("demand")
	b.Start()
	b.AwaitReady()
}

// rot flips a bit in each chunk of a box's pack, and in few of its tables.
func rot(t *testing.T, b *harness.Box) {
	path := packOf(b)
	pack, err := os.ReadFile(path)
	harness.Must(t, err)
	for at := 5000; at < len(pack); at += 50_000 {
		pack[at] ^= 1
	}
	harness.Must(t, os.WriteFile(path, pack, 0o600))
}

func TestADiskThatHangsForAWhileInACutLosesNothing(t *testing.T) {
	disk := harness.Mount(t, 200)
	r := start(t)
	hung := r.boxes[0]
	hung.Stop()
	disk.Take(hung)
	hung.Start()
	match := r.publish("match/", 18, 300_000)
	r.expect("match/")
	hung.Stop() // so that it has nothing open, or in memory
	hung.Start()
	hung.AwaitReady()
	r.Cut(venue)
	release := disk.Hang("demand")
	var reads sync.WaitGroup
	for _, o := range match {
		reads.Go(func() { hung.Get(o.Name) })
	}
	reads.Wait()
	release()
	for _, o := range match {
		harness.Within(t, harness.VisibleIn, "a read once the disk answers", func() error { return hung.Get(o.Name).Is(o) })
	}
}
