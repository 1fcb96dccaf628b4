package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"aead.dev/minisign"

	"harborline.example/tidewater/lab/harness"
)

func TestTheLastReleasesUpgradeCommandInstallsThisBuildWithNothingLost(t *testing.T) {
	t.Parallel()
	old := buildCommit(t, formatSix)
	program, err := os.ReadFile(buildRelease(t, "0.1.1"))
	harness.Must(t, err)
	public, private, err := minisign.GenerateKey(nil)
	harness.Must(t, err)
	signed := harness.WriteFolder(t, map[string][]byte{"new": program, "new.minisig": minisign.Sign(private, program)})

	n := harness.StartDevOf(t, old, "--empty", "--sites", "3", "--boxes", "2", "--trusted", "1")
	first := n.Boxes[0]
	for _, b := range n.Boxes {
		b.Argv = append(b.Argv, "--upgrade-key", public.String())
		replace(b, old)
	}
	s := fill(t, old, first)
	ended := make(chan struct{})
	var meanwhile []harness.Object
	go func() {
		defer close(ended)
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute)
		defer cancel()
		said, err := exec.CommandContext(ctx, old, "upgrade", "start", signed+"/new", "--soak", "1s", "--wave", "50%", "--wait", "--dir", n.Dir).CombinedOutput()
		if err != nil || !strings.Contains(string(said), "done: 6 of 6") {
			t.Errorf("the command ended with %v, and said:\n%s", err, said)
		}
	}()
	for i := 0; !isClosed(ended); i++ {
		name := fmt.Sprint("news/", i)
		if a := n.Box(fmt.Sprintf("s%d-0", i%3)).Put(name, []byte(name)); a.Status == http.StatusCreated {
			meanwhile = append(meanwhile, a.Published(name, []byte(name)))
		}
		time.Sleep(300 * time.Millisecond)
	}
	awaitStatus(t, first, "0.1.1 on 6 of 6 boxes")

	// The installed program is still the old one, which must go on starting the new one once the disks are beyond it.
	each(n.Boxes, (*harness.Box).Stop)
	for _, b := range n.Boxes {
		endProbation(t, b)
	}
	for range 2 {
		each(n.Boxes, (*harness.Box).Start, (*harness.Box).AwaitReady)
		awaitFinished(t, first)
		s.check(t, n)
		for i, o := range meanwhile {
			harness.Must(t, n.Boxes[i%len(n.Boxes)].Get(o.Name).Is(o))
		}
		each(n.Boxes, (*harness.Box).Stop)
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// endProbation does for a stopped box what ten minutes would.
func endProbation(t *testing.T, b *harness.Box) {
	path := filepath.Join(b.Credentials(), "programs", "state.json")
	state, err := os.ReadFile(path)
	harness.Must(t, err)
	harness.Must(t, os.WriteFile(path, bytes.Replace(state, []byte(`"on_probation":true`), []byte(`"on_probation":false`), 1), 0o600))
}
