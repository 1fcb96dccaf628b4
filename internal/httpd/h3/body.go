package h3

import (
	"bufio"
	"errors"
	"io"
	"net/http"

	"harborline.example/tidewater/internal/httpd/fieldlist"
)

// A body is a request's.
type body struct {
	stream *stream
	from   *bufio.Reader
	// frameBytes remain of the frame that is being read. owedBytes remain of the Content-Length, or are negative if there was none.
	frameBytes, owedBytes int64
	// isUninvited is set while the client waits for status 100.
	isUninvited, hasTrailer bool
	err                     error
}

// Read gives io.EOF only at the stream's own end, after all the bytes that were promised. An error between frames is final.
func (b *body) Read(p []byte) (int, error) {
	if b.isUninvited {
		b.isUninvited = false
		b.stream.Inform(http.StatusContinue)
	}
	for b.err == nil && b.frameBytes == 0 {
		b.err = b.nextFrame()
		if code, isFatal := errors.AsType[errorCode](b.err); isFatal {
			b.stream.conn.fail(code)
		}
	}
	if b.err != nil {
		return 0, b.err
	}
	n, err := b.from.Read(p[:min(int64(len(p)), b.frameBytes)])
	b.frameBytes -= int64(n)
	b.stream.conn.reckon(progress{readBytes: n})
	if err == io.EOF && b.frameBytes == 0 { // the next read meets it again
		return n, nil
	}
	return n, unexpected(err)
}

func (b *body) nextFrame() error {
	kind, length, err := nextMessageFrame(b.from)
	switch {
	case err == io.EOF && b.owedBytes > 0:
		return io.ErrUnexpectedEOF
	case err != nil:
		return err
	case b.hasTrailer:
		return codeFrameUnexpected
	case kind == headersFrame:
		b.hasTrailer = true
		return b.dropTrailer(length)
	case b.owedBytes >= 0 && length > b.owedBytes:
		return errMalformed
	case b.owedBytes >= 0:
		b.owedBytes -= length
	}
	b.frameBytes = length
	return nil
}

func (b *body) dropTrailer(length int64) error {
	var trailer fieldlist.List
	err := b.stream.readFields(b.from, length, &trailer)
	if err == nil && (trailer.IsMalformed || trailer.HasPseudo()) {
		return errMalformed
	}
	return err
}
