package intake

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/object"
)

const (
	portBytes = 32 << 20
	diskBytes = 2000 << 20
	clipBytes = 4 << 20
)

// A rig is a door, and the ledger behind it, in which only bucket "kiosk" has a quota.
type rig struct {
	t    *testing.T
	door *Door
	// unheardBytes have been released, which the box learns only by asking.
	quotaBytes, usedBytes, unheardBytes int64
	revoked                             atomic.Bool
	uploads                             []*upload
}

func scenario(t *testing.T, play func(r *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t}
		r.door = New(r, diskBytes).Door(portBytes)
		defer r.end()
		play(r)
	})
}

// end hangs up on all, and checks that nothing is left on the books.
func (r *rig) end() {
	for _, u := range r.uploads {
		u.client.Close()
	}
	synctest.Wait()
	b := &r.door.gate.books
	if left := len(b.queues) + len(b.rota) + b.short.waiting + b.long.waiting + len(b.memory.byToken) + len(b.disk.byToken) + len(b.byBucket) + len(r.door.places.byToken); left > 0 {
		r.t.Errorf("the books still have %+v, and the door %+v", b, r.door)
	}
}

func (*rig) Bucket(string) object.Bucket { return object.Bucket{} }

func (r *rig) Usage(bucket string) (usedBytes, quotaBytes int64) {
	if bucket != "kiosk" {
		return 0, 0
	}
	return r.usedBytes, r.quotaBytes
}

func (r *rig) Confirm(context.Context, func() bool) error {
	r.usedBytes -= r.unheardBytes
	r.unheardBytes = 0
	return nil
}

// An upload is a request whose handler reads all of its body.
type upload struct {
	http.ResponseWriter
	client   *io.PipeWriter
	admitted bool
	refusal  object.Reason
}

// SetReadDeadline is only ever given the present.
func (u *upload) SetReadDeadline(time.Time) error {
	return u.client.CloseWithError(os.ErrDeadlineExceeded)
}

func (r *rig) open(token, bucket string, size int64, changes ...func(*http.Request)) *upload {
	body, client := io.Pipe()
	u := &upload{client: client}
	r.uploads = append(r.uploads, u)
	request := httptest.NewRequest("PUT", "/"+bucket+"/key", nil)
	request.ContentLength = size
	for _, change := range changes {
		change(request)
	}
	recheck := func() error {
		if r.revoked.Load() {
			return object.Refuse(object.Unauthenticated, "revoked")
		}
		return nil
	}
	handle := func(ctx context.Context) {
		pass, err := r.door.Admit(u, request.WithContext(ctx), Upload{Token: token, Recheck: recheck, Bucket: bucket, Size: size})
		if err == nil {
			u.admitted = true
			_, err = io.Copy(io.Discard, pass.Body(body))
			pass.Leave()
		}
		if err != nil {
			u.refusal = object.AsRefusal(err).Reason
		}
		body.Close()
	}
	go handle(context.Background())
	synctest.Wait()
	return u
}

func (u *upload) send(size int) {
	u.client.Write(make([]byte, size))
	synctest.Wait()
}

func (u *upload) finish() {
	u.client.Close()
	synctest.Wait()
}

func (r *rig) expect(u *upload, admitted bool, refusal object.Reason) {
	r.t.Helper()
	synctest.Wait()
	if u.admitted != admitted || u.refusal != refusal {
		r.t.Errorf("admitted is %v and the refusal %d, want %v and %d", u.admitted, u.refusal, admitted, refusal)
	}
}

func (r *rig) count() (admitted, waiting, refused int64) {
	for _, u := range r.uploads {
		switch {
		case u.admitted:
			admitted++
		case u.refusal == 0:
			waiting++
		default:
			refused++
		}
	}
	return admitted, waiting, refused
}

func TestAWideImportIsReadAFewAtATimeAndInOrder(t *testing.T) {
	scenario(t, func(r *rig) {
		for range 300 {
			r.open("importer", "clips", clipBytes)
		}
		if admitted, _, refused := r.count(); admitted*memoryFor(clipBytes) > memoryBytes || refused > 0 {
			t.Errorf("%d were let in at once, and %d refused", admitted, refused)
		}
		r.expect(r.open("caterer", "menus", clipBytes), true, 0)
		for _, u := range r.uploads {
			r.expect(u, true, 0)
			u.finish()
		}
	})
}

func TestOneTokenLeavesRoomInThePortForRidersAndOtherTokens(t *testing.T) {
	scenario(t, func(r *rig) {
		for range 1800 {
			r.open("leaked", "photos", 1000)
		}
		if admitted, waiting, _ := r.count(); (admitted+waiting)*(requestBytes-spareBytes) > portBytes*3/4 {
			t.Errorf("%d are being read, and %d wait", admitted, waiting)
		}
		r.expect(r.open("leaked", "photos", 1000), false, object.NotNow)
		r.expect(r.open("caterer", "menus", 1000), true, 0)
	})
}

func TestOneTokenCannotDeclareTheDisksFull(t *testing.T) {
	scenario(t, func(r *rig) {
		r.expect(r.open("leaked", "photos", object.MaxBytes), true, 0)
		r.expect(r.open("leaked", "photos", object.MaxBytes), false, 0)
		r.expect(r.open("leaked", "photos", 1000), true, 0)
		r.expect(r.open("editor", "clips", object.MaxBytes), true, 0)
	})
}

