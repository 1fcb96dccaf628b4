package e2e

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// cookiesOf is what a client that keeps cookies would send after an answer.
func cookiesOf(a harness.Answer) string {
	var pairs []string
	for _, c := range (&http.Response{Header: a.Header}).Cookies() {
		pairs = append(pairs, c.Name+"="+c.Value)
	}
	return strings.Join(pairs, "; ")
}

func TestACutOffSiteServesTheOldVersionButNeverToAClientThatHasSeenTheNew(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 4, 2)
	near := n.Box("s0-0")
	far := n.Box("s3-0")
	old := near.Publish("maps/line", harness.Noise("old", 50_000))
	readEverywhere(t, n.Site("s3"), old)
	stop := demand(t, n.Site("s3"), old)
	harness.Within(t, clonedIn, "a clone", func() error { return cloned(n.Site("s3"), old) })
	stop()

	n.Cut("s3")
	var current harness.Object
	harness.Within(t, electedIn, "publishing on the larger side", func() error {
		body := harness.Noise("new", 50_000)
		a := near.Put(old.Name, body)
		current = a.Published(old.Name, body)
		return a.Has(http.StatusCreated)
	})
	readEverywhere(t, without(n.Boxes, n.Site("s3")...), current)

	harness.Within(t, harness.VisibleIn, "owning up to being cut off", func() error {
		a := far.Get(old.Name)
		harness.Must(t, a.Is(old))
		if a.Header.Get("Tidewater-Stale") != "1" {
			return fmt.Errorf("the answer is not marked stale: %v", a.Header)
		}
		return nil
	})
	harness.Must(t, far.Put("maps/other", []byte("x")).Refuses(http.StatusServiceUnavailable))

	// The three ways not to go backwards.
	harness.Must(t, far.Get(old.Name, "Tidewater-Min-Version", strconv.FormatUint(current.Version, 10)).Refuses(http.StatusServiceUnavailable))
	harness.Must(t, far.Get(old.Name, "Cookie", cookiesOf(near.Get(old.Name))).Refuses(http.StatusServiceUnavailable))
	if a := far.Get(old.Name, "If-None-Match", current.ETag); a.Status != http.StatusNotModified {
		harness.Must(t, a.Refuses(http.StatusServiceUnavailable))
	}

	n.Heal()
	readEverywhere(t, n.Boxes, current)
}

func TestABoxThatWasPausedCatchesUpBeforeItAnswers(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2)
	sleeper := without(n.Boxes, votersOf(t, n, n.Boxes[0])...)[0]
	publisher := without(n.Boxes, sleeper)[0]
	readEverywhere(t, n.Boxes, publisher.Publish("menus/today", []byte("soup")))

	sleeper.Pause()
	current := publisher.Publish("menus/today", []byte("stew"))
	time.Sleep(harness.VisibleIn)
	sleeper.Resume()
	harness.Must(t, sleeper.Get(current.Name).Is(current))
}

func TestDeletingAndErasingNeverBringAnOlderVersionBack(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	here := n.Boxes[0]
	there := n.Boxes[2]
	pinned := func(o harness.Object) string { return fmt.Sprintf("%s?version=%d", o.Name, o.Version) }
	goneAfter := func(o harness.Object) {
		t.Helper()
		harness.Within(t, harness.VisibleIn, "the deletion", func() error {
			a := there.Get(o.Name)
			if a.Status == http.StatusOK && a.Version() < o.Version {
				t.Fatalf("version %d came back after %d", a.Version(), o.Version)
			}
			if err := a.Refuses(http.StatusNotFound); err != nil || a.Version() > o.Version {
				return err
			}
			return fmt.Errorf("the 404 has version %d", a.Version())
		})
	}
	first := here.Publish("notes/n", []byte("first"))
	readEverywhere(t, n.Boxes, first)
	harness.Must(t, here.Delete(first.Name).Has(http.StatusNoContent))
	goneAfter(first)
	harness.Must(t, there.Get(pinned(first)).Is(first))

	second := here.Publish(first.Name, []byte("second"))
	readEverywhere(t, n.Boxes, second)
	harness.Must(t, here.Delete(pinned(second)).Has(http.StatusNoContent))
	goneAfter(second)
	harness.Must(t, there.Get(pinned(second)).Refuses(http.StatusNotFound))
	harness.Within(t, harness.RepairedIn, "freeing the erased version", func() error {
		if holders := harness.Holders(n.Boxes, second); len(holders) > 0 {
			return fmt.Errorf("it is still on %v", holders)
		}
		return nil
	})
	harness.Must(t, harness.OnFloor(n.Boxes, first))
}
