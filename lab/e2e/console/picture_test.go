//go:build measure

package console_test

import (
	"flag"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

var age = flag.Duration("age", time.Hour, "how much history the first picture has")

// TestPicture takes the documents' pictures: go test -tags measure -timeout 2h -run Picture ./lab/e2e/console
func TestPicture(t *testing.T) {
	n := harness.StartDev(t, "--sites", "8", "--boxes", "3", "--idle-after", "20s")
	b := open(t, n.Console+"/#view=objects")
	time.Sleep(105 * time.Second) // the train makes five calls
	b.click(`[data-site=s7] .core`)
	b.click(`#crowd`)
	b.click(`[data-site=s7] .core`)
	time.Sleep(14 * time.Second)
	b.save("../../../docs/console-object.png")

	b.click(`nav [data-view=overview]`)
	time.Sleep(*age / 2)
	n.Cut("s4")
	time.Sleep(*age / 8)
	n.Heal()
	time.Sleep(*age / 4)
	breakDisk(t, n, n.Box("s2-1"))
	n.Box("s5-2").SetClock(10 * time.Minute)
	time.Sleep(*age / 8)
	n.Cut("s7")
	time.Sleep(time.Minute)
	b.save("../../../docs/console.png")
}
