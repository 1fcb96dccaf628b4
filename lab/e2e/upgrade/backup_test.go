package upgrade

import (
	"fmt"
	"net/http"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

// No build before format 4 made backups.
func TestABackupOfEachEarlierFormatIsRestoredWhole(t *testing.T) {
	t.Parallel()
	for format, commit := range map[int]string{4: formatFour, 5: formatFive, 6: formatSix} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			restoreBackupOf(t, buildCommit(t, commit))
		})
	}
}

func restoreBackupOf(t *testing.T, old string) {
	n := harness.StartDevOf(t, old, "--empty", "--sites", "3", "--boxes", "2")
	first := n.Boxes[0]
	s := fill(t, old, first)
	runWith(t, old, first, "bucket", "paid", "--private")
	runWith(t, old, first, "bucket", "app", "--host", "app.example")
	store := t.TempDir()
	for _, release := range []string{"first", "second"} {
		runWith(t, old, first, "deploy", page(t, release), "app")
		runWith(t, old, first, "backup", store)
	}
	n.Stop()
	for _, b := range n.Boxes {
		b.Wipe()
	}

	harness.MustRun(t, "restore", store, "--check")
	harness.MustRun(t, "restore", store, "--credentials", first.Credentials(), "--data", first.DataDir, "--force")
	n.StartAgainOf(harness.Binary(t))
	runWith(t, harness.Binary(t), n.Boxes[0], "restore", store)
	runWith(t, harness.Binary(t), n.Boxes[0], "confirm-recovery")
	s.check(t, n)
	harness.Must(t, n.Boxes[1].Get("paid/film").Refuses(http.StatusUnauthorized))
	awaitPage(t, n.Boxes[1], "second")

	runWith(t, harness.Binary(t), n.Boxes[0], "backup", store)
	harness.MustRun(t, "restore", store, "--check")
}
