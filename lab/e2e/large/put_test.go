package large

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/lab/harness"
)

// This alone has the real sizes.
func TestAVersionLargerThanAnyDiskSurvivesAHoldersDeath(t *testing.T) {
	n := startReal(t)
	first := n.Boxes[0]
	match := newFilm(*megabytes * 1e6)
	file := match.file(t)
	var upload errgroup.Group
	upload.Go(func() error {
		output, err := harness.Run(t, "put", "films/match", file, "--url", first.URL, "--token", first.Token)
		t.Log(output)
		return err
	})
	n.awaitHolder(n.Boxes[1:]).Kill()
	harness.Must(t, upload.Wait())
	match.await(t, first, "films/match")
}

func TestALargeVersionIsShownDrainedRestoredAndErased(t *testing.T) {
	n := start(t, 3, 2)
	first := n.Boxes[0]
	last := n.Boxes[len(n.Boxes)-1]
	match := newFilm(filmBytes)
	n.run("put", "films/match", match.file(t))
	if where := n.run("where", "films/match"); !strings.Contains(where, "parts have their floor here") {
		t.Errorf("where doesn't show the parts' holders:\n%s", where)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	n.run("backup", backup)
	n.restore(backup, (*harness.Box).Wipe)
	match.await(t, last, "films/match")

	n.run("drain", last.Name)
	n.expectFloor(match.size)
	if bytes := floorBytes(last); bytes > 0 {
		t.Errorf("the drained box has %d bytes", bytes)
	}
	version := first.Get("films/match", "Range", "bytes=-1").Version()
	n.run("rm", "films/match", "--version", fmt.Sprint(version))
	n.expectFloor(0)
}

// restore brings the network back, after some damage to every box.
func (n network) restore(backup string, damage func(*harness.Box)) {
	for _, b := range n.Boxes {
		b.Kill()
	}
	for _, b := range n.Boxes {
		damage(b)
	}
	harness.MustRun(n.t, "restore", backup, "--credentials", n.Boxes[0].Credentials(), "--data", n.Boxes[0].DataDir, "--force")
	for _, b := range n.Boxes {
		b.Start()
	}
	for _, b := range n.Boxes {
		b.AwaitReady()
	}
	n.run("restore", backup)
}

func TestALargePutThatIsRefusedOrGivenUpLeavesNothing(t *testing.T) {
	n := start(t, 3, 2, "--trusted", "1")
	first := n.Boxes[0]
	match := newFilm(filmBytes)
	expect := func(what string, status, want int) {
		t.Helper()
		if status != want {
			t.Errorf("%s got %d, want %d", what, status, want)
		}
	}
	expect("one that the network has no room for", put(first, "films/huge", 64<<30, match.whole()), http.StatusInsufficientStorage)
	expect("one whose condition fails", put(first, "films/match", match.size, match.whole(), "If-Match", "*"), http.StatusPreconditionFailed)
	rest, client := io.Pipe()
	go put(first, "films/match", match.size, io.MultiReader(match.section(0, 5*harness.SmallPartBytes+100_000), rest))
	n.expectFloor(5 * harness.SmallPartBytes)
	client.CloseWithError(errors.New("given up"))
	n.expectFloor(0)
	put(first, "films/match", -1, io.MultiReader(match.whole(), iotest.ErrReader(errors.New("given up"))))
	n.expectFloor(0)
	harness.Must(t, first.Get("films/match").Refuses(http.StatusNotFound))

	n.run("bucket", "clips", "--quota", fmt.Sprint(match.size/1e6, "MB"))
	expect("one of unknown length, past its quota", put(first, "clips/match", -1, newFilm(2*filmBytes).whole()), http.StatusInsufficientStorage)
	n.expectFloor(0)
	expect("one that just fills its quota", put(first, "clips/match", -1, match.whole()), http.StatusCreated)
	match.expect(t, first, "clips/match", 0, match.size)
	harness.Must(t, first.Put("clips/more", []byte("x")).Refuses(http.StatusInsufficientStorage))
}

func TestALargeFileIsDeployedOnceRolledBackAndExpectedInACut(t *testing.T) {
	n := start(t, 4, 2, "--trusted", "1")
	first := n.Boxes[0]
	far := n.Boxes[len(n.Boxes)-1]
	deploy := func(f film) {
		dir := filepath.Dir(f.file(t))
		n.run("deploy", dir, "app")
		f.await(t, first, "app/film")
	}
	older := newFilm(filmBytes)
	newer := newFilm(filmBytes)
	deploy(older)
	deploy(newer)
	deploy(newer)
	n.expectFloor(2 * filmBytes)
	n.run("rollback", "app")
	older.await(t, first, "app/film")

	n.run("expect", "app/", "--sites", far.Site, "--wait")
	n.Cut(far.Site)
	older.await(t, far, "app/film")
}

func TestAnOriginsLargeFileIsKeptOnceAndAPrivateOneNeedsItsToken(t *testing.T) {
	n := start(t, 3, 2)
	last := n.Boxes[len(n.Boxes)-1]
	match := newFilm(filmBytes)
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "max-age=3600")
		if r.URL.Path == "/sized" {
			w.Header().Set("Content-Length", fmt.Sprint(match.size))
		}
		io.Copy(w, match.whole())
	}))
	defer origin.Close()
	n.run("bucket", "old", "--origin", origin.URL)
	for _, name := range []string{"old/sized", "old/chunked", "old/sized"} {
		match.await(t, last, name)
	}
	n.expectFloor(2 * match.size)

	n.run("bucket", "paid", "--private")
	n.run("put", "paid/match", match.file(t))
	first := n.Boxes[0]
	tag := first.Get("paid/match", "Range", "bytes=0-0", "Authorization", "Bearer "+n.Token).Header.Get("ETag")
	for ifRange, want := range map[string]int{tag: http.StatusPartialContent, `"other"`: http.StatusOK} {
		harness.Must(t, first.Get("paid/match", "Range", "bytes=200000-400000", "If-Range", ifRange, "Authorization", "Bearer "+n.Token).Has(want))
	}
	if a := first.Get("paid/match", "Range", "bytes=200000-400000"); a.Status/100 != 4 {
		t.Errorf("a stranger got %d", a.Status)
	}
}
