package e2e

import (
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestDevRunsItsDemoStopsItsBoxesAndCarriesOnFromTheSameDirectory(t *testing.T) {
	t.Parallel()
	n := harness.StartDev(t)
	harness.Within(t, harness.VisibleIn, "the demo", func() error {
		return n.Boxes[len(n.Boxes)-1].Get("harborline/index.html").Has(http.StatusOK)
	})
	o := n.Boxes[1].Publish("notes/hello", []byte("Ahoy"))
	if output, err := harness.Run(t, "dev", "--dir", n.Dir); err == nil || !strings.Contains(output, "already running") {
		t.Errorf("a second dev in the same directory: %v\n%s", err, output)
	}
	if output, err := harness.Run(t, "dev", "cut", "--dir", n.Dir, "s0+atlantis"); err == nil || !strings.Contains(output, "atlantis") {
		t.Errorf("cutting off an unknown site: %v\n%s", err, output)
	}

	before := n.Boxes
	n.Boxes[3].Pause()
	n.Stop()
	harness.Must(t, n.Dev.Err())
	for _, b := range before {
		if syscall.Kill(b.PID, 0) == nil {
			t.Errorf("%s outlived dev", b.Name)
		}
	}

	n.StartAgain()
	if n.Boxes[0].URL != before[0].URL {
		t.Errorf("the first box moved from %s to %s", before[0].URL, n.Boxes[0].URL)
	}
	readEverywhere(t, n.Boxes, o)
	n.Boxes[2].Publish("notes/hello", []byte("Ahoy again"))
}

func TestDevStartsAgainWithItsDemoOnANetworkWithOrdinaryBoxes(t *testing.T) {
	t.Parallel()
	n := harness.StartDev(t, "--sites", "4", "--boxes", "2", "--trusted", "1", "--trusted-sites", "3")
	n.Stop()
	n.StartAgain()
	harness.Must(t, n.Box("s3-1").Get("harborline/index.html").Has(http.StatusOK))
}

func TestNoProcessOutlivesAKilledDev(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ties a child's life to its parent's")
	}
	n := harness.Start(t, 3, 1)
	n.Boxes[1].Pause()
	harness.Must(t, syscall.Kill(n.Dev.PID(), syscall.SIGKILL))
	for _, b := range n.Boxes {
		b.AwaitExit()
	}
	argv := n.Boxes[0].Argv
	harness.Within(t, 10*time.Second, "the relay is gone", func() error {
		conn, err := net.Dial("tcp", argv[slices.Index(argv, "--proxy")+1])
		if err != nil {
			return nil
		}
		conn.Close()
		return syscall.EADDRINUSE
	})
}
