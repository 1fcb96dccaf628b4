package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// drain asks a box to leave, and gives the answer when it comes.
func drain(b *harness.Box) <-chan harness.Answer {
	answer := make(chan harness.Answer, 1)
	go func() {
		answer <- harness.Do(http.MethodPost, b.AdminURL+"/v1/drain/"+b.Name, nil, "Authorization", "Bearer "+b.Token)
	}()
	return answer
}

func TestDrainsUnderLoadFailNoReadAndNeverBreakTheFloor(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2, "--idle-after", idleAfter)
	acknowledged, stop := busy(t, n)
	for _, o := range publishSome(n.Boxes, "maps", 30, 200_000) {
		acknowledged.add(o)
	}
	// The first is the founder, which leads the ledger. One box is left in each site.
	for _, name := range []string{"s0-0", "s1-1", "s2-0"} {
		leaving := n.Box(name)
		all := n.Live()
		stopWatching := every(t, 50*time.Millisecond, func() error { return harness.OnFloor(all, acknowledged.soFar()...) })
		time.Sleep(2 * time.Second)
		harness.MustRun(t, "drain", name, "--dir", n.Dir)
		harness.Must(t, harness.OnFloor(without(all, leaving), acknowledged.soFar()...))
		harness.Must(t, harness.Do(http.MethodGet, leaving.AdminURL+"/readyz", nil).Refuses(http.StatusServiceUnavailable))
		leaving.Kill()
		stopWatching()
		leaving.Wipe()
	}
	stop()

	readEverywhere(t, n.Live(), n.Live()[0].Publish("boards/after", []byte("three boxes left")))
	nothingWasLost(t, n.Live(), acknowledged.soFar())
}

func TestAnOrdinaryBoxIsDrainedWithAMaintainersToken(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2, "--trusted", "1")
	trusted := n.Box("s0-0")
	leaving := n.Box("s1-1")
	saved := publishSome([]*harness.Box{trusted}, "maps", 30, 200_000)
	made := harness.MustRun(t, "token", "create", "--role", "observer", "--maintains", leaving.Name, "--dir", n.Dir, "--box", trusted.Name)
	token := regexp.MustCompile(`TIDEWATER_TOKEN=(\S+)`).FindStringSubmatch(made)[1]
	harness.Within(t, harness.VisibleIn, "the box knows the token", func() error {
		return harness.Do(http.MethodGet, leaving.AdminURL+"/v1/health", nil, "Authorization", "Bearer "+token).Has(http.StatusOK)
	})

	harness.MustRun(t, "drain", leaving.Name, "--admin-url", leaving.AdminURL, "--token", token)
	harness.Must(t, harness.OnFloor(without(n.Boxes, leaving), saved...))
	harness.Must(t, harness.Do(http.MethodGet, leaving.AdminURL+"/readyz", nil).Refuses(http.StatusServiceUnavailable))
}

func TestADrainOrderedAtAnotherBoxShowsProgressAndOutlastsARestartAndDevThenStartsAgain(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2, "--trusted", "1")
	leaving := n.Box("s1-1")
	saved := publishSome(n.Boxes[:1], "maps", 30, 200_000)
	// With these away its copies have nowhere to go, so the drain can't end early.
	away := []*harness.Box{n.Box("s0-1"), n.Box("s1-0"), n.Box("s2-1")}
	thaw := harness.Freeze(t, away)
	ended := make(chan string, 1)
	go func() {
		output, _ := exec.CommandContext(t.Context(), harness.Binary(t), "drain", leaving.Name, "--dir", n.Dir).CombinedOutput()
		ended <- string(output)
	}()
	awaitDraining(t, n, leaving)
	time.Sleep(5 * time.Second)
	leaving.Kill()
	leaving.Start()
	thaw()
	if output := <-ended; !strings.Contains(output, "to go") || !strings.Contains(output, "has left") {
		t.Fatalf("the drain said:\n%s", output)
	}
	harness.Must(t, harness.OnFloor(without(n.Boxes, leaving), saved...))

	n.Stop()
	n.StartAgain()
	if len(n.Boxes) != 5 {
		t.Errorf("cluster.json lists %v", n.Boxes)
	}
	readEverywhere(t, n.Boxes, saved[0])
}

