package reply_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// A keptClient is also its own body, which notes whether it was read while it could not be evicted.
type keptClient struct {
	api.Client
	io.Reader
	vouched, readWhileVouched bool
}

func (c *keptClient) Unvouch() { c.vouched = false }

func (c *keptClient) Read(p []byte) (int, error) {
	c.readWhileVouched = c.readWhileVouched || c.vouched
	return c.Reader.Read(p)
}

func TestARefusedUploadLingersOnlyWhileThePortHasRoom(t *testing.T) {
	client := &keptClient{Reader: strings.NewReader("unwanted"), vouched: true}
	request := httptest.NewRequestWithContext(api.WithClient(t.Context(), client), http.MethodPut, "/kiosk/photo", client)
	reply.Linger(httptest.NewRecorder(), request, object.Refuse(object.NoRoom, "over the quota"))
	if client.readWhileVouched {
		t.Error("it could not be evicted")
	}
}

// curl reports a stream that is reset under its upload as an error, and not as the refusal that it could retry.
func TestAnHTTP2UploadThatMayBeTriedAgainIsReadToItsEnd(t *testing.T) {
	for reason, wantRead := range map[object.Reason]bool{object.NotNow: true, object.Unauthenticated: false} {
		body := strings.NewReader(strings.Repeat("x", 100_000))
		request := httptest.NewRequest(http.MethodPut, "/kiosk/photo", body)
		request.ProtoMajor = 2
		reply.Linger(httptest.NewRecorder(), request, object.Refuse(reason, "no"))
		if read := body.Len() == 0; read != wantRead {
			t.Errorf("after a refusal for reason %d, %d bytes are unread", reason, body.Len())
		}
	}
}
