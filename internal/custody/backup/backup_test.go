package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"harborline.example/tidewater/internal/ledger/archive"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A key stands in for an authority's.
type key string

func (k key) Sign(message []byte) ([]byte, error) {
	sum := sha256.Sum256(append([]byte(k), message...))
	return sum[:], nil
}

func (k key) Verify(message, signature []byte) bool {
	want, _ := k.Sign(message)
	return bytes.Equal(want, signature)
}

const authority key = "the network's"

// A network is a Source with a real catalogue.
type network struct {
	t         *testing.T
	catalogue *catalog.Catalog
	// beforeRead is called with each version that is asked for, and may refuse it.
	beforeRead func(object.Version) error
	forgets    bool

	mu      sync.Mutex
	entries []chain.Entry
	bytes   map[object.Version][]byte
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newNetwork(t *testing.T) *network {
	n := &network{t: t, catalogue: must(catalog.Open(filepath.Join(t.TempDir(), "catalog.db"))), bytes: map[object.Version][]byte{}}
	n.beforeRead = func(object.Version) error { return nil }
	t.Cleanup(func() { n.catalogue.Close() })
	n.do(catalog.BeginFormat(catalog.NewestFormat, 0), nil)
	return n
}

func (n *network) do(c catalog.Command, content []byte) object.Version {
	n.mu.Lock()
	defer n.mu.Unlock()
	c.ID = catalog.NewRequestID()
	entry := chain.Entry{Position: n.catalogue.Position() + 1, Command: wire.Encode(c)}
	n.entries = append(n.entries, entry)
	n.bytes[entry.Position] = content
	n.catalogue.Apply([]chain.Entry{entry}, func(catalog.Change) {})
	return entry.Position
}

func recordOf(name object.Name, content []byte) object.Record {
	var hashes object.ChunkHashes
	for chunk := range slices.Chunk(content, object.ChunkBytes) {
		hashes = hashes.Add(chunk)
	}
	return object.Record{Name: name, Size: int64(len(content)), Root: hashes.Root(), Upload: object.UploadID(catalog.NewRequestID())}
}

func (n *network) publish(name object.Name, content string) object.Version {
	return n.do(catalog.Command{Op: catalog.OpPublish, Record: recordOf(name, []byte(content))}, []byte(content))
}

func (n *network) Network(context.Context) (string, error) { return "ours", nil }

func (n *network) Catalogue(context.Context) (io.ReadCloser, error) {
	var frames bytes.Buffer
	err := archive.Write(&frames, n.catalogue, authority)
	return io.NopCloser(&frames), err
}

func (n *network) Entries(_ context.Context, after object.Version) ([]byte, error) {
	if n.forgets {
		return nil, ErrGone
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	head := n.catalogue.Summary().Mark
	return wire.Encode(chain.Run{Entries: n.entries[after:], Head: head, Seal: must(authority.Sign(chain.Committed(head)))}), nil
}

func (n *network) Bytes(_ context.Context, v object.Version) (io.ReadCloser, error) {
	if err := n.beforeRead(v); err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if _, kept := n.catalogue.Lookup(v); !kept {
		return nil, ErrGone
	}
	return io.NopCloser(bytes.NewReader(n.bytes[v])), nil
}

func (n *network) take(ctx context.Context, store Store) (Result, error) {
	return Take(ctx, n, store, Options{Progress: func(_, _ int64) {}})
}

// restored is the catalogue of a store's newest snapshot, which must lack nothing.
func restored(t *testing.T, store Store) *catalog.Catalog {
	t.Helper()
	path := filepath.Join(t.TempDir(), "catalog.db")
	s := must(Find(t.Context(), store, ""))
	lacking, err := RestoreLedger(t.Context(), store, s, "ours", authority, path)
	v, checkErr := Check(t.Context(), store, s, func(_, _ int64) {})
	if err != nil || checkErr != nil || len(lacking)+len(v.Bad)+len(v.Damaged) > 0 {
		t.Fatal(err, checkErr, lacking, v)
	}
	c := must(catalog.Open(path))
	t.Cleanup(func() { c.Close() })
	return c
}

func TestAVersionThatIsErasedBeforeItIsCopiedGivesWayToItsSuccessor(t *testing.T) {
	for name, forgets := range map[string]bool{"by the log": false, "by a new catalogue": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			n.forgets = forgets
			n.publish("maps/still", "never changes")
			newest := n.publish("maps/live", "0")
			races := 0
			n.beforeRead = func(v object.Version) error {
				if r, _ := n.catalogue.Lookup(v); r.Name == "maps/live" && races < 10 {
					races++
					newest = n.publish(r.Name, fmt.Sprint(races))
					n.do(catalog.Command{Op: catalog.OpErase, Record: object.Record{Name: r.Name, Version: v}}, nil)
				}
				return nil
			}
			store := folder(t.TempDir())
			r := must(n.take(t.Context(), store))
			live, _ := restored(t, store).Newest("maps/live")
			if races != 10 || live.Version != newest || live.Deleted || r.Files != 2 || len(r.Lacking) > 0 {
				t.Errorf("after %d races it has %+v, and not version %d: %+v", races, live, newest, r)
			}
		})
	}
}

