package sites

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/lab/harness"
)

func TestADeployUploadsWhatChangedAndARollbackNothing(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	far := n.Boxes[2]
	one := buildApp(1)
	two := buildApp(2)
	n.refuses("no earlier release", "rollback", "app")
	first := n.deploy(one.folder)
	second := n.deploy(two.folder)
	if first.Uploaded != 5 || second.Uploaded != 4 {
		t.Errorf("the deploys uploaded %d and %d files, want 5 and 4", first.Uploaded, second.Uploaded)
	}
	n.settle()
	page := far.Get("", "Host", host)
	vendor := far.Get(one.vendor, "Host", host)
	harness.Must(t, is(page, "", two.folder["index.html"]))
	harness.Must(t, is(far.Get(one.chunk, "Host", host), "", one.folder[one.chunk]))
	if page.Version() != second.Release || vendor.Version() != first.Release || vendor.Header.Get("Cache-Control") != "public, max-age=31536000, immutable" {
		t.Errorf("after releases %d and %d, the page has %v, and the unchanged file %v", first.Release, second.Release, page.Header, vendor.Header)
	}

	floor := n.files("floor")
	third := n.release("rollback", "app")
	if n.files("floor") != floor {
		t.Error("the rollback made copies")
	}
	harness.Within(t, harness.VisibleIn, "the rollback", func() error {
		return is(far.Get("trains/7", "Host", host, "Accept", "text/html", "If-None-Match", page.Header.Get("Etag")), "", one.folder["index.html"])
	})
	harness.Must(t, is(far.Get(fmt.Sprint("app/index.html?version=", second.Release)), "", two.folder["index.html"]))
	harness.Must(t, is(far.Get("app/index.html", "Tidewater-Min-Version", fmt.Sprint(third.Release)), "", one.folder["index.html"]))

	n.Stop()
	n.StartAgain()
	harness.Within(t, harness.VisibleIn, "the site after a restart", func() error {
		return is(n.Boxes[1].Get(one.main, "Host", host, "Accept-Encoding", "br"), "br", one.folder[one.main])
	})
}

func TestADeployThatIsKilledChangesNothingAndCarriesOn(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	box := n.Boxes[0]
	old := buildApp(1)
	next := buildApp(2)
	release := n.deploy(old.folder).Release
	for i := range 500 {
		next.folder[fmt.Sprint("tiles/", i, ".png")] = harness.Noise(fmt.Sprint(i), 2000)
	}
	dir := next.write(t)
	floor := n.files("floor")
	deploy := exec.CommandContext(t.Context(), harness.Binary(t), n.command("deploy", dir, "app")...)
	harness.Must(t, deploy.Start())
	for began := time.Now(); n.files("floor") < floor+3*100 && time.Since(began) < time.Minute; {
		time.Sleep(time.Millisecond)
	}
	harness.Must(t, deploy.Process.Kill())
	if deploy.Wait() == nil {
		t.Fatal("the deploy had ended, so this shows nothing")
	}
	n.settle()
	harness.Must(t, is(box.Get("app/index.html"), "", old.folder["index.html"]))
	for _, key := range []string{next.main, "tiles/0.png"} {
		harness.Must(t, box.Get("app/"+key).Refuses(404))
		for v := range uint64(100) {
			if a := box.Get(fmt.Sprint("app/", key, "?version=", release+v)); a.Status == 200 {
				t.Fatalf("%s gave bytes that were never published", a.Request)
			}
		}
	}
	if again := n.release("deploy", dir, "app"); again.Uploaded > 450 {
		t.Errorf("the second try uploaded %d files", again.Uploaded)
	}
	harness.Must(t, is(box.Get("app/tiles/499.png"), "", next.folder["tiles/499.png"]))
}

