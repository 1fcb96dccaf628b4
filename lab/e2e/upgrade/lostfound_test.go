package upgrade

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestAnOrdinaryBoxsFileInDoubtIsAdoptedAndTheUsualCommandsReadAndReleaseIt(t *testing.T) {
	t.Parallel()
	n := harness.StartDevOf(t, buildCommit(t, formatThree), "--empty", "--sites", "3", "--boxes", "2", "--trusted", "1")
	holder := n.Where(func(b *harness.Box) bool { return b.Ordinary })[0]
	content := harness.Noise("in doubt", 200_000)
	path := filepath.Join(holder.DataDir, "in-doubt", strings.Repeat("ab", 16)+".t5-1.h9f")
	harness.Must(t, errors.Join(
		os.Mkdir(filepath.Dir(path), 0o700),
		os.WriteFile(path, content, 0o600),
		os.WriteFile(path+".name", []byte("6 maps/a+b\n"), 0o600)))
	n.Stop()
	n.StartAgainOf(harness.Binary(t))

	b := n.Boxes[0]
	var found []harness.Found
	harness.Within(t, harness.RepairedIn, "it is adopted, and has its floor", func() (err error) {
		found, err = b.LostAndFound()
		if err != nil || len(found) != 1 || !bytes.Equal(found[0].Bytes, content) {
			return fmt.Errorf("lost+found has %d files: %v", len(found), err)
		}
		return harness.OnFloor(n.Boxes, found[0].Object)
	})
	name := found[0].Name
	listed := runWith(t, harness.Binary(t), b, "ls", "lost+found/")
	if found[0].MeantFor != "-/"+holder.Name+"/maps/a+b" || !strings.Contains(listed, name) {
		t.Errorf("it is called %s, and the listing is: %s", name, listed)
	}
	awaitStatus(t, b, "lost+found is not empty")
	saved := filepath.Join(t.TempDir(), "saved")
	runWith(t, harness.Binary(t), b, "get", name, saved)
	if got, _ := os.ReadFile(saved); !bytes.Equal(got, content) {
		t.Errorf("get gave %d other bytes", len(got))
	}
	runWith(t, harness.Binary(t), b, "rm", name, "--version", strconv.FormatUint(found[0].Version, 10))
	harness.Within(t, harness.RepairedIn, "its release frees the disks", func() error {
		if left := harness.Holders(n.Boxes, found[0].Object); len(left) > 0 {
			return fmt.Errorf("%v have it", left)
		}
		return nil
	})
}
