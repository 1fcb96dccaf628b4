package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestTwoOfThreeVotersGoOnThroughARestartButNotOnAnEarlierSeatUnlessItIsVouchedFor(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2, "--trusted", "1")
	box := n.Box("s1-0")
	other := n.Box("s0-0")
	seat := filepath.Join(box.DataDir, "ledger", "seat")
	n.Box("s2-0").Kill()
	box.Kill()
	earlier, err := os.ReadFile(seat)
	harness.Must(t, err)
	box.Start()
	kept := publishSoon(t, other, "maps/kept")
	harness.AwaitVisible(t, []*harness.Box{box}, kept, time.Now())

	box.Kill()
	harness.Must(t, os.WriteFile(seat, earlier, 0o600))
	box.Start()
	box.AwaitReady()
	harness.Must(t, other.Put("maps/refused", []byte("x")).Refuses(http.StatusServiceUnavailable))
	harness.Must(t, box.Get(kept.Name).Is(kept))

	harness.MustRun(t, "vouch", box.Name, "--dir", n.Dir)
	harness.AwaitVisible(t, []*harness.Box{box}, publishSoon(t, other, "maps/next"), time.Now())
}