func TestADrainWaitsForAnUploadThatIsStillArriving(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2)
	content := harness.Noise("slow", 4_000_000)
	through := n.Boxes[0]
	body, sender := io.Pipe()
	defer sender.Close()
	request, err := http.NewRequest(http.MethodPut, through.URL+"/clips/slow", body)
	harness.Must(t, err)
	request.ContentLength = int64(len(content))
	request.Header.Set("Authorization", "Bearer "+n.Token)
	saved := make(chan error, 1)
	go func() {
		response, err := http.DefaultClient.Do(request)
		if err == nil {
			response.Body.Close()
			if response.StatusCode != http.StatusCreated {
				err = errors.New(response.Status)
			}
		}
		saved <- err
	}()
	sender.Write(content[:3_000_000])
	var leaving *harness.Box
	harness.Within(t, harness.VisibleIn, "a box has part of the upload", func() error {
		for _, leaving = range without(n.Boxes, through) {
			if staged, _ := os.ReadDir(filepath.Join(leaving.DataDir, "staging")); len(staged) > 0 {
				return nil
			}
		}
		return errors.New("nothing is staged")
	})

	drained := drain(leaving)
	time.Sleep(3 * time.Second)
	if len(drained) > 0 {
		t.Fatalf("%s said that it could be switched off, while a publish was counting on it: %d", leaving, (<-drained).Status)
	}
	sender.Write(content[3_000_000:])
	sender.Close()
	harness.Must(t, <-saved)
	harness.Must(t, (<-drained).Has(http.StatusNoContent))
	harness.Must(t, harness.OnFloor(without(n.Boxes, leaving), harness.Object{Name: "clips/slow", Bytes: content}))
}

func TestADrainWithNowhereToGoCanBeCalledOff(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 4, 1)
	n.Boxes[3].Kill() // so the roster has enough trusted boxes, and the floor has no room
	live := n.Boxes[:3]
	kept := publishSoon(t, live[0], "maps/kept")
	leaving := live[1]
	drained := drain(leaving)
	awaitDraining(t, n, leaving)
	publishSoon(t, live[0], "maps/meanwhile")

	harness.MustRun(t, "drain", leaving.Name, "--cancel", "--dir", n.Dir)
	harness.Must(t, (<-drained).Refuses(http.StatusServiceUnavailable))
	harness.Within(t, harness.VisibleIn, "publishes are taken again", func() error {
		return live[0].Put("maps/taken", []byte("three again")).Has(http.StatusCreated)
	})
	harness.Must(t, harness.OnFloor(live, kept))
}

func TestDevStartsAgainWithoutTheBoxesThatHaveLeft(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2)
	o := n.Boxes[1].Publish("maps/kept", []byte("still here"))
	harness.MustRun(t, "drain", "s0-0", "--dir", n.Dir)
	harness.MustRun(t, "revoke", "s2-1", "--dir", n.Dir, "--box", "s1-0")
	harness.Within(t, harness.RepairedIn, "four voters", func() error {
		if voters := votersOf(t, n, n.Box("s1-0")); len(voters) != 4 || slices.Contains(voters, n.Box("s2-1")) || slices.Contains(voters, n.Box("s0-0")) {
			return fmt.Errorf("the voters are %v", voters)
		}
		return nil
	})
	n.Stop()
	n.StartAgain()
	if len(n.Boxes) != 4 {
		t.Errorf("cluster.json lists %v", n.Boxes)
	}
	readEverywhere(t, n.Boxes, o)
}

func awaitDraining(t *testing.T, n *harness.Network, leaving *harness.Box) {
	t.Helper()
	harness.Within(t, harness.RepairedIn, "the drain has begun", func() error {
		var progress struct{ Draining bool }
		if err := n.Boxes[0].Admin("/v1/drain/"+leaving.Name, &progress); err != nil || !progress.Draining {
			return errors.Join(err, errors.New("it is not draining"))
		}
		return nil
	})
}
