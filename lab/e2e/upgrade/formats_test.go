package upgrade

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// stored is what an earlier build was given.
type stored struct {
	kept     []harness.Object
	newest   harness.Object
	released harness.Object
	token    string
}

func TestTheDisksOfEachEarlierFormatOpenWhole(t *testing.T) {
	t.Parallel()
	for format, commit := range map[int]string{1: "5201550", 2: "903b918", 3: formatThree, 4: formatFour, 5: formatFive, 6: formatSix} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			old := buildCommit(t, commit)
			n := harness.StartDevOf(t, old, "--empty", "--sites", "3", "--boxes", "2")
			first := n.Boxes[0]
			oldArgv := slices.Clone(first.Argv)
			s := fill(t, old, n.Boxes[0])
			hasSites := format > 1
			if hasSites {
				runWith(t, old, n.Boxes[0], "bucket", "paid", "--private")
				runWith(t, old, n.Boxes[0], "bucket", "app", "--host", "app.example")
				runWith(t, old, n.Boxes[0], "deploy", page(t, "first"), "app")
				runWith(t, old, n.Boxes[0], "deploy", page(t, "second"), "app")
			}

			if commit != formatSix {
				early := n.Boxes[len(n.Boxes)-1]
				early.Stop()
				expectRefusal(t, early, harness.Binary(t), "stop every box")
			}
			n.Stop()
			n.StartAgainOf(harness.Binary(t))
			awaitFinished(t, n.Boxes[0])
			if format == 1 {
				s.retag(n.Boxes[0])
			}
			s.check(t, n)
			if hasSites {
				harness.Must(t, n.Boxes[1].Get("paid/film").Refuses(http.StatusUnauthorized))
				awaitPage(t, n.Boxes[1], "second")
				runWith(t, harness.Binary(t), n.Boxes[0], "rollback", "app")
				awaitPage(t, n.Boxes[1], "first")
			}

			n.Stop()
			expectRefusal(t, &harness.Box{Name: first.Name, DataDir: first.DataDir, Argv: oldArgv}, old, "upgrade tidewater")
			n.StartAgain()
			s.check(t, n)
		})
	}
}

func fill(t *testing.T, binary string, b *harness.Box) (s stored) {
	for i := range 10 {
		s.newest = b.Publish("boards/departures.txt", edition("boards/departures.txt", i))
		if i == 4 {
			s.released = s.newest
		} else {
			s.kept = append(s.kept, s.newest)
		}
	}
	s.kept = append(s.kept, b.Publish("boards/empty", nil), b.Publish("boards/deleted", []byte("gone")))
	harness.Must(t, b.Delete("boards/deleted").Has(http.StatusNoContent))
	harness.Must(t, b.Delete(exactly(s.released)).Has(http.StatusNoContent))
	runWith(t, binary, b, "retain", "menus", "--versions", "7")
	var keys struct{ Token string }
	harness.Must(t, json.Unmarshal([]byte(runWith(t, binary, b, "token", "create", "--bucket", "notes", "--json")), &keys))
	s.token = keys.Token
	return s
}

// retag takes the ETags that a box now gives, since those of format 1 had another spelling.
func (s *stored) retag(b *harness.Box) {
	for i, o := range s.kept {
		s.kept[i].ETag = b.Get(exactly(o)).Header.Get("ETag")
	}
	s.newest.ETag = b.Get(s.newest.Name).Header.Get("ETag")
}

func (s stored) check(t *testing.T, n *harness.Network) {
	t.Helper()
	for _, b := range n.Boxes {
		for _, o := range s.kept {
			harness.Must(t, b.Get(exactly(o)).Is(o))
		}
		harness.Must(t, b.Get(s.newest.Name).Is(s.newest))
		harness.Must(t, b.Get("boards/deleted").Refuses(http.StatusNotFound))
		harness.Must(t, b.Get(exactly(s.released)).Refuses(http.StatusNotFound))
	}
	harness.Within(t, harness.RepairedIn, "every version is on its floor", func() error { return harness.OnFloor(n.Boxes, s.kept[:len(s.kept)-2]...) })
	if rules := runWith(t, harness.Binary(t), n.Boxes[2], "retain"); !strings.Contains(rules, "menus") {
		t.Errorf("the retention rules are:\n%s", rules)
	}
	next := harness.Do(http.MethodPut, n.Boxes[2].URL+"/notes/after", []byte("upgraded"), "Authorization", "Bearer "+s.token)
	harness.Must(t, next.Has(http.StatusCreated))
	if next.Version() <= s.newest.Version {
		t.Errorf("version %d came after %d", next.Version(), s.newest.Version)
	}
}

func runWith(t *testing.T, binary string, b *harness.Box, args ...string) string {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), binary, append(args, "--url", b.URL, "--admin-url", b.AdminURL, "--token", b.Token)...).Output()
	if err != nil {
		t.Fatalf("tidewater %s: %v\n%s", args[0], err, out)
	}
	return string(out)
}

func page(t *testing.T, text string) string {
	return harness.WriteFolder(t, map[string][]byte{"index.html": []byte(strings.Repeat(text, 500))})
}

func awaitPage(t *testing.T, b *harness.Box, text string) {
	t.Helper()
	harness.Within(t, harness.VisibleIn, "the site has the "+text+" page", func() error {
		a := b.Get("", "Host", "app.example")
		if string(a.Body) != strings.Repeat(text, 500) {
			return fmt.Errorf("%s: %d, with %.20q", a.Request, a.Status, a.Body)
		}
		return nil
	})
}

// awaitFinished returns once a box says that the ledger's newest format has begun.
func awaitFinished(t *testing.T, b *harness.Box) {
	t.Helper()
	harness.Within(t, 30*time.Second, "the upgrade is finished", func() error {
		upgrading, err := isUpgrading(b)
		if err == nil && upgrading {
			return fmt.Errorf("%s says that it is not", b)
		}
		return err
	})
}

func isUpgrading(b *harness.Box) (bool, error) {
	var status struct{ Upgrading bool }
	err := b.Admin("/v1/status", &status)
	return status.Upgrading, err
}
