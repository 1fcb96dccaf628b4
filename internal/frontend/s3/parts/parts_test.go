package parts

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/frontend/s3/payload"
	"harborline.example/tidewater/internal/object"
)

type rig struct {
	*testing.T
	*Store
	budget *store.Budget
	id     string
}

func newRig(t *testing.T) rig {
	budget := store.NewBudget(100)
	store, err := Open(t.TempDir(), budget, apitest.OnlyFiles{})
	if err != nil {
		t.Fatal(err)
	}
	id, err := store.Begin(Plan{Name: "b/k"})
	if err != nil {
		t.Fatal(err)
	}
	return rig{T: t, Store: store, budget: budget, id: id}
}

func (r rig) put(number int, size int64, body io.Reader) error {
	_, err := r.Put(r.Context(), "b/k", r.id, Part{Number: number, Size: size}, body, &payload.Checksum{})
	return err
}

func (r rig) holds(files int, bytes int64) {
	r.Helper()
	found, _ := os.ReadDir(r.dir)
	if files > 0 || len(r.Plans()) > 0 {
		found = slices.DeleteFunc(found, func(f os.DirEntry) bool { return filepath.Ext(f.Name()) != "" }) // the notes
	}
	if len(found) != files || r.budget.Usage().Floor != bytes {
		r.Fatalf("%d files and %d bytes of the budget, want %d and %d", len(found), r.budget.Usage().Floor, files, bytes)
	}
}

func text(bytes int) io.Reader { return strings.NewReader(strings.Repeat("x", bytes)) }

func TestRoomThatAPartHasYetToFillIsNotGivenToAnother(t *testing.T) {
	const spare = 80
	r := newRig(t)
	body, client := io.Pipe()
	ended := make(chan error)
	go func() { ended <- r.put(1, 60, body) }()
	client.Write(make([]byte, 10))
	client.Write(nil) // which is read only once those are on the disk
	r.budget.Fit(spare - 10)
	if free := r.budget.Free(); free != spare-60 {
		t.Errorf("beside an open part, %d bytes are free", free)
	}
	client.Close()
	<-ended
	r.budget.Fit(spare)
	if free := r.budget.Free(); free != spare {
		t.Errorf("once it has gone, %d bytes are free", free)
	}
}

func TestPartsCountAgainstTheBudgetUntilTheyGo(t *testing.T) {
	r := newRig(t)
	r.put(1, 30, text(30))
	r.put(2, 30, text(30))
	r.put(2, 20, text(20))
	r.holds(2, 50)
	if err := r.put(3, 60, text(60)); err == nil || object.AsRefusal(err).Reason != object.NoRoom {
		t.Fatalf("a part beyond the budget: %v", err)
	}
	r.put(1, 10, iotest.ErrReader(errors.New("cut off")))
	r.put(1, 10, text(5))
	r.put(1, 10, text(15))
	r.holds(2, 50)
	r.Finish("b/k", r.id, func(*Plan, map[int]Part) error { return errors.New("no leader") })
	r.holds(2, 50)
	r.Finish("b/k", r.id, func(*Plan, map[int]Part) error { return nil })
	r.holds(0, 0)
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func TestAPartThatArrivesAfterAnAbortIsNotKept(t *testing.T) {
	r := newRig(t)
	abort := readerFunc(func([]byte) (int, error) {
		r.Abort("b/k", r.id)
		return 0, io.EOF
	})
	if r.put(1, 10, io.MultiReader(text(5), abort, text(5))) == nil {
		t.Error("the part was accepted")
	}
	r.holds(0, 0)
}

func TestAnAbandonedUploadGoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for number := range 3 {
			r.put(number+1, 10, text(10))
			time.Sleep(idleLimit - time.Minute)
		}
		r.holds(3, 30)
		time.Sleep(2 * time.Minute)
		r.holds(0, 0)
	})
}

func TestAPartThatRotsIsNotPublished(t *testing.T) {
	r := newRig(t)
	r.put(1, 3, text(3))
	stored, _ := r.Parts("b/k", r.id)
	os.WriteFile(stored[0].path, []byte("xxy"), 0o600)
	joined := Join(stored)
	defer joined.Close()
	if _, err := io.ReadAll(joined); err == nil {
		t.Fatal("the part was read to its end")
	}
}

func TestNoPartIsTakenWhileTheVolumeIsAway(t *testing.T) {
	r := newRig(t)
	volume := filepath.Dir(r.dir)
	if err := errors.Join(os.Rename(volume, volume+".away"), os.MkdirAll(r.dir, 0o700)); err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(volume + ".away")
	if r.put(1, 4, strings.NewReader("part")) == nil {
		t.Error("a part was taken that the volume's return would hide")
	}
	if _, err := r.Begin(Plan{Name: "b/other"}); err == nil {
		t.Error("an upload was begun")
	}
}

func TestARepeatedCompletionWaitsForTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		go r.Finish("b/k", r.id, func(*Plan, map[int]Part) error {
			time.Sleep(2 * idleLimit)
			return nil
		})
		synctest.Wait()
		r.AwaitFinish(t.Context(), r.id)
		if len(r.Plans()) > 0 {
			t.Error("the first is still under way")
		}
	})
}
