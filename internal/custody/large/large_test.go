package large

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

var testSizes = sizes{file: 2 * object.ChunkBytes, part: object.ChunkBytes, version: 10 * object.ChunkBytes}

// A network stands for the ledger and the floor.
type network struct {
	api.Publisher
	t *testing.T
	// trouble, if set, runs once a file's bytes have been read.
	trouble     func(api.Upload) error
	isUpgrading bool

	mu      sync.Mutex
	files   [][]byte // by version, from 1
	touched map[object.StagingID]time.Time
}

func scenario(t *testing.T, play func(*network, *Publisher)) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{t: t, touched: map[object.StagingID]time.Time{}}
		p := newSized(Config{Files: n, Ledger: n, Check: func(context.Context, api.Upload) error { return nil }}, testSizes)
		p.cfg.BelowFloor = func(context.Context, []object.Version) map[object.Version]bool { return nil }
		play(n, p)
		synctest.Wait()
		if len(n.touched) > 0 || len(p.buffers.taken) > 0 {
			t.Errorf("%d stagings and %d buffers are left", len(n.touched), len(p.buffers.taken))
		}
	})
}

func (n *network) HasStagings() bool                           { return !n.isUpgrading }
func (n *network) CatchUp(context.Context) error               { return nil }
func (n *network) Newest(object.Name) (object.Record, bool)    { return object.Record{}, false }
func (n *network) Lookup(object.Version) (object.Record, bool) { return object.Record{}, false }

func (n *network) Staging(_ string, id object.StagingID) (object.Staging, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return object.Staging{Name: "films/match", Kind: object.StagingPut}, time.Since(n.touched[id]) < requestLease
}

func (n *network) OpenStaging(_ context.Context, st object.Staging) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.touched[st.ID] = time.Now()
	return nil
}

func (n *network) RenewStaging(ctx context.Context, st object.Staging) error {
	return n.OpenStaging(ctx, st)
}

func (n *network) AbortStaging(_ context.Context, _ string, id object.StagingID) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.touched, id)
	return nil
}

