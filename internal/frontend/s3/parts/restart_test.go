package parts

import (
	"cmp"
	"context"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/object"
)

// A floor is one staging, in memory.
type floor struct {
	mu       sync.Mutex
	last     object.Version
	saved    map[object.Version][]byte
	joined   []object.Part
	isClosed bool
}

func newFloor() *floor { return &floor{saved: map[object.Version][]byte{}} }

func (f *floor) FileBytes() int64 { return object.MaxBytes }

func (f *floor) Hold(object.Name, object.StagingID, time.Duration) api.Staging { return f }

func (f *floor) HasEnded(context.Context, object.Name, object.StagingID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.isClosed
}

func (f *floor) Abort(context.Context, object.Name, object.StagingID) (bool, error) { return true, nil }

func (f *floor) Open(context.Context) error { return nil }

func (f *floor) Abandon() {
	f.mu.Lock()
	defer f.mu.Unlock()
	clear(f.saved)
}

func (f *floor) Join(_ context.Context, _ *api.Upload, parts []object.Part) error {
	f.joined = parts
	return nil
}

func (f *floor) Save(_ context.Context, _ int, size int64, body io.Reader) (_ []object.Part, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isClosed {
		return nil, api.ErrStagingEnded
	}
	f.last++
	f.saved[f.last], err = io.ReadAll(body)
	return []object.Part{{Version: f.last, Size: size}}, err
}

func (f *floor) Copy(_ context.Context, part object.Part, to io.Writer) error {
	_, err := to.Write(f.saved[part.Version])
	return err
}

func (r rig) restarted(stager api.Stager) rig {
	r.Helper()
	r.budget = store.NewBudget(100)
	var err error
	r.Store, err = Open(r.dir, r.budget, stager)
	if err != nil {
		r.Fatal(err)
	}
	return r
}

func (r rig) send(number int, letter string, count int) string {
	r.Helper()
	body := strings.Repeat(letter, count)
	if err := r.put(number, int64(count), strings.NewReader(body)); err != nil {
		r.Fatal(err)
	}
	return body
}

func (r rig) joinsTo(want string) {
	r.Helper()
	var got []byte
	err := r.Finish("b/k", r.id, func(_ *Plan, stored map[int]Part) error {
		joined := Join(slices.SortedFunc(maps.Values(stored), func(a, b Part) int { return a.Number - b.Number }))
		defer joined.Close()
		got, _ = io.ReadAll(joined)
		return cmp.Or(joined.Err(), io.EOF) // so that the upload goes on
	})
	if string(got) != want || err != io.EOF {
		r.Fatalf("the parts are %q and %v, want %q", got, err, want)
	}
}

func (r rig) leftNothing(f *floor) {
	r.Helper()
	r.holds(0, 0)
	if files, _ := os.ReadDir(r.dir); len(files) > 0 || len(f.saved) > 0 {
		r.Fatalf("%d files and %d saved parts are left", len(files), len(f.saved))
	}
}

func TestAnUploadThatOutgrowsItsBoxSurvivesARestartAndAnAbortLeavesNothing(t *testing.T) {
	f := newFloor()
	r := newRig(t).restarted(f)
	first := r.send(1, "a", 60)
	r.send(2, "x", 200)
	whole := first + r.send(2, "b", 200) + r.send(3, "c", 5)
	r = r.restarted(f)
	r.holds(1, 60)
	r.joinsTo(whole)
	if len(f.saved) != 3 || r.BytesBeside("b", "", 0) != 60 {
		t.Errorf("%d parts have floors, and the ledger is said not to know of %d bytes", len(f.saved), r.BytesBeside("b", "", 0))
	}
	r.Abort("b/k", r.id)
	r.leftNothing(f)
}

func TestACompletionThatARestartCutShortIsInDoubtAndMovesNoPartAgain(t *testing.T) {
	f := newFloor()
	r := newRig(t).restarted(f)
	whole := r.send(1, "a", 60) + r.send(2, "", 0) + r.send(3, "b", 200)
	stored, _ := r.Parts("b/k", r.id)
	if err := r.SaveAll(t.Context(), r.id, stored, nil); err != nil || len(f.joined) != 2 || f.joined[0].Size != 60 {
		t.Fatalf("it listed %v and %v", f.joined, err)
	}
	r = r.restarted(f)
	r.holds(1, 0)
	r.joinsTo(whole)
	if r.Plans()[0].Doubt == nil {
		t.Error("the upload could be published twice")
	}
}

func TestARestartDropsOnlyThePartsWhoseNotesAreDamagedOrMissing(t *testing.T) {
	r := newRig(t)
	kept := r.send(1, "a", 10)
	r.send(2, "b", 20)
	stored, _ := r.Parts("b/k", r.id)
	note, _ := os.ReadFile(stored[1].notePath())
	os.WriteFile(stored[1].notePath(), []byte(strings.Replace(string(note), `"Number":2`, `"Number":3`, 1)), 0o600)
	os.WriteFile(filepath.Join(r.dir, "part-123"), []byte("half written"), 0o600)
	r = r.restarted(newFloor())
	r.holds(1, 10)
	r.joinsTo(kept)
}

func TestAnUploadWhoseLeaseHasEndedIsNoSuchUpload(t *testing.T) {
	f := &floor{isClosed: true}
	r := newRig(t).restarted(f)
	r.send(1, "a", 60)
	if err := r.put(2, 60, text(60)); err == nil || fault.Of(err).Code != "NoSuchUpload" {
		t.Errorf("a part got %v", err)
	}
	r.leftNothing(f)
}

func TestAnIdleUploadIsAbortedUnlessItsDiskMayBeAnImageFromBeforeItsCompletion(t *testing.T) {
	for _, isUsedAgain := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFloor()
			r := newRig(t)
			r.uploads[r.id].expiry.Stop()
			r = r.restarted(f)
			r.send(1, "a", 200)
			r.uploads[r.id].expiry.Stop() // as its process ends
			r = r.restarted(f)
			if isUsedAgain {
				r.Parts("b/k", r.id)
			}
			time.Sleep(idleLimit)
			synctest.Wait()
			r.holds(0, 0)
			if isAborted := len(f.saved) == 0; isAborted != isUsedAgain {
				t.Errorf("used again is %t, and aborted %t", isUsedAgain, isAborted)
			}
		})
	}
}
