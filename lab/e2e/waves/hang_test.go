//go:build faults

package waves

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/upgrade/launch"
	"harborline.example/tidewater/lab/harness"
)

// This takes six minutes, since it waits out a trial's time twice.
func TestAProgramOnProbationIsTakenBackOnlyOnceItHangs(t *testing.T) {
	t.Parallel()
	public, private := newKey(t)
	n := &network{Network: harness.Start(t, 3, 2, "--trusted", "1"), t: t, key: private}
	b := n.Box("s1-1")
	b.Stop()
	b.Argv = append(b.Argv, "--upgrade-key", public.String())
	b.Start()
	b.AwaitReady()
	pidFile := t.TempDir() + "/pid"
	program := fmt.Appendf(nil, "#!/bin/sh\necho $$ >%s\nexec %s \"$@\"\n", pidFile, harness.Binary(t))
	said, _ := n.upgradeTo(program, private)
	if !strings.Contains(said, "done: 1 of 6") {
		t.Fatal("the box was not upgraded")
	}
	time.Sleep(launch.TrialTime + 20*time.Second)
	n.awaitAllOn(program)
	harness.Must(t, exec.Command("sh", "-c", "kill -STOP $(cat "+pidFile+")").Run())
	harness.Within(t, launch.TakeBackTime, "status says that it went back", func() error {
		said, _ := harness.Run(t, "status", "--dir", n.Dir)
		if !strings.Contains(said, "STOPPED") || !strings.Contains(said, "it hung") {
			return errors.New(said)
		}
		return nil
	})
	n.awaitAllOn(nil)
}
