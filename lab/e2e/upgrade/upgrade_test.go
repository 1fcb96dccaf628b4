package upgrade

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/lab/harness"
)

// mixedFor is how long the load runs on each mixture of old and new.
const mixedFor = 1500 * time.Millisecond

func TestALoadedNetworkIsUpgradedBoxByBoxWithNothingLost(t *testing.T) {
	t.Parallel()
	old, current := oldBinary(t), harness.Binary(t)
	for _, first := range []string{"trusted", "ordinary"} {
		t.Run(first+" boxes first", func(t *testing.T) {
			t.Parallel()
			n := harness.StartDevOf(t, old, "--empty", "--sites", "4", "--boxes", "2", "--trusted", "1", "--idle-after", "10s")
			load := startLoad(t, n)
			time.Sleep(mixedFor)
			early := func(b *harness.Box) bool { return b.Ordinary == (first == "ordinary") }
			order := slices.Concat(n.Where(early), n.Where(func(b *harness.Box) bool { return !early(b) }))
			for i, b := range order {
				if i == len(order)/2 { // an operator who has second thoughts
					load.replace(order[0], old)
					time.Sleep(mixedFor)
					load.replace(order[0], current)
				} else if i == len(order)-1 {
					newFeaturesAreRefused(t, n.Box("s0-0"))
				}
				load.replace(b, current)
				time.Sleep(mixedFor)
			}
			awaitUpgrade(t, n.Boxes)
			newFeaturesWork(t, n)
			load.stop()

			harness.Within(t, harness.RepairedIn, "every version is on its floor", func() error { return harness.OnFloor(n.Boxes, load.soFar()...) })
			for i, o := range load.soFar() {
				harness.Must(t, n.Boxes[i%len(n.Boxes)].Get(exactly(o)).Is(o))
			}
			for _, b := range n.Boxes {
				if log, _ := os.ReadFile(b.Log); strings.Contains(string(log), "level=ERROR") {
					t.Errorf("%s logged an error:\n%s", b, log)
				}
			}
		})
	}
}

func site(t *testing.T) string {
	return harness.WriteFolder(t, map[string][]byte{"index.html": []byte(strings.Repeat("<p>Harborline", 500))})
}

func newFeaturesAreRefused(t *testing.T, b *harness.Box) {
	t.Helper()
	refusedForNow(t, b, "bucket", "paid", "--private")
	refusedForNow(t, b, "deploy", site(t), "app")
	if out, err := command(t, b, "status"); err != nil || !strings.Contains(out, "until every box") {
		t.Errorf("status says nothing of the upgrade: %v\n%s", err, out)
	}
}

func newFeaturesWork(t *testing.T, n *harness.Network) {
	t.Helper()
	for _, args := range [][]string{{"bucket", "paid", "--private"}, {"deploy", site(t), "app"}} {
		if out, err := command(t, n.Boxes[0], args...); err != nil {
			t.Fatalf("tidewater %s: %v\n%s", args[0], err, out)
		}
	}
	n.Boxes[0].Publish("paid/film", []byte("reel"))
	harness.AwaitVisible(t, n.Boxes, n.Boxes[0].Publish("boards/after", []byte("all upgraded")), time.Now())
	for _, b := range n.Boxes {
		harness.Must(t, b.Get("paid/film").Refuses(http.StatusUnauthorized))
		if a := b.Get("app/index.html", "Accept-Encoding", "br"); a.Header.Get("Content-Encoding") != "br" {
			t.Errorf("%s: status %d, with %v", a.Request, a.Status, a.Header)
		}
	}
}

func TestNoClientGoesBackwardsBetweenAnOldBoxAndANew(t *testing.T) {
	t.Parallel()
	n := harness.StartDevOf(t, oldBinary(t), "--empty", "--sites", "5", "--boxes", "1")
	isOld, isNew, oldAndCut, newAndCut := n.Boxes[0], n.Boxes[1], n.Boxes[3], n.Boxes[4]
	replace(isNew, harness.Binary(t))
	replace(newAndCut, harness.Binary(t))
	const name = "boards/north"
	harness.AwaitVisible(t, n.Boxes, isOld.Publish(name, []byte("on time")), time.Now())

	n.Cut(oldAndCut.Site, newAndCut.Site)
	var later harness.Object
	harness.Within(t, harness.RepairedIn, "the larger side takes a publish", func() error {
		a := isOld.Put(name, []byte("delayed"))
		later = a.Published(name, []byte("delayed"))
		return a.Has(http.StatusCreated)
	})
	harness.AwaitVisible(t, []*harness.Box{isOld, isNew}, later, time.Now())
	answers := make(chan error)
	for from, to := range map[*harness.Box]*harness.Box{isOld: newAndCut, isNew: oldAndCut} {
		for _, way := range ways() {
			harness.Must(t, way.get(from, name).Is(later))
			go func() {
				if a := way.get(to, name); a.Status != http.StatusNotModified && a.Status != http.StatusServiceUnavailable {
					answers <- fmt.Errorf("with %s from %s, %s gave status %d: %q (%v)", way.header, from, to, a.Status, a.Body, a.Err)
				} else {
					answers <- nil
				}
			}()
		}
	}
	for range 2 * len(ways()) {
		if err := <-answers; err != nil {
			t.Error(err)
		}
	}
}

