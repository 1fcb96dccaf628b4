package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// cureForTwoLedgers is the script that the guide gives for each box of the side that is given up.
func cureForTwoLedgers(t *testing.T) string {
	t.Helper()
	guide, err := os.ReadFile("../../docs/guides/recovery.md")
	harness.Must(t, err)
	_, section, _ := strings.Cut(string(guide), "\n## Two ledgers\n")
	section, _, _ = strings.Cut(section, "\n## ")
	_, script, _ := strings.Cut(section, "```sh\n")
	script, _, found := strings.Cut(script, "```")
	if !found {
		t.Fatal("the guide gives no commands under Two ledgers")
	}
	return script
}

func TestTheGuidesCureForTwoLedgersKeepsWhatBothHad(t *testing.T) {
	t.Parallel()
	cure := cureForTwoLedgers(t)
	n := harness.Start(t, 6, 1)
	old := n.Boxes[0].Publish("maps/old", harness.Noise("old", 5000))
	harness.AwaitVisible(t, n.Boxes, old, time.Now())
	givenUp := harness.Holders(n.Boxes, old) // so that all its copies are on that side
	kept := without(n.Boxes, givenUp...)
	var sites []string
	for _, b := range givenUp {
		sites = append(sites, b.Site)
	}

	for _, b := range n.Boxes {
		b.Kill()
	}
	n.Cut(sites...)
	for _, b := range []*harness.Box{kept[0], givenUp[0]} {
		harness.MustRun(t, "recover", "--force", "--credentials", b.Credentials(), "--data", b.DataDir)
	}
	for _, b := range n.Boxes {
		b.Start()
	}
	for _, b := range n.Boxes {
		b.AwaitReady()
	}

	for _, b := range givenUp {
		b.Kill()
		script := strings.NewReplacer("/var/lib/tidewater", b.DataDir, "/etc/tidewater", b.Credentials()).Replace(cure)
		if output, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
			t.Fatalf("the guide's commands failed on %s: %v: %s", b, err, output)
		}
	}
	n.Heal()
	for _, b := range givenUp {
		b.Start()
	}
	for _, b := range givenUp {
		b.AwaitReady()
	}
	next := publishSoon(t, kept[0], "maps/next")
	harness.AwaitVisible(t, n.Boxes, next, time.Now())
	harness.AwaitVisible(t, n.Boxes, old, time.Now())
	harness.Must(t, harness.OnFloor(n.Boxes, old))
}
