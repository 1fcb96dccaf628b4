package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A trickle gives one entry at a time.
type trickle struct{ *network }

func (n trickle) Entries(_ context.Context, after object.Version) ([]byte, error) {
	end := min(int(after)+1, len(n.entries))
	var head chain.Mark
	for _, e := range n.entries[:end] {
		head = head.Then(e)
	}
	return wire.Encode(chain.Run{Entries: n.entries[after:end], Head: head, Seal: must(authority.Sign(chain.Committed(head)))}), nil
}

func TestABackupEndsWholeHoweverManyEntriesComeBeforeARelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.meanwhile(func() {
			for i := range 5 * maxTries {
				n.publish(object.Name(fmt.Sprint("feed/", i)), "news")
			}
		})
		store := folder(t.TempDir())
		r := must(Take(t.Context(), trickle{network: n}, store, Options{Progress: func(_, _ int64) {}}))
		if len(r.Lacking) > 0 || restored(t, store).Position() != n.catalogue.Position() {
			t.Errorf("it gave %+v", r)
		}
	})
}

// An emptied is a Target that has lost some files.
type emptied struct{ short []File }

func (e emptied) Network(context.Context) (string, error) { return "ours", nil }
func (e emptied) Short(context.Context) ([]File, error)   { return e.short, nil }
func (e emptied) Restore(context.Context, File, io.Reader) error {
	return errors.New("no room")
}

func TestALostCompressedVariantFailsNeitherABackupNorARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		variant := recordOf("site/page", []byte("squeezed"))
		variant.Upload = variant.Upload.AsEncoded()
		page := recordOf("site/page", []byte("plain"))
		page.Encoded.Gzip = n.do(catalog.Command{Op: catalog.OpStage, Record: variant}, []byte("lost"))
		n.do(catalog.Command{Op: catalog.OpPublish, Record: page}, []byte("plain"))
		store := folder(t.TempDir())
		if r := must(n.take(t.Context(), store)); len(r.Lacking) > 0 {
			t.Errorf("the backup lacks %v", r.Lacking)
		}
		files := filesAfter(restored(t, store), 0)
		r := must(RestoreFiles(t.Context(), store, emptied{short: files}, func(_, _ int64) {}))
		if len(files) != 2 || len(r.Short) != 1 || r.Short[0].Size != page.Size {
			t.Errorf("of %v, the restore calls these short: %v", files, r.Short)
		}
	})
}

func TestRotIsFoundInAFileThatOnlyAnEarlierSnapshotHas(t *testing.T) {
	ctx := t.Context()
	n := newNetwork(t)
	store := folder(t.TempDir())
	v := n.publish("menus/today", "soup")
	must(n.take(ctx, store))
	blob := filesAfter(n.catalogue, 0)[0].blob()
	n.release("menus/today", v)
	must(0, store.Put(ctx, blob, strings.NewReader("soap")))
	silently := func(_, _ int64) {}
	verified := must(Take(ctx, n, store, Options{Verify: true, Progress: silently}))
	checked := must(Check(ctx, store, must(Find(ctx, store, "")), silently))
	if want := []string{blob}; !slices.Equal(verified.Damaged, want) || !slices.Equal(checked.Damaged, want) {
		t.Errorf("a backup found %v damaged, and a check %v", verified.Damaged, checked.Damaged)
	}
}
