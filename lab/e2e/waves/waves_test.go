// Package waves upgrades real boxes by one command, under load.
package waves

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"aead.dev/minisign"

	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/upgrade/launch"
	"harborline.example/tidewater/lab/harness"
)

var (
	sites       = flag.Int("sites", 3, "how many sites to upgrade")
	boxes       = flag.Int("boxes", 2, "how many boxes each has, of which one is trusted")
	everyBox    = flag.Bool("every-box", false, "give every box the key, and not only those of one site")
	killSteward = flag.Bool("kill-steward", false, "kill the conductor in mid-upgrade, and start it again")
)

func TestMain(m *testing.M) { harness.Main(m) }

const patience = 2 * time.Minute

type network struct {
	*harness.Network
	t   *testing.T
	key minisign.PrivateKey
	// keyed are the boxes that have it.
	keyed []*harness.Box
}

func newKey(t *testing.T) (minisign.PublicKey, minisign.PrivateKey) {
	public, private, err := minisign.GenerateKey(nil)
	harness.Must(t, err)
	return public, private
}

// start gives boxes the key, and has riders read until the test ends. A rider whose box fails it tries one site-mate.
func start(t *testing.T) *network {
	t.Parallel()
	public, private := newKey(t)
	n := &network{Network: harness.Start(t, *sites, *boxes, "--trusted", "1"), t: t, key: private}
	n.keyed = n.Where(func(b *harness.Box) bool { return *everyBox || b.Site == "s1" })
	for _, b := range n.keyed {
		b.Stop()
		b.Argv = append(b.Argv, "--upgrade-key", public.String())
		b.Start()
		b.AwaitReady()
	}
	var objects []harness.Object
	for i := range len(n.Boxes) * len(n.Boxes) / 2 {
		objects = append(objects, n.Boxes[0].Publish(fmt.Sprint("maps/", i), harness.Noise(fmt.Sprint(i), 5000)))
	}
	harness.AwaitVisible(t, n.Boxes, objects[len(objects)-1], time.Now())
	var riders sync.WaitGroup
	var reads, failovers atomic.Int64
	t.Cleanup(func() {
		riders.Wait()
		t.Logf("%d reads, of which %d went on to a site-mate", reads.Load(), failovers.Load())
	})
	for _, b := range n.Boxes {
		mate := n.Where(func(other *harness.Box) bool { return other.Site == b.Site && other != b })[0]
		riders.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				o := objects[rand.IntN(len(objects))]
				reads.Add(1)
				first := b.Get(o.Name).Is(o)
				if first == nil {
					continue
				}
				failovers.Add(1)
				if err := mate.Get(o.Name).Is(o); err != nil {
					t.Errorf("%s: %v, and then %s: %v", b, first, mate, err)
				}
			}
		})
	}
	return n
}

// publishUntil publishes at the trusted boxes in turn. What was acknowledged must be there in the end.
func (n *network) publishUntil(ended <-chan struct{}) {
	trusted := n.Where(func(b *harness.Box) bool { return !b.Ordinary })
	var saved []harness.Object
	for i := 0; ; i++ {
		select {
		case <-time.After(300 * time.Millisecond):
		case <-ended:
			n.t.Logf("%d of %d publishes were acknowledged, each at one try", len(saved), i)
			for _, o := range saved {
				harness.AwaitVisible(n.t, trusted[:1], o, time.Now())
			}
			return
		}
		name := fmt.Sprint("boards/", i)
		answer := trusted[i%len(trusted)].Put(name, []byte(name))
		if answer.Has(http.StatusCreated) == nil {
			saved = append(saved, answer.Published(name, []byte(name)))
		}
	}
}

// upgradeTo signs a program, orders it, and waits for the end.
func (n *network) upgradeTo(program []byte, key minisign.PrivateKey) (string, error) {
	dir := harness.WriteFolder(n.t, map[string][]byte{"new": program, "new.minisig": minisign.Sign(key, program)})
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Duration(len(n.Boxes))*patience/2)
	defer cancel()
	said, err := exec.CommandContext(ctx, harness.Binary(n.t), "upgrade", "start", dir+"/new", "--wave", "20%", "--wait", "--dir", n.Dir).CombinedOutput()
	n.t.Logf("it said:\n%s", said)
	return string(said), err
}

// awaitAllOn waits until every box is well. Those with the key must be on a program or, for nil, on the installed one.
func (n *network) awaitAllOn(program []byte) {
	n.t.Helper()
	want := ""
	if program != nil {
		want = launch.Digest(program)
	}
	harness.Within(n.t, patience, "every box is well on the right program", func() error {
		var status struct{ Members []diagnosis.Box }
		err := n.Boxes[0].Admin("/v1/status", &status)
		for _, m := range status.Members {
			if h := m.Health; h == nil || !h.Ready || h.Upgrade != nil && (h.Upgrade.Program != want || h.Upgrade.IsOnTrial) {
				return fmt.Errorf("%s says %+v", m.Name, h)
			}
		}
		return err
	})
}

func (n *network) newProgram(mark string) []byte {
	program, err := os.ReadFile(harness.Binary(n.t))
	harness.Must(n.t, err)
	return append(program, mark...)
}

