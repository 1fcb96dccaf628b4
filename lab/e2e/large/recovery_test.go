//go:build faults

package large

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

// This takes over a minute, since the parts that have no record are adopted only once their tickets have ended.
func TestALargeVersionWhoseCommitARestoreGivesUpCanBeJoinedFromLostAndFound(t *testing.T) {
	const earlyBytes = 8*harness.SmallPartBytes + 1000
	n := start(t, 3, 1)
	first := n.Boxes[0]
	match := newFilm(filmBytes)
	body, client := io.Pipe()
	answered := make(chan int, 1)
	go func() { answered <- put(first, "films/match", match.size, body) }()
	io.Copy(client, match.section(0, earlyBytes))
	n.expectFloor(8 * harness.SmallPartBytes)
	backup := filepath.Join(t.TempDir(), "backup")
	n.run("backup", backup)
	io.Copy(client, match.section(earlyBytes, match.size))
	client.Close()
	if status := <-answered; status != http.StatusCreated {
		t.Fatalf("the put got %d", status)
	}
	n.restore(backup, func(b *harness.Box) { harness.Must(t, os.RemoveAll(filepath.Join(b.DataDir, "ledger"))) })

	harness.Within(t, 2*harness.RepairedIn, "lost+found has all of it, in order", func() error {
		found, err := first.LostAndFound()
		rest := match.section(0, match.size)
		var lastPlace string
		for _, run := range found {
			if run.MeantFor != lastPlace { // a part may have been sent twice
				_, wrong := comparison{want: rest}.Write(run.Bytes)
				err = errors.Join(err, wrong)
			}
			lastPlace = run.MeantFor
		}
		if missing, _ := io.Copy(io.Discard, rest); missing > 0 {
			return fmt.Errorf("the last %d bytes are missing", missing)
		}
		return err
	})

	if said, err := harness.Run(t, "rm", "--prefix", "lost+found/", "--dir", n.Dir); err == nil {
		t.Errorf("lost+found was hidden, and not freed: %s", said)
	}
	n.run("rm", "--prefix", "lost+found/films/", "--erase")
	n.expectFloor(0)
}