func TestABucketsOpenUploadsMustFitItsQuota(t *testing.T) {
	scenario(t, func(r *rig) {
		r.quotaBytes = 3 * clipBytes
		r.usedBytes = 3 * clipBytes
		r.expect(r.open("kiosk", "kiosk", clipBytes), false, object.NoRoom)

		r.unheardBytes = clipBytes
		first := r.open("kiosk", "kiosk", clipBytes)
		second := r.open("other", "kiosk", clipBytes)
		r.expect(first, true, 0)
		r.expect(second, false, 0)
		first.finish()
		r.expect(second, true, 0)

		unsized := r.open("kiosk", "kiosk", -1)
		unsized.send(clipBytes / 2)
		r.expect(unsized, true, object.NotNow)
		second.finish()
		unsized = r.open("kiosk", "kiosk", -1)
		unsized.send(2 * clipBytes)
		r.expect(unsized, true, object.NoRoom)
	})
}

func TestARevocationEndsUploadsThatSendNothing(t *testing.T) {
	scenario(t, func(r *rig) {
		reading := r.open("leaked", "photos", object.MaxBytes)
		waiting := r.open("leaked", "photos", object.MaxBytes)
		r.revoked.Store(true)
		time.Sleep(2 * recheckEvery)
		r.expect(reading, true, object.Unauthenticated)
		synctest.Wait()
		if waiting.refusal != object.Unauthenticated {
			t.Errorf("the one in line got %d", waiting.refusal)
		}
	})
}

func TestAnUploadMustKeepMovingAndItsLineIsNotEndless(t *testing.T) {
	scenario(t, func(r *rig) {
		steady := r.open("rider", "photos", object.MaxBytes)
		behind := r.open("rider", "photos", object.MaxBytes)
		trickle := r.open("leaked", "photos", clipBytes)
		for range 10 {
			steady.send(stepBytes / 2)
			trickle.send(stepBytes / 4)
			time.Sleep(20*time.Second + time.Millisecond)
		}
		r.expect(steady, true, 0)
		r.expect(trickle, true, object.NotNow)
		r.expect(behind, false, object.NotNow)
	})
}

func TestTheBodiesOfStreamsThatWaitCountTowardTheirTokensShareOfThePort(t *testing.T) {
	scenario(t, func(r *rig) {
		http2 := func(request *http.Request) { request.ProtoMajor = 2 }
		for r.open("importer", "clips", 512<<10, http2).refusal == 0 {
		}
		if admitted, waiting, _ := r.count(); waiting == 0 || (admitted+waiting)*exchange.UnaskedBytes > portBytes*3/4 {
			t.Errorf("%d are being read, and %d wait", admitted, waiting)
		}
	})
}

func TestATokensShortUploadsDoNotWaitForItsLongOnes(t *testing.T) {
	scenario(t, func(r *rig) {
		for r.open("cameras", "clips", clipBytes).admitted {
		}
		r.expect(r.open("cameras", "live", 1000), true, 0)
		for r.open("cameras", "live", 1000).admitted {
		}
		r.expect(r.open("caterer", "menus", clipBytes), true, 0)
	})
}

// smallBox has 512 MiB.
var smallBox = connlimit.Share(512<<20, 20_000)

func TestATokenMayHave3600UploadsOpenAtASmallBox(t *testing.T) {
	scenario(t, func(r *rig) {
		r.door = r.door.gate.Door(smallBox.Web.Bytes)
		for i := range 3600 {
			if r.open("importer", "menus", 20_000).refusal != 0 {
				t.Fatalf("upload %d was refused", i)
			}
		}
	})
}

func TestAWideImportOfSmallFilesWaitsItsTurn(t *testing.T) {
	scenario(t, func(r *rig) {
		r.door = r.door.gate.Door(smallBox.Web.Bytes)
		for range 3000 {
			r.open("importer", "menus", 20_000)
		}
		r.expect(r.open("caterer", "menus", 20_000), true, 0)
		for _, u := range r.uploads {
			r.expect(u, true, 0)
			u.finish()
		}
	})
}

func TestUploadsThatWaitLeaveRoomForAnotherTokenAndToBeRead(t *testing.T) {
	scenario(t, func(r *rig) {
		for r.open("leaked", "photos", 1000).refusal == 0 {
		}
		line := r.uploads[:len(r.uploads)-1]
		r.expect(r.open("caterer", "menus", 1000), true, 0)
		for _, u := range line {
			r.expect(u, true, 0)
			u.finish()
			if r.door.places.free < 0 {
				t.Fatalf("the port is overdrawn by %d bytes", -r.door.places.free)
			}
		}
	})
}

func TestAnImportOverASlowLinkIsNotRefusedWhileItsLineMoves(t *testing.T) {
	scenario(t, func(r *rig) {
		for range 8 {
			r.open("importer", "films", object.MaxBytes) // which are let in one at a time
		}
		for _, u := range r.uploads {
			r.expect(u, true, 0)
			time.Sleep(stepTime / 2)
			u.finish()
		}
	})
}

func TestARevocationEndsUploadsThatWaitForTheirQuota(t *testing.T) {
	scenario(t, func(r *rig) {
		r.quotaBytes = clipBytes
		r.open("kiosk", "kiosk", clipBytes)
		waiting := r.open("leaked", "kiosk", clipBytes)
		r.revoked.Store(true)
		time.Sleep(2 * recheckEvery)
		synctest.Wait()
		if waiting.refusal != object.Unauthenticated {
			t.Errorf("it got %d", waiting.refusal)
		}
	})
}

func TestAWideImportThroughS3WaitsItsTurn(t *testing.T) {
	const width = 2000
	var refused int64
	scenario(t, func(r *rig) {
		r.door = r.door.gate.Door(connlimit.Share(2<<30, 20_000).S3.Bytes)
		for range width {
			r.open("importer", "menus", 20_000)
		}
		_, _, refused = r.count()
	})
	if refused > 0 {
		t.Errorf("%d of %d small uploads at once got 503", refused, width)
	}
}
