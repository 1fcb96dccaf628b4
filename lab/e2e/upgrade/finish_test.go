package upgrade

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// surveyTime lets the leader look at the boxes' builds.
const surveyTime = 3 * time.Second

func TestAFinishedUpgradeShutsOutAnOldBoxUntilItIsUpgradedToo(t *testing.T) {
	t.Parallel()
	current := harness.Binary(t)
	n := harness.StartDevOf(t, buildCommit(t, formatSix), "--empty", "--sites", "3", "--boxes", "2", "--trusted", "1")
	laggard := n.Box("s2-1")
	var before harness.Object
	for i := 0; before.Name == "" || laggard.FloorFile(before.Bytes) == ""; i++ { // once it is shut out, it can serve only what it holds
		before = n.Boxes[0].Publish(fmt.Sprint("boards/", i), fmt.Append(nil, "before ", i))
	}
	harness.AwaitVisible(t, n.Boxes, before, time.Now())

	for _, b := range n.Where(func(b *harness.Box) bool { return b != laggard }) {
		if b.Name == "s2-0" {
			if out, err := command(t, n.Boxes[0], "upgrade", "finish"); err == nil || !strings.Contains(out, b.Name) {
				t.Fatalf("with an old voter, upgrade finish said: %s", out)
			}
		}
		replace(b, current)
	}
	time.Sleep(surveyTime)
	if upgrading, err := isUpgrading(n.Boxes[0]); err != nil || !upgrading {
		t.Fatalf("the upgrade has ended by itself, though %s runs the old build: %v", laggard, err)
	}
	runWith(t, current, n.Boxes[0], "upgrade", "finish")

	after := n.Boxes[0].Publish(before.Name, []byte("after"))
	harness.Within(t, 2*harness.VisibleIn, "the old box marks what it has as stale", func() error {
		a := laggard.Get(before.Name)
		if a.Version() == after.Version {
			t.Fatal("the old box has applied an entry of the new format")
		}
		if a.Header.Get("Tidewater-Stale") == "" {
			return fmt.Errorf("%s: %d, with %v", a.Request, a.Status, a.Header)
		}
		return nil
	})
	replace(laggard, current)
	harness.AwaitVisible(t, n.Boxes, after, time.Now())
	harness.Within(t, harness.RepairedIn, "both versions are on their floors", func() error { return harness.OnFloor(n.Boxes, before, after) })
}
