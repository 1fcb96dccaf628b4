package api

import (
	"io"

	"harborline.example/tidewater/internal/object"
)

// A Stream is an Answer's bytes as an io.Reader, for publishing them again.
type Stream struct{ Answer }

func (s *Stream) Read(p []byte) (n int, err error) {
	for len(s.First) == 0 {
		if s.Rest == nil {
			return 0, io.EOF
		}
		s.First, err = s.Rest.Next()
		if err == io.EOF {
			return 0, err
		}
		if err != nil {
			return 0, object.Refuse(object.NotNow, "the source broke off: %v", err)
		}
	}
	n = copy(p, s.First)
	s.First = s.First[n:]
	return n, nil
}

// Close ends the read.
func (s *Stream) Close() {
	if s.Rest != nil {
		s.Rest.Close()
	}
}

// CopyOf is the upload of a version's bytes and headers, which a body gives again.
func CopyOf(rec *object.Record, body io.Reader) Upload {
	return Upload{
		Name:        rec.Name,
		Size:        rec.Size,
		Body:        body,
		ContentType: rec.ContentType,
		Meta:        rec.Meta,
		Unvetted:    rec.IsUnvetted(),
		KnownRoot:   rec.Root,
	}
}