func TestBadFoldersAndTakenHostsAreRefusedAndLeaveNothing(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1, "--disk-mb", "64")
	n.refuses(`taken by bucket "app"`, "bucket", "rival", "--host", host)
	n.refuses("no scheme", "bucket", "rival", "--host", "https://"+host)
	n.refuses("is empty", "deploy", t.TempDir(), "app")
	n.refuses("no such file", "deploy", "nowhere", "app")
	dir := folder{"index.html": nil, "film.mp4": nil}.write(t)
	harness.Must(t, os.Truncate(filepath.Join(dir, "film.mp4"), object.MaxVersionBytes+1))
	n.refuses("film.mp4 has", "deploy", dir, "app")
	dir = folder{"index.html": nil}.write(t)
	harness.Must(t, os.Symlink("/etc/passwd", filepath.Join(dir, "outside")))
	n.refuses("outside", "deploy", dir, "app")

	huge := folder{}
	for i := range 20 {
		huge[fmt.Sprint(i, ".mp4")] = harness.Noise(fmt.Sprint(i), 5<<20)
	}
	n.refuses("room", "deploy", huge.write(t), "app")
	n.awaitFiles("floor", 0)
	harness.Must(t, n.Boxes[0].Get("app/0.mp4").Refuses(404))
	n.deploy(folder{"index.html": nil, "a b/ü?#%.txt": []byte("odd")})
	harness.Must(t, is(n.Boxes[0].Get("a%20b/%C3%BC%3F%23%25.txt", "Host", host), "", []byte("odd")))
}

func TestACutOffBoxServesTheOldReleaseOnlyToThoseWhoHaveNotSeenTheNew(t *testing.T) {
	t.Parallel()
	n := start(t, 4, 1)
	near := n.Boxes[0]
	far := n.Boxes[3]
	one := buildApp(1)
	two := buildApp(2)
	n.deploy(one.folder)
	n.settle()
	var stayed string
	for range 5 {
		stayed = cookieOf(far.Get("app/index.html"))
		harness.Must(t, is(far.Get("app/config.json"), "", one.folder["config.json"]))
	}
	n.Cut(far.Site)
	n.deploy(two.folder)
	for _, seen := range []string{"index.html", two.chunk, two.vendor} {
		var cookie string
		harness.Within(t, harness.VisibleIn, "a fresh answer", func() error {
			a := near.Get("app/" + seen)
			cookie = cookieOf(a)
			if a.Header.Get("Tidewater-Stale") != "" {
				return fmt.Errorf("%s is stale", a.Request)
			}
			return is(a, "", two.folder[seen])
		})
		harness.Must(t, far.Get("app/config.json", "Cookie", cookie).Refuses(503))
		harness.Must(t, far.Get("trains/7", "Host", host, "Accept", "text/html", "Cookie", cookie).Refuses(503))
	}
	harness.Must(t, is(far.Get("trains/7", "Host", host, "Accept", "text/html", "Cookie", stayed), "", one.folder["index.html"]))
	harness.Must(t, is(far.Get("app/config.json", "Cookie", stayed), "", one.folder["config.json"]))
}

func TestANewReleaseGoesWhereTheLastWasRead(t *testing.T) {
	t.Parallel()
	n := start(t, 6, 2)
	site := n.Site("s5")
	last := buildApp(1)
	n.deploy(last.folder)
	for build := 2; build <= 4; build++ {
		n.settle()
		for i := range 100 {
			for _, key := range []string{last.main, last.chunk, last.vendor} {
				harness.Must(t, is(site[i%2].Get("app/"+key, "Accept-Encoding", "br"), "br", last.folder[key]))
			}
		}
		last = buildApp(build)
		n.deploy(last.folder)
		for _, key := range []string{last.main, last.chunk, last.vendor} {
			// A HEAD draws no copy.
			harness.Within(t, harness.VisibleIn, key+" in its readers' site", func() error {
				if a := harness.Do("HEAD", site[0].URL+"/app/"+key, nil, "Accept-Encoding", "br"); a.Status != 200 || a.Header.Get("Tidewater-Source") == "remote" {
					return fmt.Errorf("%d, %v", a.Status, a.Header)
				}
				return nil
			})
		}
	}
}
