//go:build faults

package upgrade

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/ledger/archive"
	"harborline.example/tidewater/lab/harness"
)

func awaitFloor(t *testing.T, boxes []*harness.Box, objects []harness.Object) {
	t.Helper()
	harness.Within(t, harness.RepairedIn, "every version is on its floor", func() error { return harness.OnFloor(boxes, objects...) })
}

// awaitKept allows twice a repair's time, since kept copies are made on spare link time.
func awaitKept(t *testing.T, boxes []*harness.Box, objects []harness.Object) {
	t.Helper()
	harness.Within(t, 2*harness.RepairedIn, "every version is on a trusted box", func() error { return onTrustedDisks(boxes, objects) })
}

func onTrustedDisks(boxes []*harness.Box, objects []harness.Object) error {
	held := map[[sha256.Size]byte]bool{}
	note := func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // a folder has none, nor has a file that has just gone
		held[sha256.Sum256(content)] = true
		return nil
	}
	for _, b := range trustedAmong(boxes) {
		filepath.WalkDir(filepath.Join(b.DataDir, "floor"), note)
		filepath.WalkDir(filepath.Join(b.DataDir, "kept"), note)
	}
	for _, o := range objects {
		if !held[sha256.Sum256(o.Bytes)] {
			return fmt.Errorf("version %d of %s is on no trusted box", o.Version, o.Name)
		}
	}
	return nil
}

// expectWhole looks for each version on the disks, and reads it at every box.
func expectWhole(t *testing.T, boxes []*harness.Box, objects []harness.Object) {
	each(boxes, (*harness.Box).AwaitReady)
	awaitFloor(t, boxes, objects)
	awaitKept(t, boxes, objects)
	var reads errgroup.Group
	reads.SetLimit(32)
	for i, o := range objects {
		reads.Go(func() error { return readCompressed(boxes[i%len(boxes)], o) })
		for _, b := range boxes {
			reads.Go(func() error { return b.Get(exactly(o)).Is(o) })
		}
	}
	harness.Must(t, reads.Wait())
}

// readCompressed allows the plain bytes too, since variants may be lost with the ordinary boxes.
func readCompressed(b *harness.Box, o harness.Object) error {
	a := b.Get(exactly(o), "Accept-Encoding", "gzip")
	if a.Header.Get("Content-Encoding") != "gzip" {
		return a.Is(o)
	}
	decoder, err := gzip.NewReader(bytes.NewReader(a.Body))
	if err != nil {
		return fmt.Errorf("%s, with gzip: %w", a.Request, err)
	}
	plain, err := io.ReadAll(decoder)
	if err != nil || !bytes.Equal(plain, o.Bytes) {
		return fmt.Errorf("%s, with gzip: WRONG BYTES (%v)", a.Request, err)
	}
	return nil
}

// expectEqualCatalogues compares every row among the trusted boxes, which alone export theirs, and the listing among all.
func expectEqualCatalogues(t *testing.T, boxes []*harness.Box) {
	var observer struct{ Token string }
	said := runWith(t, harness.Binary(t), trustedAmong(boxes)[0], "token", "create", "--role", "observer", "--json")
	harness.Must(t, json.Unmarshal([]byte(said), &observer))
	listing := func(b *harness.Box) (string, error) { return listingOf(b, observer.Token) }
	harness.Within(t, harness.RepairedIn, "the trusted boxes export one catalogue", func() error { return allAgree(trustedAmong(boxes), exportOf) })
	harness.Within(t, harness.VisibleIn, "all boxes give one listing", func() error { return allAgree(boxes, listing) })
}

func allAgree(boxes []*harness.Box, describe func(*harness.Box) (string, error)) error {
	camps := map[string][]*harness.Box{}
	for _, b := range boxes {
		description, err := describe(b)
		if err != nil {
			return err
		}
		camps[description] = append(camps[description], b)
	}
	if len(camps) > 1 {
		return fmt.Errorf("the boxes differ: %v", camps)
	}
	return nil
}

func exportOf(b *harness.Box) (string, error) {
	a := harness.Do(http.MethodGet, b.AdminURL+"/v1/backup/catalogue", nil, "Authorization", "Bearer "+b.Token)
	if err := a.Has(http.StatusOK); err != nil {
		return "", err
	}
	m, err := archive.Read(bytes.NewReader(a.Body), func([]byte) error { return nil })
	return fmt.Sprintf("position %d, pages %x", m.Mark.Position, m.Pages), err
}

func listingOf(b *harness.Box, token string) (string, error) {
	var rows []byte
	for after := ""; ; {
		var page struct {
			Objects json.RawMessage
			Next    string
		}
		a := b.Get("-/list/"+trafficBucket+"?after="+url.QueryEscape(after), "Authorization", "Bearer "+token)
		if err := a.Has(http.StatusOK); err != nil {
			return "", err
		}
		if err := json.Unmarshal(a.Body, &page); err != nil || len(page.Objects) == 0 {
			return "", fmt.Errorf("%s gave no listing: %.200s", a.Request, a.Body)
		}
		rows = append(rows, page.Objects...)
		after = page.Next
		if after == "" {
			return fmt.Sprintf("%d bytes, hash %x", len(rows), sha256.Sum256(rows)), nil
		}
	}
}

// expectNoCatalogueWasReplaced catches a difference that mended itself before the end.
func expectNoCatalogueWasReplaced(t *testing.T, boxes []*harness.Box) {
	for _, b := range boxes {
		log, err := os.ReadFile(b.Log)
		harness.Must(t, err)
		if bytes.Contains(log, []byte("catalogue differs from the voters'")) {
			t.Errorf("%s came to another catalogue than the voters'", b)
		}
	}
}