func TestOneCommandUpgradesEveryBoxThatHasTheKeyWithNoFailedRead(t *testing.T) {
	n := start(t)
	program := n.newProgram("next")
	var faults sync.WaitGroup
	if *killSteward {
		faults.Go(n.killConductor)
	}
	var said string
	var err error
	ended := make(chan struct{})
	faults.Go(func() {
		said, err = n.upgradeTo(program, n.key)
		close(ended)
	})
	n.publishUntil(ended)
	faults.Wait()
	if (err == nil) != *everyBox || *everyBox == strings.Contains(said, "these have no --upgrade-key: s0-0") {
		t.Errorf("it must fail if, and only if, it leaves boxes out: %v", err)
	}
	n.awaitAllOn(program)
	if said := harness.MustRun(t, "status", "--dir", n.Dir); !strings.Contains(said, fmt.Sprintf("done: %d of %d boxes", len(n.keyed), len(n.Boxes))) {
		t.Errorf("status says:\n%s", said)
	}
	// A box that is started again by its usual command runs the new program: once its probation is over, with no parent.
	b := n.keyed[1]
	b.Stop()
	b.Start()
	b.AwaitReady()
	n.awaitAllOn(program)
	b.Stop()
	endProbation(t, b)
	b.Start()
	b.AwaitReady()
	runs, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", b.PID))
	if err != nil || !strings.HasSuffix(runs, launch.Digest(program)) {
		t.Errorf("after a restart %s runs %s: %v", b, runs, err)
	}
}

// endProbation does for a stopped box what ten minutes would.
func endProbation(t *testing.T, b *harness.Box) {
	path := filepath.Join(b.Argv[slices.Index(b.Argv, "--credentials")+1], "programs", "state.json")
	state, err := os.ReadFile(path)
	harness.Must(t, err)
	harness.Must(t, os.WriteFile(path, bytes.Replace(state, []byte(`"on_probation":true`), []byte(`"on_probation":false`), 1), 0o600))
}

// killConductor kills the first box that is seen to have named a wave. Riders there go to a site-mate, unless that is changing.
func (n *network) killConductor() {
	for ; n.t.Context().Err() == nil; time.Sleep(time.Second) {
		at := slices.IndexFunc(n.Boxes, func(b *harness.Box) bool {
			log, _ := os.ReadFile(b.Log)
			return strings.Contains(string(log), "the upgrade has moved on")
		})
		if at >= 0 {
			n.Boxes[at].Kill()
			time.Sleep(20 * time.Second)
			n.Boxes[at].Start()
			return
		}
	}
}

func TestAProgramThatCrashesOrIsNotSignedStopsAtTheFirstWave(t *testing.T) {
	n := start(t)
	_, stranger := newKey(t)
	harm := t.TempDir() + "/harm"
	for _, attempt := range []struct {
		program []byte
		key     minisign.PrivateKey
		why     string
	}{
		{program: []byte("#!/bin/sh\ntouch " + harm + "\n"), key: stranger, why: "has not signed"},
		{program: []byte("#!/bin/sh\nkill -SEGV $$\n"), key: n.key, why: "segmentation fault"},
		{program: []byte("no program at all"), key: n.key, why: "could not be started"},
	} {
		said, err := n.upgradeTo(attempt.program, attempt.key)
		if err == nil || !strings.Contains(said, "STOPPED at wave 1, after 0 of") || !strings.Contains(said, attempt.why) {
			t.Errorf("want a stop at the first wave, for %q: %v", attempt.why, err)
		}
		n.awaitAllOn(nil)
	}
	if _, err := os.Stat(harm); err == nil {
		t.Error("a program that was not signed has run")
	}
}

func TestAProgramThatCrashesSoonAfterItsTrialIsTakenBackAndStatusSaysSo(t *testing.T) {
	crashOnProbation(t, false)
}

func TestAProgramThatCrashesOnProbationIsTakenBackThoughItsBoxHasBeenRestarted(t *testing.T) {
	crashOnProbation(t, true)
}

func crashOnProbation(t *testing.T, isRestarted bool) {
	t.Parallel()
	public, private := newKey(t)
	n := &network{Network: harness.Start(t, 3, 2, "--trusted", "1"), t: t, key: private}
	b := n.Box("s1-1")
	b.Stop()
	b.Argv = append(b.Argv, "--upgrade-key", public.String())
	b.Start()
	b.AwaitReady()
	pidFile := t.TempDir() + "/pid"
	said, _ := n.upgradeTo(fmt.Appendf(nil, "#!/bin/sh\necho $$ >%s\nexec %s \"$@\"\n", pidFile, harness.Binary(t)), private)
	if !strings.Contains(said, "done: 1 of 6") {
		t.Fatal("the box was not upgraded")
	}
	if isRestarted {
		b.Stop()
		b.Start()
		b.AwaitReady()
	}
	harness.Must(t, exec.Command("sh", "-c", "kill -KILL $(cat "+pidFile+")").Run())
	n.awaitAllOn(nil)
	harness.Within(t, patience, "status says so", func() error {
		said, _ := harness.Run(t, "status", "--dir", n.Dir)
		if !strings.Contains(said, "STOPPED") || !strings.Contains(said, "s1-1 runs the program that it had: it ended soon after its trial") {
			return errors.New(said)
		}
		return nil
	})
}
