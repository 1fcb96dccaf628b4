package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// scriptOf is the first script that a guide gives under a heading.
func scriptOf(t *testing.T, file, heading string) string {
	t.Helper()
	guide, err := os.ReadFile("../../docs/guides/" + file)
	harness.Must(t, err)
	_, section, _ := strings.Cut(string(guide), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	_, script, _ := strings.Cut(section, "```sh\n")
	script, _, found := strings.Cut(script, "```")
	if !found {
		t.Fatalf("%s gives no commands under %s", file, heading)
	}
	return script
}

func recoverOn(t *testing.T, b *harness.Box, flags ...string) string {
	t.Helper()
	return harness.MustRun(t, append([]string{"recover", "--force", "--credentials", b.Credentials(), "--data", b.DataDir}, flags...)...)
}

// adopted checks that lost+found has an object's bytes, under its name, and nothing else, and that they have their floor.
func adopted(boxes []*harness.Box, o harness.Object) error {
	found, err := boxes[0].LostAndFound()
	if err != nil {
		return err
	}
	if len(found) != 1 || found[0].MeantFor != o.Name || !bytes.Equal(found[0].Bytes, o.Bytes) {
		return fmt.Errorf("lost+found has %d files, and not just %s", len(found), o.Name)
	}
	return harness.OnFloor(boxes, o)
}

func TestTheGuidesCureForTwoLedgersKeepsWhatBothHad(t *testing.T) {
	t.Parallel()
	t.Run("by one more recovery", func(t *testing.T) { giveALedgerUp(t, true) })
	t.Run("box by box", func(t *testing.T) { giveALedgerUp(t, false) })
}

func giveALedgerUp(t *testing.T, byRecovery bool) {
	t.Parallel()
	cure := scriptOf(t, "recovery.md", "Two ledgers")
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
		if said := recoverOn(t, b); !strings.Contains(said, "revoked") || !strings.Contains(said, "--private") {
			t.Errorf("a recovery must say that it gives orders up too: %s", said)
		}
	}
	for _, b := range n.Boxes {
		b.Start()
	}
	for _, b := range n.Boxes {
		b.AwaitReady()
	}
	theirs := publishSoon(t, givenUp[0], "maps/theirs")
	harness.AwaitVisible(t, givenUp, theirs, time.Now())
	n.Heal()

	if byRecovery {
		kept[0].Stop()
		recoverOn(t, kept[0], "--epoch", "2")
		kept[0].Start()
	} else {
		for _, b := range givenUp {
			b.Kill()
			script := strings.NewReplacer("/var/lib/tidewater", b.DataDir, "/etc/tidewater", b.Credentials()).Replace(cure)
			if output, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
				t.Fatalf("the guide's commands failed on %s: %v: %s", b, err, output)
			}
		}
		for _, b := range givenUp {
			b.Start()
		}
	}
	harness.Within(t, harness.RepairedIn, "what was given up is adopted", func() error { return adopted(n.Boxes, theirs) })
	next := publishSoon(t, kept[0], "maps/next")
	harness.AwaitVisible(t, n.Boxes, next, time.Now())
	harness.AwaitVisible(t, n.Boxes, old, time.Now())
	harness.Must(t, harness.OnFloor(n.Boxes, old))
}
