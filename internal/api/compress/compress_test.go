package compress

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
)

// roomLeft is the Quotas of buckets that have so much room for variants, and let any fetch have them.
type roomLeft func() int64

func (left roomLeft) RoomForVariants(string) int64          { return left() }
func (roomLeft) MayPullVariants(object.Name, ...int64) bool { return true }

var noQuota = roomLeft(func() int64 { return math.MaxInt64 })

// failsOnce is the end of a body whose checksum is wrong.
type failsOnce struct{ done bool }

func (f *failsOnce) Read([]byte) (int, error) {
	if f.done {
		return 0, io.EOF
	}
	f.done = true
	return 0, object.Refuse(object.Malformed, "wrong checksum")
}

func TestABodyPassesThroughWholeAndSoDoesItsFailure(t *testing.T) {
	for _, size := range []int{0, leastBytes - 1, leastBytes, smallBytes, smallBytes + 1} {
		box := apitest.New()
		text := bytes.Repeat([]byte("a"), size)
		broken := iotest.DataErrReader(io.MultiReader(bytes.NewReader(text), new(failsOnce)))
		if _, err := Publisher(box, noQuota).Publish(t.Context(), api.Upload{Name: "b/a.txt", Size: -1, Body: broken}); err == nil || box.Position() != 0 {
			t.Errorf("a broken body of %d bytes gave %v, and left %d versions", size, err, box.Position())
		}
		rec, err := Publisher(box, noQuota).Publish(t.Context(), api.Upload{Name: "b/a.txt", Size: -1, Body: bytes.NewReader(text)})
		if hasVariants := box.Position() == 3; err != nil || rec.Root != object.Sum(text) || hasVariants != (size >= leastBytes) {
			t.Errorf("a body of %d bytes gave %v, %d bytes, and %d versions", size, err, rec.Size, box.Position())
		}
	}
}

// A counter keeps track of the variants that are staged, and refuses every version.
type counter struct {
	api.Publisher
	refusal error
	staged  atomic.Int32
}

func (c *counter) Publish(_ context.Context, u api.Upload) (object.Record, error) {
	if !u.IsEncoded {
		return object.Record{}, c.refusal
	}
	return object.Record{Version: object.Version(c.staged.Add(1))}, nil
}

func (c *counter) Erase(context.Context, object.Name, object.Version) (object.Record, error) {
	c.staged.Add(-1)
	return object.Record{}, nil
}

func text(name object.Name, size int) api.Upload {
	return api.Upload{Name: name, Size: int64(size), Body: bytes.NewReader(bytes.Repeat([]byte("a"), size))}
}

func TestVariantsOutliveARefusalOnlyIfTheirVersionMayYetCommit(t *testing.T) {
	overtaken := object.Refuse(object.NotNow, "a later write has gone ahead")
	for refusal, want := range map[error]int32{overtaken: 0, &api.Unanswered{Err: errors.New("no leader")}: 2} {
		next := &counter{refusal: refusal}
		Publisher(next, noQuota).Publish(t.Context(), text("b/a.txt", leastBytes))
		if left := next.staged.Load(); left != want {
			t.Errorf("after %q, %d variants are left", refusal, left)
		}
	}
}

func TestSlowUploadsHoldUpNoOther(t *testing.T) {
	for scenario, c := range map[string]struct {
		declared     int64
		sent         int
		wantVariants bool
	}{
		"of unknown length":        {declared: -1, sent: 2 * smallBytes, wantVariants: true},
		"that declare the most":    {declared: mostBytes, sent: 2 * smallBytes, wantVariants: true},
		"that have all the memory": {declared: -1, sent: mostBytes/2 + smallBytes - blockBytes},
	} {
		synctest.Test(t, func(t *testing.T) {
			box := apitest.New()
			p := Publisher(box, noQuota)
			for range 2 {
				stalled, client := io.Pipe()
				defer client.CloseWithError(io.ErrUnexpectedEOF)
				slow := text("kiosk/log.txt", c.sent)
				slow.Size = c.declared
				slow.Body = io.MultiReader(slow.Body, stalled)
				go p.Publish(t.Context(), slow)
				synctest.Wait() // side by side, one might be stopped short of its half
			}
			rec, err := p.Publish(t.Context(), text("app/main.js", 2*smallBytes))
			if hasVariants := box.Position() == 3; err != nil || rec.Size != 2*smallBytes || hasVariants != c.wantVariants {
				t.Errorf("beside two %s: %v, with %d versions", scenario, err, box.Position())
			}
		})
	}
}

func TestAFetchDoesNotWaitForAPublishersPace(t *testing.T) {
	for scenario, c := range map[string]struct {
		sent         []int
		wantVariants bool
	}{
		"one that has over half of the memory": {sent: []int{mostBytes/2 + 4*smallBytes}, wantVariants: true},
		"two that have over half between them": {sent: []int{mostBytes / 3, mostBytes / 3}},
	} {
		t.Run(scenario, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				box := apitest.New()
				p := Publisher(box, noQuota)
				slowEnded := make(chan struct{}, len(c.sent))
				for _, sent := range c.sent {
					stalled, client := io.Pipe()
					defer client.CloseWithError(io.ErrUnexpectedEOF)
					defer time.AfterFunc(patience/2, func() { client.CloseWithError(io.ErrUnexpectedEOF) }).Stop()
					slow := text("kiosk/log.txt", sent)
					slow.Size = -1
					slow.Body = io.MultiReader(slow.Body, stalled)
					go func() {
						p.Publish(t.Context(), slow)
						slowEnded <- struct{}{}
					}()
					synctest.Wait()
				}
				fetch := text("old/main.js", 2*smallBytes)
				fetch.Size = -1
				fetch.Origin = &object.Origin{}
				rec, err := p.Publish(t.Context(), fetch)
				if len(slowEnded) > 0 {
					t.Errorf("it waited for %s", scenario)
				}
				if hasVariants := box.Position() == 3; err != nil || rec.Size != 2*smallBytes || hasVariants != c.wantVariants {
					t.Errorf("beside %s: %v, with %d versions", scenario, err, box.Position())
				}
			})
		})
	}
}

