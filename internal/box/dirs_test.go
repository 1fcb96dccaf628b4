package box

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/transport/identity"
)

func TestNoFlippedBitInTheLabelKeepsABoxFromItsDisk(t *testing.T) {
	t.Parallel()
	credentials := must(identity.Init(t.TempDir(), "depot-1", "depot", ""))
	b := &box{cfg: Config{DataDir: t.TempDir()}, credentials: credentials, self: credentials.Self()}
	if err := b.claimDataDir(); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(b.cfg.DataDir, labelFile)
	sound := must(os.ReadFile(path))
	for at := range sound {
		rotten := slices.Clone(sound)
		rotten[at] ^= 1 << (at % 3) // the low bits, which leave it JSON
		if err := os.WriteFile(path, rotten, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := b.claimDataDir(); err != nil {
			t.Fatalf("with %s: %v", rotten, err)
		}
	}
}

func TestAnOlderFormatsLabelIsRaisedSoThatItsReleaseRefusesTheDisk(t *testing.T) {
	t.Parallel()
	credentials := must(identity.Init(t.TempDir(), "depot-1", "depot", ""))
	b := &box{cfg: Config{DataDir: t.TempDir()}, credentials: credentials, self: credentials.Self()}
	if err := writeLabel(b.cfg.DataDir, b.ownLabel(formerFormat-1)); err != nil {
		t.Fatal(err)
	}
	expect := func(format int, after func() error) {
		t.Helper()
		var found label
		err := errors.Join(after(), json.Unmarshal(must(os.ReadFile(filepath.Join(b.cfg.DataDir, labelFile))), &found))
		if err != nil || found.Format != format {
			t.Errorf("the label is %+v: %v", found, err)
		}
	}
	expect(formerFormat, b.claimDataDir)
	expect(dataFormat, b.raiseLabel)
	expect(dataFormat, b.claimDataDir)
}

func TestABoxWhoseDiskIsEmptiedUnderItKeepsALedgerAgain(t *testing.T) {
	t.Parallel()
	expectRefilled(t, Config.LedgerDir)
}

func TestABoxWhoseDataDirectoryIsDeletedUnderItKeepsALedgerAgain(t *testing.T) {
	t.Parallel()
	expectRefilled(t, func(c Config) string { return c.DataDir })
}

// expectRefilled deletes one of a running box's folders. It moves it first, so that the box adds nothing to it meanwhile.
func expectRefilled(t *testing.T, folder func(Config) string) {
	n := newNetwork(t)
	n.publish("depot-1", "maps/north", []byte("north"))
	quay := n.configs["quay-1"]
	lost := filepath.Join(t.TempDir(), "lost")
	if err := errors.Join(os.Rename(folder(quay), lost), os.RemoveAll(lost)); err != nil {
		t.Fatal(err)
	}
	n.eventually("it has a ledger on its disk", func() bool {
		files, _ := os.ReadDir(quay.LedgerDir())
		return len(files) > 0
	})
	n.eventually("it serves", func() bool { return string(n.get("quay-1", "maps/north").body) == "north" })
	n.eventually("it votes", func() bool { return n.shows("quay-1", "ledger_vote_withheld 0") && n.shows("quay-1", "ready 1") })
}

func TestABoxWhoseVolumeIsAwaySavesNothingInItsPlace(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.publish("depot-1", "maps/north", []byte("north"))
	dir := n.configs["quay-1"].DataDir
	away := dir + ".away"
	if err := errors.Join(os.Rename(dir, away), os.Mkdir(dir, 0o700)); err != nil {
		t.Fatal(err)
	}
	n.eventually("it says so", func() bool { return len(n.log.lines("not the one that the box started on")) > 0 })
	if got := n.ask("PUT", n.configs["depot-1"].Listen+"/maps/south", []byte("south")); got.status == http.StatusCreated {
		t.Error("a publish was acknowledged with two disks")
	}
	if files, _ := filepath.Glob(filepath.Join(dir, "*")); len(files) > 0 {
		t.Fatalf("it made %v", files)
	}

	if err := errors.Join(os.Remove(dir), os.Rename(away, dir)); err != nil {
		t.Fatal(err)
	}
	n.eventually("it saves again", func() bool {
		return n.ask("PUT", n.configs["depot-1"].Listen+"/maps/south", []byte("south")).status == http.StatusCreated
	})
}
