package replica

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openIn(t *testing.T, dir string, p Progress) *Replica {
	t.Helper()
	r, err := Open(dir, p, sealsAnything{}, slog.New(slog.DiscardHandler))
	must(t, err)
	return r
}

// commitUpTo gives a replica the entries of a ledger that has an origin.
func commitUpTo(t *testing.T, r *Replica, end object.Version) {
	t.Helper()
	seat := catalog.Seat{ID: 7, Box: "a"}
	entries := []chain.Entry{{Position: 1, Term: 1, Command: wire.Encode(catalog.Command{Op: catalog.OpFound, Seat: seat})}}
	for position := object.Version(2); position <= end; position++ {
		entries = append(entries, chain.Entry{Position: position, Term: 1})
	}
	must(t, r.Commit(entries))
}

func flipLastBit(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	must(t, err)
	content[len(content)-1] ^= 1
	must(t, os.WriteFile(path, content, 0o600))
}

func TestADamagedHistoryIsKeptWholeThoughALeaderHasConfirmedOneAsLong(t *testing.T) {
	dir := t.TempDir()
	progress := Progress{Path: filepath.Join(t.TempDir(), "progress"), Boot: "one"}
	r := openIn(t, dir, progress)
	commitUpTo(t, r, 3)
	must(t, r.Catalog.Flush())
	must(t, r.log.Restart(3))
	commitUpTo(t, r, 5)
	var first []string
	for range 2 { // the second is empty, and must not take the first one's place
		first, _ = SetAside(dir)
		must(t, r.Close())
		flipLastBit(t, filepath.Join(dir, CatalogFile))
		r = openIn(t, dir, progress)
	}
	defer r.Close()
	if len(first) != 1 || r.Position() != 0 {
		t.Fatalf("it set %v aside, and is at %d", first, r.Position())
	}
	aside := first[0]

	flipLastBit(t, filepath.Join(aside, CatalogFile))
	kept := openIn(t, aside, Progress{})
	if kept.Position() != 5 {
		t.Errorf("what was set aside reaches %d", kept.Position())
	}
	must(t, kept.Close())

	commitUpTo(t, r, 5)
	r.Lease.Confirm(time.Now(), time.Now())
	ctx, cancel := context.WithTimeout(t.Context(), tendEvery*3/2)
	defer cancel()
	r.Run(ctx)
	_, err := os.Stat(filepath.Join(aside, CatalogFile))
	must(t, err)
}

func TestAReplicaWhoseOwnFolderIsDamagedOpensEmptyAndKeepsThatFolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "ledger")
	must(t, os.WriteFile(dir, []byte("no folder"), 0o600))
	r := openIn(t, dir, Progress{})
	defer r.Close()
	if kept, _ := filepath.Glob(dir + ".damaged-*"); len(kept) != 1 {
		t.Errorf("it kept %v", kept)
	}
}

func TestAReplicaKeepsRoomForStartingOver(t *testing.T) {
	dir := t.TempDir()
	blocksAfterAStart := func() int64 {
		must(t, openIn(t, dir, Progress{}).Close())
		info, err := os.Stat(filepath.Join(dir, ballastFile))
		must(t, err)
		return info.Sys().(*syscall.Stat_t).Blocks
	}
	kept := blocksAfterAStart()
	must(t, os.WriteFile(filepath.Join(dir, CatalogFile), []byte("rot"), 0o600))
	if left := blocksAfterAStart(); left >= kept {
		t.Errorf("it kept %d blocks, and %d once it was damaged", kept, left)
	}
}
