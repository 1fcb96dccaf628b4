package reply

import (
	"io"
	"net/http"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// StallTimeout is how long a client may take or give no bytes. It outlasts a tunnel,
// and stops a vanished client from holding a connection, chunks, or staged bytes on three disks.
const StallTimeout = time.Minute

// A readRecorder is a ResponseWriter that counts reads.
type readRecorder interface {
	Serving(object.Name, api.Source)
}

// Body sends an answer's bytes after its header, and closes the answer. If they can't
// all be found, it breaks the connection off short of the Content-Length, by panicking
// as net/http provides for.
func Body(w http.ResponseWriter, a *api.Answer) {
	if recorder, ok := w.(readRecorder); ok {
		recorder.Serving(a.Record.Name, a.Source)
	}
	control := http.NewResponseController(w)
	if a.Rest == nil {
		_, err := w.Write(a.First)
		a.First = nil
		if err == nil { // after a failure, HTTP/2 may still be putting the bytes into a frame
			a.FirstRef.Release()
		}
		return
	}
	defer a.Rest.Close()
	piece := a.First
	a.First = nil // or a slow client would pin two pieces, and be charged for one
	for {
		// Flush, or the end of this piece would sit in a buffer while the next is fetched.
		if _, err := w.Write(piece); err != nil || control.Flush() != nil {
			return
		}
		a.FirstRef.Release()
		var err error
		piece, err = a.Rest.Next()
		if err == io.EOF {
			return
		}
		if err != nil {
			panic(http.ErrAbortHandler)
		}
	}
}
