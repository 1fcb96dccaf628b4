package e2e

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/lab/harness"
)

func TestAnOperatorSetsUpThreeSitesWithInitAndServe(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	var listeners []string
	for _, site := range []string{"depot", "quay", "arena", "pier", "mall"} {
		listeners = append(listeners, site+"/http", site+"/admin", site+"/peer")
	}
	lease, err := ports.Reserve(dir, listeners)
	harness.Must(t, err)
	t.Cleanup(lease.Close)
	credentials := func(site string) string { return filepath.Join(dir, site+"-credentials") }
	serve := func(site string, flags ...string) []string {
		return append([]string{"serve", "--credentials", credentials(site), "--data", filepath.Join(dir, site), "--listen", lease.Addr(site + "/http"),
			"--admin-listen", lease.Addr(site + "/admin"), "--peer-listen", lease.Addr(site + "/peer")}, flags...)
	}
	join := func(site, through, token string) []string {
		return serve(site, "--name", site+"-1", "--site", site, "--join", lease.Addr(through+"/peer"), "--join-token", strings.TrimSpace(token))
	}

	var keys struct{ Token string }
	harness.Must(t, json.Unmarshal([]byte(harness.MustRun(t, "init", "--credentials", credentials("depot"), "--name", "depot-1", "--site", "depot", "--json")), &keys))
	var boxes []*harness.Box
	t.Cleanup(func() { harness.ReviewLogs(t, boxes) })
	start := func(site string, args []string) *harness.Box {
		b := harness.StartBox(t, &harness.Box{
			Name: site + "-1", Site: site, Token: keys.Token, Argv: slices.Insert(args, 0, harness.Binary(t)),
			DataDir: filepath.Join(dir, site), Log: filepath.Join(dir, site+".log"),
			URL: "http://" + lease.Addr(site+"/http"), AdminURL: "http://" + lease.Addr(site+"/admin"),
		})
		boxes = append(boxes, b)
		b.AwaitReady()
		return b
	}

	depot := start("depot", serve("depot"))
	if a := depot.Put("maps/early", []byte("x")); a.Status < 500 {
		t.Errorf("one box can't make a floor, and yet a publish got %d (%v)", a.Status, a.Err)
	}
	start("quay", join("quay", "depot", harness.MustRun(t, "invite", "--credentials", credentials("depot"), "--trusted")))
	arena := start("arena", join("arena", "quay", harness.MustRun(t, "invite", "--credentials", credentials("depot"))))
	harness.Must(t, depot.Put("maps/early", []byte("two voters are too few")).Refuses(http.StatusServiceUnavailable))
	harness.Must(t, arena.Get("maps/early").Refuses(http.StatusServiceUnavailable))
	start("pier", join("pier", "depot", harness.MustRun(t, "invite", "--credentials", credentials("depot"), "--trusted")))

	harness.MustRun(t, "init", "--credentials", credentials("rival"), "--name", "rival-1", "--site", "rival")
	if output, err := harness.Run(t, join("mall", "depot", harness.MustRun(t, "invite", "--credentials", credentials("rival")))...); err == nil || !strings.Contains(output, "another network") {
		t.Errorf("joining with another network's token: %v\n%s", err, output)
	}

	content := harness.Noise("map", 3_000_000)
	in := filepath.Join(dir, "in")
	out := filepath.Join(dir, "out")
	harness.Must(t, os.WriteFile(in, content, 0o644))
	harness.MustRun(t, "put", "--url", depot.URL, "--token", keys.Token, "maps/line", in)
	harness.Must(t, harness.OnFloor(boxes, harness.Object{Name: "maps/line", Bytes: content}))
	harness.Within(t, harness.VisibleIn, "reading at the ordinary box", func() error {
		_, err := harness.Run(t, "get", "--url", arena.URL, "maps/line", out)
		return err
	})
	if got, err := os.ReadFile(out); err != nil || !bytes.Equal(got, content) {
		t.Errorf("get wrote %d bytes that are not those put: %v", len(got), err)
	}
	if where := harness.MustRun(t, "where", "--admin-url", depot.AdminURL, "--token", keys.Token, "maps/line"); strings.Count(where, "floor") < 3 {
		t.Errorf("where leaves out a floor copy:\n%s", where)
	}
	if a := arena.Put("maps/line", []byte("x")); a.Status < 400 || a.Status > 499 {
		t.Errorf("a publish at an ordinary box got %d (%v)", a.Status, a.Err)
	}
}