func (n *network) Publish(ctx context.Context, u api.Upload) (object.Record, error) {
	rec := object.Record{Size: u.Size, MD5: u.PartsMD5}
	var data []byte
	if u.Joined != nil {
		rec.Manifest = u.Joined.Manifest
		rec.Root = u.Joined.Root
	} else {
		var err error
		data, err = n.receive(&u)
		if err != nil {
			return rec, err
		}
		rec.Size = int64(len(data))
		rec.Root = hashesOf(data).Root()
	}
	if _, isOpen := n.Staging("", u.Slot.Staging); !isOpen && u.Slot.Staging != "" {
		return rec, object.ErrNoStaging
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.files = append(n.files, data)
	rec.Version = object.Version(len(n.files))
	return rec, nil
}

func (n *network) receive(u *api.Upload) ([]byte, error) {
	data, err := io.ReadAll(u.Body)
	if err == nil && u.Instead != nil {
		sum := md5.New()
		sum.Write(data)
		var part *api.Upload
		part, err = u.Instead(api.Digests{MD5: sum, Chunks: hashesOf(data)})
		if part != nil {
			*u = *part
		}
	}
	if err == nil && n.trouble != nil {
		err = n.trouble(*u)
	}
	return data, err
}

func hashesOf(data []byte) (hashes object.ChunkHashes) {
	for chunk := range slices.Chunk(data, object.ChunkBytes) {
		hashes = hashes.Add(chunk)
	}
	return hashes
}

func noise(size int64) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func put(p *Publisher, size int64, body io.Reader) (object.Record, error) {
	return p.Publish(context.Background(), api.Upload{Name: "films/match", Size: size, Body: body})
}

func (n *network) expect(rec object.Record, err error, want []byte) {
	n.t.Helper()
	n.mu.Lock()
	defer n.mu.Unlock()
	var got []byte
	for v := range rec.Files(object.Plain) {
		got = append(got, n.files[v-1]...)
	}
	isLarge := int64(len(want)) > testSizes.file
	if err != nil || !bytes.Equal(got, want) || rec.IsLarge() != isLarge {
		n.t.Errorf("%d bytes became %d, with %v, and large is %t", len(want), len(got), err, rec.IsLarge())
	}
	if isLarge && (rec.MD5 != md5.Sum(want) || rec.Root != hashesOf(want).Root()) {
		n.t.Errorf("%d bytes have the wrong MD5 or root", len(want))
	}
}

func (n *network) expectRefusal(err error, want object.Reason) {
	n.t.Helper()
	if _, mayCommit := errors.AsType[*api.Unanswered](err); err == nil || mayCommit || object.AsRefusal(err).Reason != want {
		n.t.Errorf("it got %v, want reason %d", err, want)
	}
}

func TestABodyOfAnySizeIsKeptWholeWhetherOrNotItsLengthIsKnown(t *testing.T) {
	scenario(t, func(n *network, p *Publisher) {
		for _, size := range []int64{testSizes.file, testSizes.file + 1, 4 * testSizes.part, 4*testSizes.part + 1, testSizes.version} {
			data := noise(size)
			for _, declared := range []int64{size, -1} {
				for _, body := range []io.Reader{bytes.NewReader(data), iotest.DataErrReader(bytes.NewReader(data))} {
					rec, err := put(p, declared, body)
					n.expect(rec, err, data)
				}
			}
		}
	})
}

func TestABadLargeBodyIsRefusedAndItsStagingEnds(t *testing.T) {
	scenario(t, func(n *network, p *Publisher) {
		size := 4 * testSizes.part
		failsAtItsEnd := func() io.Reader {
			return io.MultiReader(bytes.NewReader(noise(size)), iotest.ErrReader(io.ErrUnexpectedEOF))
		}
		for _, bad := range []struct {
			declared int64
			body     io.Reader
			want     object.Reason
		}{
			{declared: size, body: bytes.NewReader(noise(size - 1)), want: object.Malformed},
			{declared: size, body: bytes.NewReader(noise(size - testSizes.part)), want: object.Malformed},
			{declared: size, body: bytes.NewReader(noise(size + 1)), want: object.Malformed},
			{declared: size, body: failsAtItsEnd(), want: object.Malformed},
			{declared: -1, body: failsAtItsEnd(), want: object.Malformed},
			{declared: -1, body: bytes.NewReader(noise(testSizes.version + 1)), want: object.TooLarge},
			{declared: testSizes.version + 1, body: nil, want: object.TooLarge},
		} {
			_, err := put(p, bad.declared, bad.body)
			n.expectRefusal(err, bad.want)
		}
	})
}

func TestALargeBodyIsRefusedUnreadIfItsConditionFailsOrTheNetworkIsBeingUpgraded(t *testing.T) {
	scenario(t, func(n *network, p *Publisher) {
		_, err := p.Publish(t.Context(), api.Upload{Name: "films/match", Size: testSizes.version, Condition: object.Condition{Present: true}})
		n.expectRefusal(err, object.ConditionFailed)
		n.isUpgrading = true
		_, err = put(p, testSizes.version, nil)
		n.expectRefusal(err, object.TooLarge)
		_, err = put(p, -1, bytes.NewReader(noise(testSizes.file+1)))
		n.expectRefusal(err, object.TooLarge)
	})
}

func TestALargePutOutlastsAShortOutageAndSaysThatNothingWasPublishedAfterALongOne(t *testing.T) {
	scenario(t, func(n *network, p *Publisher) {
		var healed time.Time
		n.trouble = func(api.Upload) error {
			if time.Now().Before(healed) {
				return &api.Unanswered{Err: object.Refuse(object.NotNow, "no leader")}
			}
			return nil
		}
		data := noise(testSizes.version)
		healed = time.Now().Add(partPatience - 2*retryPause)
		rec, err := put(p, testSizes.version, bytes.NewReader(data))
		n.expect(rec, err, data)
		healed = time.Now().Add(time.Hour)
		_, err = put(p, testSizes.version, bytes.NewReader(data))
		n.expectRefusal(err, object.NotNow)
	})
}

func TestALargePutWaitsOutAnElectionThatComesJustBeforeItsCommit(t *testing.T) {
	scenario(t, func(n *network, p *Publisher) {
		elected := time.Now().Add(partPatience / 2)
		p.cfg.Check = func(_ context.Context, u api.Upload) error {
			if u.Joined != nil && time.Now().Before(elected) {
				return object.Refuse(object.NotNow, "no leader")
			}
			return nil
		}
		data := noise(testSizes.version)
		rec, err := put(p, testSizes.version, bytes.NewReader(data))
		n.expect(rec, err, data)
		if time.Now().Before(elected) {
			t.Error("the commit was tried with no leader")
		}
	})
}

func TestALinkWithTimeForOnePartCarriesThemAll(t *testing.T) {
	scenario(t, func(n *network, p *Publisher) {
		link := make(chan struct{}, 1)
		n.trouble = func(api.Upload) error {
			select {
			case link <- struct{}{}:
				time.Sleep(4 * partPatience)
				<-link
				return nil
			default:
				return object.Refuse(object.NotNow, "the link is full")
			}
		}
		data := noise(testSizes.version)
		rec, err := put(p, testSizes.version, bytes.NewReader(data))
		n.expect(rec, err, data)
	})
}

func TestClientsThatHoldEveryBufferForLongerThanALeaseStopNeitherOthersNorThemselves(t *testing.T) {
	scenario(t, func(n *network, p *Publisher) {
		data := noise(testSizes.version)
		var slow sync.WaitGroup
		for range maxBuffers {
			body, client := io.Pipe()
			slow.Go(func() {
				time.Sleep(5 * requestLease)
				client.Write(data)
				client.Close()
			})
			slow.Go(func() {
				rec, err := put(p, testSizes.version, body)
				n.expect(rec, err, data)
			})
		}
		synctest.Wait()
		began := time.Now()
		rec, err := put(p, testSizes.version, bytes.NewReader(data))
		n.expect(rec, err, data)
		if waited := time.Since(began); waited > 0 {
			t.Errorf("in simulated time it waited %v", waited)
		}
		slow.Wait()
	})
}
