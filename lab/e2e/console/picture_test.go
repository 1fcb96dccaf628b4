//go:build measure

package console_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// TestPicture takes the README's picture: go test -tags measure -run Picture ./lab/e2e/console
func TestPicture(t *testing.T) {
	n := harness.StartDev(t, "--sites", "8", "--boxes", "3", "--idle-after", "20s")
	b := open(t, n.Console)
	time.Sleep(105 * time.Second) // the train makes five calls
	b.click(`[data-site=s7] .core`)
	b.click(`#crowd`)
	b.click(`[data-site=s7] .core`)
	time.Sleep(14 * time.Second)
	b.save("../../../docs/console.png")
}