func TestAnInterruptedBackupLeavesTheLastOneAndTheNextGoesOnFromIt(t *testing.T) {
	const added = 200
	n := newNetwork(t)
	store := folder(t.TempDir())
	n.publish("maps/first", "first")
	first := must(n.take(t.Context(), store))
	for i := range added {
		n.publish(object.Name(fmt.Sprint("maps/", i)), fmt.Sprint(i))
	}
	ctx, interrupt := context.WithCancel(t.Context())
	var reads atomic.Int32
	n.beforeRead = func(object.Version) error {
		if reads.Add(1) > added/2 {
			interrupt()
			return ctx.Err()
		}
		return nil
	}
	if _, err := n.take(ctx, store); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	if at := restored(t, store).Position(); at != first.Snapshot.Position {
		t.Errorf("its newest snapshot is of position %d", at)
	}

	n.beforeRead = func(object.Version) error { return nil }
	if r := must(n.take(t.Context(), store)); r.NewFiles != added/2 || restored(t, store).Summary().Records != added+1 {
		t.Errorf("the next gave %+v", r)
	}
}

func TestAVersionThatCannotBeReadMakesAPartialBackupThatNamesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		store := folder(t.TempDir())
		n.publish("maps/sound", "sound")
		wrong := n.publish("maps/wrong", "right")
		n.bytes[wrong] = []byte("wrong")
		r := must(n.take(t.Context(), store))
		lacking := must(RestoreLedger(t.Context(), store, r.Snapshot, "ours", authority, filepath.Join(t.TempDir(), "catalog.db")))
		if len(r.Lacking) != 1 || r.Lacking[0].Version != wrong || len(lacking) != 1 || !errors.Is(lacking[0].Err, ErrAbsent) {
			t.Errorf("the backup says that it lacks %v, and a restore %v", r.Lacking, lacking)
		}
	})
}

func TestAFolderThatCannotBeWrittenEndsTheBackupWithNoSnapshot(t *testing.T) {
	n := newNetwork(t)
	store := folder(t.TempDir())
	n.publish("maps/a", "a")
	n.beforeRead = func(object.Version) error { return os.WriteFile(store.path(filesDir), nil, 0o600) } // which is in the way
	_, err := n.take(t.Context(), store)
	if names := must(Snapshots(t.Context(), store)); err == nil || !strings.Contains(err.Error(), "write to the backup") || len(names) > 0 {
		t.Errorf("it ended with %v, and left %v", err, names)
	}
}

func TestALedgerThatAnotherAuthoritySignedIsNotRestored(t *testing.T) {
	n := newNetwork(t)
	store := folder(t.TempDir())
	s := must(n.take(t.Context(), store)).Snapshot
	restore := func(signer key) error {
		_, err := RestoreLedger(t.Context(), store, s, "ours", signer, filepath.Join(t.TempDir(), "catalog.db"))
		return err
	}
	if err := restore("a stranger's"); err == nil || !strings.Contains(err.Error(), "not signed") {
		t.Errorf("its catalogue: %v", err)
	}

	entry := chain.Entry{Position: s.Position + 1, Command: wire.Encode(catalog.Command{Op: catalog.OpSet, Key: "forged", Value: []byte("yes")})}
	run := wire.Encode(chain.Run{Entries: []chain.Entry{entry}, Head: s.Manifest.Mark.Then(entry), Seal: s.Manifest.Seal})
	s.Runs = append(s.Runs, sha256.Sum256(run))
	must(0, store.Put(t.Context(), blobName(ledgerDir, s.Runs[0]), bytes.NewReader(run)))
	if err := restore(authority); err == nil || !strings.Contains(err.Error(), "not signed") {
		t.Errorf("an entry that was added to it: %v", err)
	}
}

func TestAStoreTakesTheBackupsOfOnlyOneNetwork(t *testing.T) {
	store := folder(t.TempDir())
	must(0, store.Put(t.Context(), networkBlob, strings.NewReader("theirs\n")))
	if _, err := newNetwork(t).take(t.Context(), store); err == nil || !strings.Contains(err.Error(), "another network") {
		t.Error(err)
	}
}

func TestAFileIsPassedOnWholeOnlyIfItIsExactlyRight(t *testing.T) {
	for _, size := range []int{0, 1, object.ChunkBytes - 1, object.ChunkBytes, object.ChunkBytes + 1, 3 * object.ChunkBytes} {
		content := bytes.Repeat([]byte{7}, size)
		f := fileOf(recordOf("maps/a", content))
		if got, err := io.ReadAll(f.checked(iotest.DataErrReader(bytes.NewReader(content)))); err != nil || !bytes.Equal(got, content) {
			t.Errorf("%d right bytes gave %d: %v", size, len(got), err)
		}
		wrongs := [][]byte{append(bytes.Clone(content), 7)}
		if size > 0 {
			wrongs = append(wrongs, content[1:], append([]byte{8}, content[1:]...))
		}
		for _, wrong := range wrongs {
			if got, err := io.ReadAll(f.checked(bytes.NewReader(wrong))); err != ErrDamaged || size > 0 && len(got) >= size {
				t.Errorf("%d wrong bytes for %d gave %d: %v", len(wrong), size, len(got), err)
			}
		}
	}
}
