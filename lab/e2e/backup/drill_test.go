package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// A load keeps adding names, and keeps replacing a few, each time erasing the version before.
type load struct {
	stop    func()
	mu      sync.Mutex
	added   []harness.Object
	churned map[string][]harness.Object
}

func (n network) startLoad() *load {
	l := &load{churned: map[string][]harness.Object{}}
	ctx, cancel := context.WithCancel(n.t.Context())
	var writers sync.WaitGroup
	l.stop = func() {
		cancel()
		writers.Wait()
	}
	n.t.Cleanup(l.stop)
	trusted := n.Where(func(b *harness.Box) bool { return !b.Ordinary })
	for w, b := range slices.Repeat(trusted, 4) {
		writers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				l.write(b, w, i)
			}
		})
	}
	return l
}

func (l *load) write(b *harness.Box, writer, round int) {
	adds := writer%4 == 0
	name := fmt.Sprint("churned/", writer)
	if adds {
		name = fmt.Sprint("added/", writer, "-", round)
	}
	content := harness.Noise(fmt.Sprint(writer, " ", round), 20_000)
	a := b.Put(name, content)
	if a.Has(http.StatusCreated) != nil {
		return
	}
	l.mu.Lock()
	earlier := l.churned[name]
	if adds {
		l.added = append(l.added, a.Published(name, content))
	} else {
		l.churned[name] = append(earlier, a.Published(name, content))
	}
	l.mu.Unlock()
	if len(earlier) > 0 {
		b.Delete(fmt.Sprint(name, "?version=", earlier[len(earlier)-1].Version))
	}
}

// acknowledged is all that has been added so far, and the latest version of each name that is replaced.
func (l *load) acknowledged() (added []harness.Object, latest map[string]uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	latest = map[string]uint64{}
	for name, versions := range l.churned {
		latest[name] = versions[len(versions)-1].Version
	}
	return slices.Clone(l.added), latest
}

func site(build int) map[string][]byte {
	return map[string][]byte{
		"index.html": bytes.Repeat(fmt.Appendf(nil, "<p>build %d</p>\n", build), 2000),
		"logo.png":   harness.Noise("logo", 100_000),
		"_redirects": []byte("/old /index.html 301\n"),
	}
}

// settings is what the commands show of them.
func (n network) settings() string {
	return n.run("bucket", "staff") + n.run("retain") + n.run("token", "ls")
}

