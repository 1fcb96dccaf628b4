//go:build faults

package faults

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/faults/thief"
	"harborline.example/tidewater/lab/harness"
)

// All three holders of some versions are stolen at once. The judge allows for one thief, so this checks the bytes itself.
func TestTrustedHoldersServeAndRebuildVersionsWhoseHoldersWereAllStolen(t *testing.T) {
	t.Parallel()
	tr := newTrial(t, 4, 3, "--trusted", "1")
	trusted := tr.Where(func(b *harness.Box) bool { return !b.Ordinary })
	var all, taken []harness.Object
	var stolen []*harness.Box
	byFloor := map[string][]harness.Object{}
	for i := 0; len(taken) < 3; i++ {
		name := fmt.Sprint("kept/", i)
		o := trusted[i%len(trusted)].Publish(name, harness.Noise(name, []int{3000, 700_000, 3000}[i%3]))
		all = append(all, o)
		stolen = harness.Holders(tr.Boxes, o)
		if len(stolen) == judge.FloorBoxes && len(harness.Holders(trusted, o)) == 0 {
			taken = append(byFloor[fmt.Sprint(stolen)], o)
			byFloor[fmt.Sprint(stolen)] = taken
		}
	}
	for _, b := range stolen {
		b.Kill()
	}
	for _, b := range stolen {
		harness.Must(t, os.RemoveAll(floorOf(b)))
		listener, dial := tr.takeUplink(b)
		th, err := thief.Start(thief.Config{CredentialsDir: flagOf(b, "--credentials"), DataDir: b.DataDir, Listener: listener, Dial: dial})
		harness.Must(t, err)
		t.Cleanup(func() { harness.Must(t, th.Stop()) })
	}
	t.Logf("%v were stolen, with every floor copy of %d versions of %d", stolen, len(taken), len(all))

	honest := without(tr.Boxes, stolen...)
	var reads sync.WaitGroup
	for _, b := range honest {
		for _, o := range taken[:2] { // nobody reads the third, so trusted holders must find it out by themselves
			reads.Go(func() {
				began := time.Now()
				if err := b.Get(o.Name).Is(o); err != nil {
					t.Errorf("at %s: %v", b, err)
				}
				t.Logf("%s served %s in %v", b, o.Name, time.Since(began).Round(time.Millisecond))
			})
		}
	}
	reads.Wait()
	harness.Within(t, 3*judge.RepairedIn, "floors on honest boxes", func() error { return harness.OnFloor(honest, all...) })
	harness.Within(t, judge.RepairedIn, "the thieves' names", func() error {
		status, _ := harness.Run(t, "status", "--admin-url", trusted[0].AdminURL, "--token", trusted[0].Token)
		if !strings.Contains(status, fmt.Sprintf("%s, %s, %s claimed floor copies", stolen[0], stolen[1], stolen[2])) {
			return errors.New(status)
		}
		return nil
	})
}
