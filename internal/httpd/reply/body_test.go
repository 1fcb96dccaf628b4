package reply_test

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
)

// A resetStream is HTTP/2's writer when the client has reset the stream: Write fails at once,
// while another goroutine may still be putting the bytes into a frame.
type resetStream struct {
	http.ResponseWriter
	unsent []byte
}

func (s *resetStream) Write(data []byte) (int, error) {
	s.unsent = data
	return 0, errors.New("the stream was closed")
}

func TestAChunkWhoseWriteFailedIsNotReusedForAnother(t *testing.T) {
	for range 100 { // a pool may drop what it is given
		public := buffer.Get(object.ChunkBytes)
		clear(public.Data)
		stream := &resetStream{ResponseWriter: httptest.NewRecorder()}
		reply.Body(stream, &api.Answer{First: public.Data, FirstRef: public.Ref})

		private := buffer.Get(object.ChunkBytes)
		copy(private.Data, "secret")
		if bytes.HasPrefix(stream.unsent, []byte("secret")) {
			t.Fatal("the stream's last frame would carry another reader's bytes")
		}
	}
}
