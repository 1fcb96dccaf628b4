package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestRevokingASilentBoxLosesNoFileThatARecoveryGaveUp(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 6, 1)
	kept := n.Boxes[:3]
	lost := n.Boxes[3:]
	harness.AwaitVisible(t, n.Boxes, n.Boxes[0].Publish("maps/empty", nil), time.Now())
	for _, b := range n.Boxes {
		b.Kill()
	}
	n.Cut(lost[0].Site, lost[1].Site, lost[2].Site)
	recoverOn(t, kept[0])
	recoverOn(t, lost[0])
	for _, b := range n.Boxes {
		b.Start()
	}
	for _, b := range n.Boxes {
		b.AwaitReady()
	}
	theirs := publishSoon(t, lost[0], "maps/theirs")
	publishSoon(t, kept[0], "maps/ours")
	for _, b := range lost {
		b.Kill()
	}

	at := []string{"--dir", n.Dir, "--box", kept[0].Name}
	said, err := harness.Run(t, append([]string{"revoke", lost[0].Name}, at...)...)
	if err == nil || !strings.Contains(said+err.Error(), "confirm-recovery") {
		t.Fatalf("before the recovery was confirmed, revoking a silent box gave %q, %v", said, err)
	}
	harness.MustRun(t, append([]string{"confirm-recovery"}, at...)...)
	harness.MustRun(t, append([]string{"revoke", lost[0].Name}, at...)...)

	heir := kept[2] // in the place of a new box
	heir.Stop()
	harness.Must(t, os.RemoveAll(heir.DataDir))
	harness.Must(t, os.Rename(lost[0].DataDir, heir.DataDir))
	script := strings.ReplaceAll(scriptOf(t, "lost-and-found.md", "A revoked box's files"), "/var/lib/tidewater", heir.DataDir)
	if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		t.Fatalf("the guide's commands failed: %v: %s", err, out)
	}
	heir.Start()
	heir.AwaitReady()
	harness.Within(t, 3*time.Minute, "its file is adopted", func() error { return adopted(kept, theirs) })
}