func TestAServiceIsCalledThroughOldBoxesAndNew(t *testing.T) {
	t.Parallel()
	old := oldBinary(t)
	for _, hostIs := range []string{"old", "new"} {
		t.Run("on a box that is "+hostIs, func(t *testing.T) {
			t.Parallel()
			n := harness.StartDevOf(t, old, "--empty", "--sites", "5", "--boxes", "1")
			module := n.Boxes[0].Publish("fares/probe.wasm", servicetest.Probe(t))
			holders := harness.Holders(n.Boxes, module)
			for _, b := range n.Where(func(b *harness.Box) bool { return slices.Contains(holders, b) == (hostIs == "new") }) {
				replace(b, harness.Binary(t))
			}
			rider := &way{"Cookie", map[string]string{}}
			for i, b := range n.Boxes {
				fare := n.Boxes[0].Publish("fares/today", fmt.Append(nil, i, " pounds"))
				harness.AwaitVisible(t, n.Boxes, fare, time.Now())
				var a harness.Answer
				harness.Within(t, time.Minute, "the service is compiled", func() error { // which an old box begins only at the first call
					if a = rider.get(b, "-/run/fares/probe.wasm/cat?/objects/today"); strings.Contains(string(a.Body), "still being compiled") {
						return a.Has(http.StatusOK)
					}
					return nil
				})
				if harness.Must(t, a.Has(http.StatusOK)); string(a.Body) != string(fare.Bytes) || a.Header.Get("Set-Cookie") == "" {
					t.Errorf("%s: %q, with %v", a.Request, a.Body, a.Header)
				}
			}
		})
	}
}

func TestOnceANetworkIsUpgradedTheOldBuildServesNothingOfIt(t *testing.T) {
	t.Parallel()
	old, current := oldBinary(t), harness.Binary(t)
	n := harness.StartDevOf(t, old, "--empty", "--sites", "3", "--boxes", "2", "--trusted", "1")
	late := n.Boxes[len(n.Boxes)-1]
	late.Stop()
	for _, b := range n.Live() {
		replace(b, current)
	}
	time.Sleep(mixedFor)
	refusedForNow(t, leaderOf(t, n), "bucket", "paid", "--private") // a box that is off may come back old
	late.Argv[0] = current
	late.Start()
	awaitUpgrade(t, n.Boxes)
	newFeaturesWork(t, n)

	late.Stop()
	late.Argv[0] = old
	if out, _ := exec.CommandContext(t.Context(), old, late.Argv[1:]...).CombinedOutput(); !strings.Contains(string(out), "is in format 2") {
		t.Errorf("on an upgraded disk, the old build said:\n%s", out)
	}
	late.Wipe()
	late.Start()
	harness.Within(t, harness.VisibleIn, "the other boxes turn the old build away", func() error {
		if log, _ := os.ReadFile(late.Log); !strings.Contains(string(log), "upgrade whichever box is older") {
			return fmt.Errorf("its log:\n%s", log)
		}
		return nil
	})
	if a := late.Get("paid/film"); a.Status == http.StatusOK {
		t.Error("the old build served a private object")
	}
	replace(late, current)
	harness.Must(t, late.Get("paid/film").Refuses(http.StatusUnauthorized))
}

func TestAMixedNetworkRepairsALostDiskOfEitherKind(t *testing.T) {
	t.Parallel()
	n := harness.StartDevOf(t, oldBinary(t), "--empty", "--sites", "3", "--boxes", "2", "--trusted", "1")
	for _, name := range []string{"s0-0", "s1-1", "s2-0"} {
		replace(n.Box(name), harness.Binary(t))
	}
	var objects []harness.Object
	for i := range 10 {
		name := fmt.Sprintf("maps/%d.txt", i)
		objects = append(objects, n.Box(fmt.Sprintf("s%d-0", i%3)).Publish(name, edition(name, i)))
	}
	for _, b := range n.Site("s1") {
		b.Kill()
		b.Wipe()
		b.Start()
		b.AwaitReady()
		harness.Within(t, harness.RepairedIn, "the floor is whole again", func() error { return harness.OnFloor(n.Boxes, objects...) })
		for _, o := range objects {
			harness.Must(t, b.Get(o.Name).Is(o))
		}
	}
}
