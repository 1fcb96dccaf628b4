package backup

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/lab/harness"
)

// The backup is in a second Tidewater. All that is left of the first is a copy of the credentials of a box that it had revoked.
func TestABackupInS3IsRestoredOntoNewMachinesWithOnlyAKeptCopyOfTheKeys(t *testing.T) {
	const location = "s3://backups/harborline"
	server := start(t, 3, 1)
	t.Setenv("AWS_ENDPOINT_URL_S3", server.Boxes[0].S3URL)
	t.Setenv("AWS_ACCESS_KEY_ID", server.S3.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", server.S3.SecretKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	n := start(t, 4, 1)
	kept := filepath.Join(t.TempDir(), "kept")
	retired := n.Boxes[3]
	harness.Must(t, os.CopyFS(kept, os.DirFS(retired.Credentials())))
	n.run("revoke", retired.Name, "--force")
	n.run("bucket", "staff", "--private")
	objects := slices.Concat(n.stock("maps/", 60, 3000), n.stock("films/", 1, 3_000_000), n.stock("empty/", 1, 0))

	server.Boxes[0].Publish("backups/readme", nil) // which makes the bucket
	refuses(t, []string{"backup", location, "--dir", n.Dir}, "anybody can read", `"staff"`)
	server.run("bucket", "backups", "--private")
	n.backUp(location)
	objects = append(objects, n.stock("later/", 2, 3000)...)
	if second := n.backUp(location); second.NewFiles != 2 {
		t.Errorf("the second backup copied %d files", second.NewFiles)
	}
	harness.MustRun(t, "restore", location, "--check")
	n.destroyEveryDisk()

	machines := newMachines(t, n.Token, "depot", "quay", "arena")
	first := machines[0]
	refuses(t, []string{"restore", location, "--credentials", kept, "--data", first.DataDir, "--force"}, "has revoked", "init --from")
	harness.MustRun(t, "init", "--from", kept, "--credentials", first.Credentials(), "--name", first.Name, "--site", first.Site)
	harness.MustRun(t, ledgerStep(location, first, "--force")...)
	invitation := strings.TrimSpace(harness.MustRun(t, "invite", "--credentials", first.Credentials(), "--trusted"))
	peerAddr := first.Argv[len(first.Argv)-1]
	for _, b := range machines {
		b.Argv = append(b.Argv, "--name", b.Name, "--site", b.Site, "--join", peerAddr, "--join-token", invitation)
		harness.StartBox(t, b)
	}
	for _, b := range machines {
		b.AwaitReady()
	}
	harness.MustRun(t, "restore", location, "--admin-url", first.AdminURL, "--token", n.Token)

	expectVersions(t, machines, objects)
	harness.Must(t, machines[1].Get("staff/anything").Has(http.StatusUnauthorized))
	revoke := []string{"revoke", n.Boxes[0].Name, "--admin-url", first.AdminURL, "--token", n.Token}
	refuses(t, revoke, "confirm-recovery")
	harness.MustRun(t, "confirm-recovery", "--admin-url", first.AdminURL, "--token", n.Token)
	harness.MustRun(t, revoke...)
	harness.Must(t, harness.OnFloor(machines, machines[2].Publish("maps/next", []byte("it goes on"))))
}

// newMachines describes a box in each site, with an empty disk and no credentials. The last argument of each is its peer address.
func newMachines(t *testing.T, token string, sites ...string) (boxes []*harness.Box) {
	dir := t.TempDir()
	var listeners []string
	for _, site := range sites {
		listeners = append(listeners, site+"/http", site+"/admin", site+"/peer")
	}
	lease, err := ports.Reserve(dir, listeners)
	harness.Must(t, err)
	t.Cleanup(lease.Close)
	for _, site := range sites {
		data := filepath.Join(dir, site)
		harness.Must(t, os.Mkdir(data, 0o700))
		boxes = append(boxes, &harness.Box{
			Name: site + "-1", Site: site, Token: token, DataDir: data, Log: data + ".log",
			URL: "http://" + lease.Addr(site+"/http"), AdminURL: "http://" + lease.Addr(site+"/admin"),
			Argv: []string{
				harness.Binary(t), "serve", "--credentials", data + "-credentials", "--data", data,
				"--listen", lease.Addr(site + "/http"), "--admin-listen", lease.Addr(site + "/admin"), "--peer-listen", lease.Addr(site + "/peer"),
			},
		})
	}
	t.Cleanup(func() { harness.ReviewLogs(t, boxes) })
	return boxes
}
