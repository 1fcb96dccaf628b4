package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// beginUpload announces an upload of some length, and sends only the first bytes of it.
func beginUpload(t *testing.T, b *harness.Box, name string, length int64, first []byte) *net.TCPConn {
	t.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(b.URL, "http://"))
	harness.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	_, err = fmt.Fprintf(conn, "PUT /%s HTTP/1.1\r\nHost: box\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", name, b.Token, length, first)
	harness.Must(t, err)
	return conn.(*net.TCPConn)
}

func TestBadRequestsAreRefusedClearlyAndChangeNothing(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	b := n.Boxes[0]
	o := b.Publish("menus/today", harness.Noise("menu", 1000))
	junk := []byte("junk")
	url := b.URL + "/" + o.Name

	for _, refusal := range []struct {
		harness.Answer
		status int
	}{
		{b.Put("Not_A_Bucket!/key", junk), http.StatusBadRequest},
		{b.Put("menus/", junk), http.StatusBadRequest},
		{b.Put("menus/a/../today", junk), http.StatusBadRequest},
		{b.Put("menus/%00", junk), http.StatusBadRequest},
		{b.Put("menus/"+strings.Repeat("k", 2000), junk), http.StatusBadRequest},
		{harness.Do(http.MethodPut, url, junk), http.StatusUnauthorized},
		{harness.Do(http.MethodPut, url, junk, "Authorization", "Bearer "+n.Token+"x"), http.StatusUnauthorized},
		{harness.Do(http.MethodDelete, url, nil), http.StatusUnauthorized},
		{harness.Do(http.MethodGet, b.AdminURL+"/copies/"+o.Name, nil), http.StatusUnauthorized},
		{b.Put(o.Name, junk, "If-None-Match", "*"), http.StatusPreconditionFailed},
		{b.Put(o.Name, junk, "If-Match", `"another"`), http.StatusPreconditionFailed},
		{b.Get("menus/never"), http.StatusNotFound},
		{b.Get(o.Name + "?version=soon"), http.StatusBadRequest},
		{b.Get(o.Name, "Tidewater-Min-Version", "-1"), http.StatusBadRequest},
		{b.Get(o.Name, "Tidewater-Min-Version", "999999"), http.StatusServiceUnavailable},
		{b.Get(o.Name, "Range", "bytes=1000-"), http.StatusRequestedRangeNotSatisfiable},
	} {
		if err := refusal.Refuses(refusal.status); err != nil {
			t.Error(err)
		}
	}
	if a := b.Get(o.Name, "Range", "bytes=990-5000"); a.Status != http.StatusPartialContent || !bytes.Equal(a.Body, o.Bytes[990:]) {
		t.Errorf("a range that runs past the end: status %d with %d bytes, want the last 10", a.Status, len(a.Body))
	}

	if status := harness.StatusOn(t, beginUpload(t, b, o.Name, 1<<40, nil)); status != http.StatusRequestEntityTooLarge {
		t.Errorf("a terabyte got status %d", status)
	}
	for _, name := range []string{o.Name, "menus/never"} {
		cutOff := beginUpload(t, b, name, 2_000_000, harness.Noise("half", 1_000_000))
		cutOff.CloseWrite()
		if status := harness.StatusOn(t, cutOff); status != http.StatusBadRequest {
			t.Errorf("half an upload got status %d", status)
		}
	}

	// Once a later publish shows everywhere, so would anything that had slipped through.
	readEverywhere(t, n.Boxes, b.Publish("menus/later", []byte("later")))
	for _, b := range n.Boxes {
		harness.Must(t, b.Get(o.Name).Is(o))
		harness.Must(t, b.Get("menus/never").Refuses(http.StatusNotFound))
	}
}

func floorBytes(b *harness.Box) (total int64) {
	filepath.WalkDir(filepath.Join(b.DataDir, "floor"), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}

func TestDemandCopiesMakeWayAndThenAFullNetworkRefusesWith507(t *testing.T) {
	t.Parallel()
	const (
		diskMB = 5
		size   = 1_000_000
	)
	n := harness.Start(t, 3, 2, "--disk-mb", fmt.Sprint(diskMB))
	var objects []harness.Object
	var refused string
	for i := 0; refused == ""; i++ {
		name := fmt.Sprintf("clips/%d", i)
		body := harness.Noise(name, size)
		a := n.Boxes[i%len(n.Boxes)].Put(name, body)
		if a.Status != http.StatusCreated {
			harness.Must(t, a.Refuses(http.StatusInsufficientStorage))
			refused = name
			continue
		}
		objects = append(objects, a.Published(name, body))
		readEverywhere(t, n.Boxes, objects[i]) // fills the spare room with demand copies
		for _, b := range n.Boxes {
			if used := floorBytes(b); used > diskMB*1e6 {
				t.Fatalf("%s holds %d bytes", b.Name, used)
			}
		}
	}
	// Ten would fit exactly. The last one or two may find their room on too few boxes.
	if len(objects) < 8 {
		t.Errorf("only %d objects were taken", len(objects))
	}
	harness.Must(t, harness.OnFloor(n.Boxes, objects...))
	readEverywhere(t, n.Boxes, objects...)
	harness.Must(t, n.Boxes[0].Get(refused).Refuses(http.StatusNotFound))

	harness.Must(t, n.Boxes[0].Delete(fmt.Sprintf("%s?version=%d", objects[0].Name, objects[0].Version)).Has(http.StatusNoContent))
	harness.Within(t, harness.RepairedIn, "room again", func() error {
		return n.Boxes[0].Put(refused, harness.Noise(refused, size)).Has(http.StatusCreated)
	})
}

func TestABadCommandLineSaysWhatIsWrong(t *testing.T) {
	t.Parallel()
	for command, complaint := range map[string]string{
		"dev --sights 3":          "--sights",
		"dev --sites many":        "--sites",
		"dev --sites 0":           "--sites",
		"dev --sites 1":           "2 sites",
		"dev --disk-mb -5":        "--disk-mb",
		"dev --idle-after soon":   "--idle-after",
		"dev cut":                 "name the sites",
		"dev heal --dir nowhere":  "no network is running",
		"serve --credentials new": "--data",
		"sail":                    "unknown command",
	} {
		if output, err := harness.Run(t, strings.Fields(command)...); err == nil || !strings.Contains(output, complaint) {
			t.Errorf("tidewater %s: error %v, and no word of %q in:\n%s", command, err, complaint, output)
		}
	}
}
