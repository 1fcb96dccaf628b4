package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

const (
	electedIn  = 20 * time.Second
	replacedIn = 2 * time.Minute
)

// votersOf asks a box who votes. The leader comes first.
func votersOf(t *testing.T, n *harness.Network, asked *harness.Box) (voters []*harness.Box) {
	t.Helper()
	var status struct {
		Leader string
		Voters []string
	}
	harness.Must(t, asked.Admin("/v1/status", &status))
	for _, name := range status.Voters {
		if name == status.Leader {
			voters = slices.Insert(voters, 0, n.Box(name))
		} else {
			voters = append(voters, n.Box(name))
		}
	}
	return voters
}

func fiveVoters(t *testing.T, n *harness.Network) []*harness.Box {
	t.Helper()
	voters := votersOf(t, n, n.Boxes[0])
	if len(voters) != 5 {
		t.Fatalf("five sites have the voters %v", voters)
	}
	return voters
}

func TestWithEveryVoterDeadOnlyPublishingStops(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 5, 3, "--idle-after", idleAfter)
	voters := fiveVoters(t, n)
	survivors := without(n.Boxes, voters...)
	objects := slices.DeleteFunc(publishSome(n.Boxes, "kept", 15, 100_000), func(o harness.Object) bool {
		return len(harness.Holders(survivors, o)) < 2 // one more disk will be lost below
	})
	if len(objects) < 2 {
		t.Fatalf("nearly every object has two of its three copies on the voters %v", voters)
	}
	for _, o := range objects {
		for _, b := range survivors {
			harness.Within(t, harness.VisibleIn, "news of "+o.Name, func() error {
				return harness.Do(http.MethodHead, b.URL+"/"+o.Name, nil).Has(http.StatusOK) // not demand
			})
		}
	}

	for _, b := range voters {
		b.Kill()
	}
	harness.Must(t, survivors[0].Put("kept/refused", []byte("no")).Refuses(http.StatusServiceUnavailable))
	for _, o := range objects {
		harness.Must(t, survivors[1].Get(o.Name).Is(o))
	}

	o := objects[0]
	readers := without(survivors, harness.Holders(survivors, o)...)[:1]
	stop := demand(t, readers, o)
	harness.Within(t, clonedIn, "a clone", func() error { return cloned(readers, o) })
	stop()

	unlucky := harness.Holders(survivors, objects[1])[0]
	unlucky.Kill()
	unlucky.Wipe()
	unlucky.Start()
	harness.Within(t, harness.RepairedIn, "repair among the survivors", func() error { return harness.OnFloor(survivors, objects...) })
	harness.Within(t, dissolvedIn, "dissolving", func() error { return settled(survivors, o) })
	readEverywhere(t, survivors, objects...)
}

func TestWithTwoOfFiveVotersDeadPublishingGoesOnAndTheyAreReplaced(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 5, 2, "--idle-after", idleAfter)
	objects := publishSome(n.Boxes, "before", 3, 1000)
	publishAgain := func(name string) {
		t.Helper()
		body := harness.Noise(name, 1000)
		harness.Within(t, electedIn, "publishing "+name, func() error {
			a := n.Live()[0].Put(name, body)
			if a.Status == http.StatusCreated {
				objects = append(objects, a.Published(name, body))
			}
			return a.Has(http.StatusCreated)
		})
		harness.Must(t, harness.OnFloor(n.Live(), objects[len(objects)-1]))
	}

	for _, b := range fiveVoters(t, n)[:2] {
		b.Kill()
	}
	publishAgain("after/two")
	var voters []*harness.Box
	harness.Within(t, replacedIn, "five live voters", func() error {
		voters = votersOf(t, n, n.Live()[0])
		if len(voters) != 5 || len(without(voters, n.Live()...)) > 0 {
			return fmt.Errorf("the voters are %v", voters)
		}
		return nil
	})
	harness.Within(t, harness.RepairedIn, "repair", func() error { return harness.OnFloor(n.Live(), objects...) })

	// Had the new voters been so only in name, this would leave one of five.
	for _, b := range voters[:2] {
		b.Kill()
	}
	publishAgain("after/four")
	readEverywhere(t, n.Live(), objects...)
}

// A box goes on passing for ready behind a cut, so nothing tells an operator to leave it a moment after the heal.
func TestAnOrderThatComesJustAfterAHealWaitsForTheBoxToCatchUp(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 5, 1)
	fiveVoters(t, n)
	cutOff := n.Boxes[0]
	n.Cut(cutOff.Site)
	harness.Within(t, 2*harness.VisibleIn, "the box's lease to run out", func() error {
		metrics := harness.Do(http.MethodGet, cutOff.AdminURL+"/metrics", nil, "Authorization", "Bearer "+cutOff.Token)
		if !strings.Contains(string(metrics.Body), "ledger_fresh 0") {
			return errors.New("it is still fresh")
		}
		return nil
	})
	n.Heal()
	harness.MustRun(t, "retain", "live", "--days", "1", "--admin-url", cutOff.AdminURL, "--token", cutOff.Token)
}