// A throttled body is sent at so many bytes a second. What was sent while nobody read comes at once.
type throttled struct {
	io.Reader
	bytesPerSecond int
	due            time.Time
}

func (b *throttled) Read(to []byte) (int, error) {
	n, err := b.Reader.Read(to)
	b.due = b.due.Add(time.Second * time.Duration(n) / time.Duration(b.bytesPerSecond))
	time.Sleep(time.Until(b.due))
	return n, err
}

// gatherTwo sends two bodies that fit in memory only one at a time, each over so many seconds, and counts those that
// are held whole. It leaves out the compressing, which would take long.
func gatherTwo(t *testing.T, haveLength bool, seconds int) int32 {
	const size = mostBytes * 5 / 8
	var whole atomic.Int32
	synctest.Test(t, func(t *testing.T) {
		shared := newMemory(mostBytes)
		var uploads sync.WaitGroup
		for range 2 {
			u := text("logs/day.csv", size)
			if !haveLength {
				u.Size = -1
			}
			u.Body = &throttled{Reader: u.Body, bytesPerSecond: size / seconds, due: time.Now()}
			uploads.Go(func() {
				body := &hold{memory: shared}
				defer body.release()
				if body.read(t.Context(), u) == io.EOF {
					whole.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		uploads.Wait()
	})
	return whole.Load()
}

func TestTwoLargeUploadsDoNotWaitForEachOther(t *testing.T) {
	if whole := gatherTwo(t, false, 4); whole != 2 {
		t.Errorf("%d of 2 got memory for their whole body", whole)
	}
}

func TestTwoSlowUploadsWithALengthDoNotEachKeepAPart(t *testing.T) {
	for _, seconds := range []int{12, 18, 27, 36} {
		if whole := gatherTwo(t, true, seconds); whole != 2 {
			t.Errorf("sent over %d s, %d of 2 got memory for their whole body", seconds, whole)
		}
	}
}

// A busy publisher takes its time over each version, and counts those that have no variants.
type busy struct {
	api.Publisher
	plain atomic.Int32
}

func (b *busy) Publish(_ context.Context, u api.Upload) (object.Record, error) {
	if !u.IsEncoded {
		time.Sleep(patience / 4)
	}
	if !u.IsEncoded && u.Encoded.Gzip == 0 {
		b.plain.Add(1)
	}
	_, err := io.Copy(io.Discard, u.Body)
	return object.Record{Version: 1}, err
}

// paced is a body that takes a moment over each read, so that a crowd's come side by side.
type paced struct{ io.Reader }

func (p paced) Read(to []byte) (int, error) {
	time.Sleep(time.Millisecond)
	return p.Reader.Read(to)
}

func TestAnImportOfMoreTextThanFitsInMemoryLosesNoVariants(t *testing.T) {
	const size = 2 * smallBytes
	for _, declared := range []int64{size, -1} {
		synctest.Test(t, func(t *testing.T) {
			next := new(busy)
			p := Publisher(next, noQuota).(*publisher)
			p.bodies = newMemory(2 * size)
			var crowd sync.WaitGroup
			for range 24 {
				u := text("logs/day.txt", size)
				u.Size = declared
				u.Body = paced{u.Body}
				crowd.Go(func() { p.Publish(t.Context(), u) })
			}
			crowd.Wait()
			if plain := next.plain.Load(); plain > 0 {
				t.Errorf("with a length of %d, %d have no variants", declared, plain)
			}
		})
	}
}

// A slowStore takes a second over each version, and adds up the variants.
type slowStore struct {
	api.Publisher
	variantBytes atomic.Int64
}

func (s *slowStore) Publish(_ context.Context, u api.Upload) (object.Record, error) {
	time.Sleep(time.Second)
	if u.IsEncoded {
		s.variantBytes.Add(u.Size)
	}
	return object.Record{Version: 1}, nil
}

func TestUploadsGoWithoutVariantsOnceTheirBucketHasNoRoomForThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roomBytes = 500
		next := new(slowStore)
		p := Publisher(next, roomLeft(func() int64 { return roomBytes - next.variantBytes.Load() }))
		var uploads sync.WaitGroup
		for range 100 {
			uploads.Go(func() {
				if _, err := p.Publish(t.Context(), text("b/a.txt", leastBytes)); err != nil {
					t.Error(err)
				}
			})
		}
		uploads.Wait()
		if kept := next.variantBytes.Load(); kept == 0 || kept > roomBytes {
			t.Errorf("%d bytes of variants are kept, in room for %d", kept, roomBytes)
		}
	})
}
