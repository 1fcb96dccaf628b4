package cli

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// uploadFolder has a deploy stage so many files of one size.
func uploadFolder(t *testing.T, box http.RoundTripper, count, bytes int) error {
	d, err := (&invocation{urls: []string{"http://box.invalid"}, token: "token", errOut: io.Discard}).newDeployment("app")
	if err != nil {
		t.Fatal(err)
	}
	d.http = &http.Client{Transport: box}
	d.folder, err = os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer d.folder.Close()
	var files []object.File
	var keys []string
	for i := range count {
		key := fmt.Sprintf("%04d.jpg", i)
		keys = append(keys, key)
		files = append(files, object.File{Key: key, Bytes: int64(bytes)})
		if err := d.folder.WriteFile(key, make([]byte, bytes), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	d.listed, err = listFolder(d.folder, d.bucket)
	if err != nil {
		t.Fatal(err)
	}
	return d.upload(t.Context(), files, keys)
}

// An uplink leads to a box that takes every upload. Those under way share its 1 Mbit/s, by turns.
type uplink struct {
	turn      chan struct{}
	brokenOff atomic.Int64
}

func newUplink() *uplink { return &uplink{turn: make(chan struct{}, 1)} }

func (u *uplink) RoundTrip(r *http.Request) (*http.Response, error) {
	const (
		bytesPerTurn = 12_500
		turnTime     = 100 * time.Millisecond
	)
	for sent := int64(0); sent < r.ContentLength; {
		if err := r.Context().Err(); err != nil {
			u.brokenOff.Add(1)
			return nil, err
		}
		u.turn <- struct{}{}
		n, _ := io.CopyN(io.Discard, r.Body, bytesPerTurn)
		time.Sleep(turnTime * time.Duration(n) / bytesPerTurn)
		<-u.turn
		sent += n
	}
	time.Sleep(turnTime) // for the answer
	return &http.Response{StatusCode: http.StatusCreated, Request: r, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestKnownIssueADeployBreaksOffNoUploadThatIsMoving(t *testing.T) {
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		link := newUplink()
		err := uploadFolder(t, link, 10, 1_200_000)
		if broken := link.brokenOff.Load(); broken > 0 {
			symptom = fmt.Errorf("it broke off %d uploads, and ended with: %v", broken, err)
		} else if err != nil {
			t.Fatal(err)
		}
	})
	knownbug.Expect(t, "deploy-over-a-thin-uplink-times-itself-out", symptom)
}
