//go:build faults

package faults

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// inTrash fails unless two boxes have each version's bytes under released/.
func inTrash(boxes []*harness.Box, erased []harness.Object) error {
	for _, o := range erased {
		count := 0
		for _, b := range boxes {
			paths, _ := filepath.Glob(filepath.Join(b.DataDir, "released", fmt.Sprint("*.", len(o.Bytes))))
			for _, path := range paths {
				content, _ := os.ReadFile(path)
				if bytes.Equal(content, o.Bytes) {
					count++
					break
				}
			}
		}
		if count < 2 {
			return fmt.Errorf("%d boxes have version %d of %s in the trash", count, o.Version, o.Name)
		}
	}
	return nil
}

func TestTheTrashOutlastsALargeErasureUploadsThatNeverEndAndKills(t *testing.T) {
	t.Parallel()
	const settled = 5 * time.Second // in which the trash is judged several times
	tr := newTrial(t, 3, 1, "--disk-mb", "20")
	first := tr.Boxes[0]
	var erased []harness.Object
	replace := func(name string, size int) harness.Object {
		old := first.Publish(name, harness.Noise(name, size))
		first.Publish(name, []byte("new"))
		return old
	}
	expectAll := func(after string) {
		t.Helper()
		time.Sleep(settled)
		harness.Within(t, judge.RepairedIn, "the trash after "+after, func() error { return inTrash(tr.Boxes, erased) })
	}
	for i := range 8 {
		erased = append(erased, replace(fmt.Sprint("boards/", i), 100_000))
	}
	harness.MustRun(t, "retain", "boards", "--versions", "1", "--admin-url", first.AdminURL, "--token", first.Token)
	expectAll("a rule")

	replace("boards/large", 12_000_000)
	expectAll("a large erasure")

	upload, err := net.Dial("tcp", strings.TrimPrefix(first.URL, "http://"))
	harness.Must(t, err)
	defer upload.Close()
	fmt.Fprintf(upload, "PUT /films/long HTTP/1.1\r\nHost: box\r\nAuthorization: Bearer %s\r\nContent-Length: 17000000\r\n\r\n", first.Token)
	_, err = upload.Write(make([]byte, 16_000_000))
	harness.Must(t, err)
	erased = append(erased, replace("boards/meanwhile", 100_000))
	expectAll("an erasure beside an open upload")

	for _, b := range tr.Boxes {
		b.Kill()
	}
	for _, b := range tr.Boxes {
		b.Start()
	}
	expectAll("the kills")
}
