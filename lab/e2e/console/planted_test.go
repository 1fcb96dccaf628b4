package console_test

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// Each of these harms one box, in a way that only that box can notice.

// fill starts a box again with less disk than it has floor copies.
func fill(t *testing.T, b *harness.Box) {
	holdOne(t, b, 2<<20)
	b.Kill()
	b.Argv = append(b.Argv, "--disk-mb", "1")
	b.Start()
	b.AwaitReady()
}

// breakDisk has a floor copy give errors, as one on a bad sector does.
func breakDisk(t *testing.T, n *harness.Network, b *harness.Box) {
	file := b.FloorFile(holdOne(t, b, 1<<20).Bytes)
	harness.Must(t, os.Remove(file))
	harness.Must(t, os.Mkdir(file, 0o755))
	harness.Must(t, os.Mkdir(file+"/lost", 0o755))
	harness.Run(t, "fsck", "--admin-url", b.AdminURL, "--token", n.Token) // which fails, having found it
}

// failReads asks a box for a version that it can't have.
func failReads(t *testing.T, b *harness.Box, times int) {
	for range times {
		harness.Must(t, b.Get("harborline/index.html", "Tidewater-Min-Version", "999999999").Has(http.StatusServiceUnavailable))
	}
}

// holdOne publishes until a box has the floor copy of something. A box that has more than its share must wait its turn.
func holdOne(t *testing.T, b *harness.Box, size int) harness.Object {
	for i := range 100 {
		name := fmt.Sprint("planted/", b.Name, "/", i)
		if o := b.Publish(name, harness.Noise(name, size)); b.FloorFile(o.Bytes) != "" {
			return o
		}
	}
	t.Fatalf("%s takes no floor copies", b)
	return harness.Object{}
}

func TestEveryPlantedFaultIsOnTheFirstPageAndInTheStatus(t *testing.T) {
	t.Parallel()
	harness.Chromium(t)
	n := harness.Start(t, 7, 2)
	b := open(t, n.Console)
	b.until("all is well", `count('#findings .well') == 1`)
	breakDisk(t, n, n.Box("s2-1"))
	n.Box("s3-1").SetClock(10 * time.Minute)
	// These two come last, since they mend themselves after half a minute.
	fill(t, n.Box("s1-1"))
	failReads(t, n.Box("s4-1"), 3)
	n.Box("s5-1").Kill()
	n.Cut("s6")

	faults := []string{
		"s6 is cut off or down", "s2-1, at s2, has a sick disk", "s4-1, at s4, is failing requests",
		"s5-1, at s5, doesn't answer", "s1-1, at s1, is full", "s3-1, at s3, has a wrong clock",
	}
	inOrder := strings.Join(faults, ".*")
	b.until("all six are listed, worst first", fmt.Sprintf("new RegExp(%q).test(text('#findings'))", inOrder))
	status := harness.MustRun(t, "status", "--dir", n.Dir, "--box", "s0-0")
	b.until("the site with no fault is not blamed", `count('#grid .well[data-site=s0]') == 1`)
	b.until("the cut-off site is not taken for free of errors", `text('#errors b') == 'Unknown' && text('#errors p').includes('1 site silent')`)
	b.click(`[data-kind=wrong-clock] h3 a`)
	b.until("a click leads to the box's clock and version", `/^s3-1clock 10 min fast.*\+10 min.*(devel|\d\.\d)/.test(text('#boxes tbody tr'))`)

	for _, fault := range append(faults, "on 11 of 14 boxes", "3 not heard from: s5-1, s6-0, s6-1") {
		if !strings.Contains(status, fault) {
			t.Errorf("the status lacks %q:\n%s", fault, status)
		}
	}
	harness.Within(t, time.Minute, "the cut-off site blames itself", func() error {
		if status := harness.MustRun(t, "status", "--dir", n.Dir, "--box", "s6-0"); !strings.Contains(status, "s6 is cut off from 6 other sites") {
			return fmt.Errorf("its status is:\n%s", status)
		}
		return nil
	})
}
