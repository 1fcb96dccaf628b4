// Package backup tests backups and restores on real processes.
package backup

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

type network struct {
	*harness.Network
	t *testing.T
}

func start(t *testing.T, sites, boxes int, flags ...string) network {
	return network{Network: harness.Start(t, sites, boxes, flags...), t: t}
}

func (n network) run(args ...string) string {
	n.t.Helper()
	return harness.MustRun(n.t, append(args, "--dir", n.Dir)...)
}

// refuses runs a command that must fail, and say some things.
func refuses(t *testing.T, command []string, words ...string) {
	t.Helper()
	output, err := harness.Run(t, command...)
	for _, word := range words {
		if err == nil || !strings.Contains(output, word) {
			t.Errorf("tidewater %s: %v, and no word of %q:\n%s", strings.Join(command, " "), err, word, output)
		}
	}
}

// A taken is what a backup says of itself.
type taken struct {
	Snapshot string
	Versions int
	Bytes    int64
	NewFiles int   `json:"new_files"`
	NewBytes int64 `json:"new_bytes"`
	Mended   int
}

func (n network) backUp(to string, flags ...string) (result taken) {
	n.t.Helper()
	began := time.Now()
	harness.Must(n.t, json.Unmarshal([]byte(n.run(append([]string{"backup", to, "--json"}, flags...)...)), &result))
	n.t.Logf("backed up in %.2f s: %+v", time.Since(began).Seconds(), result)
	return result
}

// stock publishes many names of one size.
func (n network) stock(prefix string, count, sizeBytes int) []harness.Object {
	n.t.Helper()
	objects := make([]harness.Object, count)
	var publishes errgroup.Group
	publishes.SetLimit(max(1, min(64, 100_000_000/max(sizeBytes, 1))))
	for i := range objects {
		publishes.Go(func() error {
			name := fmt.Sprint(prefix, i)
			content := harness.Noise(name, sizeBytes)
			a := n.Boxes[0].Put(name, content)
			objects[i] = a.Published(name, content)
			return a.Has(http.StatusCreated)
		})
	}
	harness.Must(n.t, publishes.Wait())
	return objects
}

func (n network) destroyEveryDisk() {
	for _, b := range n.Live() {
		b.Kill()
	}
	for _, b := range n.Boxes {
		b.Wipe()
	}
}

func ledgerStep(from string, b *harness.Box, flags ...string) []string {
	return append([]string{"restore", from, "--credentials", b.Credentials(), "--data", b.DataDir}, flags...)
}

// restoreLedger takes the first step of a restore, and starts every box.
func (n network) restoreLedger(from string, flags ...string) {
	n.t.Helper()
	began := time.Now()
	harness.MustRun(n.t, ledgerStep(from, n.Boxes[0], append(flags, "--force")...)...)
	restored := time.Now()
	for _, b := range n.Boxes {
		b.Start()
	}
	for _, b := range n.Boxes {
		b.AwaitReady()
	}
	n.t.Logf("restored the ledger in %.2f s, and every box was ready %.2f s later", restored.Sub(began).Seconds(), time.Since(restored).Seconds())
}

func (n network) restoreFiles(from string) {
	n.t.Helper()
	began := time.Now()
	said := n.run("restore", from)
	n.t.Logf("in %.2f s: %s", time.Since(began).Seconds(), said)
}

// expectVersions checks the floor from the disks, and reads each version by its number.
func expectVersions(t *testing.T, boxes []*harness.Box, objects []harness.Object, header ...string) {
	t.Helper()
	harness.Must(t, harness.OnFloor(boxes, objects...))
	var reads errgroup.Group
	reads.SetLimit(8)
	for i, o := range objects {
		reads.Go(func() error {
			return boxes[i%len(boxes)].Get(fmt.Sprint(o.Name, "?version=", o.Version), header...).Is(o)
		})
	}
	harness.Must(t, reads.Wait())
}
