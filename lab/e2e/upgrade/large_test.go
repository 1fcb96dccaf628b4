package upgrade

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestALargeVersionIsRefusedWithItsReasonUntilEveryBoxIsUpgraded(t *testing.T) {
	t.Parallel()
	current := harness.SmallPartsBinary(t)
	n := harness.StartOf(t, buildCommit(t, formatFive), 3, 1)
	first := n.Boxes[0]
	file := filepath.Join(t.TempDir(), "film")
	harness.Must(t, os.WriteFile(file, harness.Noise("film", 2_000_000), 0o644))
	put := func() (string, error) {
		return harness.Run(t, "put", "films/match", file, "--url", first.URL, "--token", first.Token)
	}
	replace(first, current)
	harness.Within(t, 2*harness.RepairedIn, "the refusal gives its reason", func() error {
		out, err := put()
		if err == nil {
			t.Fatalf("beside the old build, put said: %s", out)
		}
		if !strings.Contains(out, "until every box has been upgraded") {
			return err
		}
		return nil
	})
	harness.Within(t, 2*harness.RepairedIn, "an abort finds no such upload", func() error {
		return first.Delete("-/uploads/films/abc").Refuses(http.StatusNotFound)
	})
	for _, b := range n.Boxes[1:] {
		replace(b, current)
	}
	harness.Within(t, 2*harness.RepairedIn, "it is saved", func() error {
		_, err := put()
		return err
	})
}