func TestABackupUnderLoadBringsEverythingBackOnceEveryDiskIsDestroyed(t *testing.T) {
	n := start(t, 3, 2, "--trusted", "1")
	first := n.Boxes[0]
	dir := filepath.Join(t.TempDir(), "backup")
	n.run("bucket", "staff", "--private", "--quota", "50MB")
	n.run("bucket", "app", "--host", "app.harborline.test")
	n.run("retain", "logs", "--versions", "1")
	var token struct{ Token string }
	harness.Must(t, json.Unmarshal([]byte(n.run("token", "create", "--bucket", "maps", "--json")), &token))
	rota := first.Publish("staff/rota", []byte("for staff only"))
	kept := slices.Concat(n.stock("maps/", 100, 3000), n.stock("films/", 2, 5_000_000), n.stock("empty/", 1, 0))
	kept = append(kept, first.Publish("maps/0", []byte("a second version")), first.Publish("maps/deleted", []byte("its version stays")))
	harness.Must(t, first.Delete("maps/deleted").Has(http.StatusNoContent))
	released := first.Publish("maps/released", []byte("gone for good"))
	harness.Must(t, first.Delete(fmt.Sprint(released.Name, "?version=", released.Version)).Has(http.StatusNoContent))
	n.run("deploy", harness.WriteFolder(t, site(1)), "app")

	writers := n.startLoad()
	time.Sleep(2 * time.Second)
	whole := n.backUp(dir)
	n.run("deploy", harness.WriteFolder(t, site(2)), "app")
	kept = append(kept, n.stock("maps/later-", 10, 3000)...)
	settings := n.settings()
	added, latest := writers.acknowledged()
	increment := n.backUp(dir)
	if increment.NewFiles == 0 || increment.NewBytes > whole.Bytes/2 || increment.Versions <= whole.Versions {
		t.Errorf("after %+v, the second backup is no increment: %+v", whole, increment)
	}
	writers.stop()
	last := first.Publish("maps/after", []byte("too late"))

	n.destroyEveryDisk()
	n.restoreLedger(dir)
	n.restoreFiles(dir)

	expectVersions(t, n.Boxes, slices.Concat(kept, added))
	for name, least := range latest {
		a := first.Get(name)
		isAnswer := func(o harness.Object) bool { return o.Version >= least && a.Is(o) == nil }
		if !slices.ContainsFunc(writers.churned[name], isAnswer) {
			t.Errorf("%s had version %d before the backup, and now gives %d, version %d", name, least, a.Status, a.Version())
		}
	}
	harness.Must(t, first.Get("maps/deleted").Has(http.StatusNotFound))
	harness.Must(t, first.Get(fmt.Sprint(released.Name, "?version=", released.Version)).Has(http.StatusNotFound))
	harness.Must(t, first.Get(rota.Name).Has(http.StatusUnauthorized))
	expectVersions(t, n.Boxes, []harness.Object{rota}, "Authorization", "Bearer "+n.Token)
	if now := n.settings(); now != settings {
		t.Errorf("the settings were:\n%s\nand are:\n%s", settings, now)
	}
	next := harness.Do(http.MethodPut, first.URL+"/maps/after", []byte("again"), "Authorization", "Bearer "+token.Token)
	if next.Has(http.StatusCreated) != nil || next.Version() <= last.Version {
		t.Errorf("after version %d, a publish with a restored token got %d, version %d", last.Version, next.Status, next.Version())
	}
	n.expectSite(2)
	n.run("rollback", "app")
	n.expectSite(1)

	if said := n.run("status"); !strings.Contains(said, "confirm-recovery") {
		t.Errorf("status says nothing of the hold:\n%s", said)
	}
	n.run("confirm-recovery")
	harness.Within(t, harness.VisibleIn, "status no longer asks for it", func() error {
		if said := n.run("status"); strings.Contains(said, "confirm-recovery") {
			return fmt.Errorf("it says:\n%s", said)
		}
		return nil
	})
}

// expectSite checks a release's files, their compressed variants and its rules.
func (n network) expectSite(build int) {
	n.t.Helper()
	get := func(path string, header ...string) harness.Answer {
		return n.Boxes[0].Get(path, append(header, "Host", "app.harborline.test")...)
	}
	harness.Within(n.t, harness.VisibleIn, "the release is served", func() error {
		for path, file := range map[string]string{"index.html": "index.html", "old": "index.html", "logo.png": "logo.png"} {
			if a := get(path); !bytes.Equal(a.Body, site(build)[file]) {
				return fmt.Errorf("%s gives %d, with %d bytes", a.Request, a.Status, len(a.Body))
			}
		}
		for _, encoding := range []string{"br", "gzip"} {
			if a := get("index.html", "Accept-Encoding", encoding); a.Has(http.StatusOK) != nil || a.Header.Get("Content-Encoding") != encoding {
				return fmt.Errorf("%s gives %d in %q", a.Request, a.Status, a.Header.Get("Content-Encoding"))
			}
		}
		return nil
	})
}

var (
	timedVersions = flag.Int("versions", 0, "time a backup and a restore of so many versions")
	timedBytes    = flag.Int("bytes", 10_000, "the size of each of those")
)

// With -v it prints the times.
func TestABackupAndARestoreOfAGivenSize(t *testing.T) {
	if *timedVersions == 0 {
		t.Skip("is a measurement: give -versions")
	}
	n := start(t, 3, 2, "--disk-mb", "10000")
	dir := t.TempDir()
	objects := n.stock("maps/", *timedVersions, *timedBytes)
	n.backUp(dir)
	objects = append(objects, n.stock("later/", max(1, *timedVersions/100), *timedBytes)...)
	n.backUp(dir)
	n.destroyEveryDisk()
	n.restoreLedger(dir)
	n.restoreFiles(dir)
	expectVersions(t, n.Boxes, objects)
}
