package sites

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// lose removes a floor copy from each of some boxes. They are frozen meanwhile, so that none can repair another's.
func (n network) lose(boxes []*harness.Box, content []byte) {
	n.t.Helper()
	thaw := harness.Freeze(n.t, n.Boxes)
	defer thaw()
	for _, b := range boxes {
		harness.Must(n.t, os.Remove(b.FloorFile(content)))
	}
}

func TestAReleaseIsNotAcknowledgedForBytesThatAreLost(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	logo := harness.Noise("logo", 100_000)
	map1 := harness.Noise("map 1", 100_000)
	map2 := harness.Noise("map 2", 100_000)
	script := prose(1, 50_000)
	n.deploy(folder{"logo.png": logo, "map.png": map1, "main.js": script})
	current := folder{"logo.png": logo, "map.png": map2, "main.js": script}
	n.deploy(current)

	t.Run("a deploy uploads again an unchanged file that has no copy", func(t *testing.T) {
		n.lose(n.Boxes, logo)
		if got := n.deploy(current).Uploaded; got != 1 {
			t.Errorf("%d files were uploaded, want the lost one", got)
		}
		harness.Must(t, harness.OnFloor(n.Boxes, harness.Object{Name: "the logo", Bytes: logo}))
		harness.Must(t, is(n.Boxes[0].Get("app/logo.png"), "", logo))
		if got := n.deploy(current).Uploaded; got != 0 {
			t.Errorf("%d files were uploaded once it was mended", got)
		}
	})
	t.Run("or that is below its floor", func(t *testing.T) {
		n.lose(n.Boxes[1:], map2)
		n.deploy(current)
		harness.Must(t, harness.OnFloor(n.Boxes, harness.Object{Name: "the map", Bytes: map2}))
	})
	t.Run("or whose compressed forms have none", func(t *testing.T) {
		for _, b := range n.Boxes {
			forms, _ := filepath.Glob(filepath.Join(b.DataDir, "encoded", "*"))
			for _, form := range forms {
				harness.Must(t, os.Remove(form))
			}
		}
		n.deploy(current)
		harness.Must(t, is(n.Boxes[0].Get("app/main.js", "Accept-Encoding", "br"), "br", script))
	})
	t.Run("a rollback saves again a file that is below its floor", func(t *testing.T) {
		earlier := harness.Noise("map 3", 100_000)
		n.deploy(folder{"map.png": earlier})
		n.deploy(current)
		n.deploy(current) // a repeat, which the rollback passes over
		n.lose(n.Boxes[1:], earlier)
		n.release("rollback", "app")
		harness.Must(t, harness.OnFloor(n.Boxes, harness.Object{Name: "the earlier map", Bytes: earlier}))
		harness.Must(t, is(n.Boxes[0].Get("app/map.png"), "", earlier))
	})
	t.Run("a repeat gets its release, whatever is missing by then", func(t *testing.T) {
		headers := []string{"Authorization", "Bearer " + n.Token, "Idempotency-Key", "once"}
		first := harness.Do("POST", n.Boxes[0].URL+"/-/rollback/app", nil, headers...)
		again := harness.Do("POST", n.Boxes[1].URL+"/-/deploy/app", []byte(`{"files": [{"key": "missing"}]}`), headers...)
		if first.Status != 201 || again.Status != 201 || again.Version() != first.Version() {
			t.Errorf("release %d (status %d) was repeated as %d (status %d)", first.Version(), first.Status, again.Version(), again.Status)
		}
	})
	t.Run("a rollback to a file that has no copy is refused", func(t *testing.T) {
		n.deploy(folder{"map.png": map1})
		last := n.deploy(current)
		n.lose(n.Boxes, map1)
		refusal := harness.Do("POST", n.Boxes[0].URL+"/-/rollback/app", nil, "Authorization", "Bearer "+n.Token)
		harness.Must(t, refusal.Refuses(503))
		n.settle()
		if a := n.Boxes[0].Get("app/map.png"); a.Version() != last.Release {
			t.Errorf("the map is at version %d (status %d), want %d", a.Version(), a.Status, last.Release)
		}
	})
}

func TestWhatFsckCallsLostCanBeErased(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	site := folder{"logo.png": harness.Noise("logo", 5000), "map.png": harness.Noise("map", 5000), "main.js": prose(1, 50_000)}
	first := n.deploy(site).Release
	n.lose(n.Boxes, site["logo.png"])
	n.lose(n.Boxes, site["map.png"])
	thaw := harness.Freeze(t, n.Boxes)
	for _, b := range n.Boxes {
		harness.Must(t, os.RemoveAll(filepath.Join(b.DataDir, "encoded")))
	}
	thaw()
	fsck := func() string {
		said, _ := harness.Run(t, n.command("fsck")...) // which fails while anything is lost
		return said
	}
	harness.Within(t, time.Minute, "each is named", func() error {
		said := fsck()
		for _, line := range []string{"lost: app/logo.png, version %d\n", "lost: app/map.png, version %d\n", "lost: app/main.js, version %d (only a compressed form"} {
			if !strings.Contains(said, fmt.Sprintf(line, first)) {
				return errors.New(said)
			}
		}
		return nil
	})

	n.deploy(site)
	for key := range site {
		harness.MustRun(t, n.command("rm", "app/"+key, "--version", fmt.Sprint(first))...)
	}
	harness.Within(t, time.Minute, "nothing is lost", func() error {
		if said := fsck(); strings.Contains(said, "lost:") {
			return errors.New(said)
		}
		return nil
	})
	harness.Must(t, is(n.Boxes[0].Get("app/logo.png"), "", site["logo.png"]))
}

func TestADeployLeavesOutHiddenFiles(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	shown := []string{"index.html", "a.b/c.txt", ".well-known/security.txt", "shop/.well-known/keys.json"}
	hidden := []string{".env", ".git/config", "api/.env.local", ".cache/a/b", ".well-known/.secret", ".well-known-not/a"}
	files := folder{}
	for _, key := range append(shown, hidden...) {
		files[key] = []byte("# " + key)
	}
	n.deploy(files)
	for _, key := range shown {
		harness.Must(t, is(n.Boxes[0].Get("app/"+key), "", files[key]))
	}
	for _, key := range hidden {
		harness.Must(t, n.Boxes[0].Get("app/"+key).Refuses(404))
	}
	n.refuses("only hidden files", "deploy", folder{".env": nil}.write(t), "app")
}
