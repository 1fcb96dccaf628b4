package reply

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"io"
	"strings"

	"github.com/klauspost/compress/zstd"
)

// MaxEncodingOfNothing is the longest body that EncodesNothing looks at: gzip's 20 bytes, and a file's name.
const MaxEncodingOfNothing = 512

// EncodesNothing reports whether a body that came compressed is surely empty once it is unpacked. Its answer then has a HeaderDecodedLength
// of zero, since Firefox shows a page no difference between that body and any other that is cut just after its headers.
func EncodesNothing(contentEncoding string, body []byte) bool {
	const (
		leastBrotliOfAByte = 5
		gzipOfNothing      = "\x00\x00\x00\x00" // the length that ends it
	)
	if len(body) == 0 || len(body) > MaxEncodingOfNothing {
		return false
	}
	switch strings.ToLower(contentEncoding) {
	case "br":
		return len(body) < leastBrotliOfAByte
	case "deflate":
		return isEmpty(zlib.NewReader(bytes.NewReader(body))) || isEmpty(flate.NewReader(bytes.NewReader(body)), nil)
	case "gzip", "x-gzip":
		return bytes.HasSuffix(body, []byte(gzipOfNothing)) && isEmpty(gzip.NewReader(bytes.NewReader(body)))
	case "zstd":
		return isOneEmptyFrame(body)
	}
	return false
}

func isEmpty(plain io.Reader, err error) bool {
	if err != nil {
		return false
	}
	_, err = io.ReadFull(plain, make([]byte, 1))
	return err == io.EOF
}

func isOneEmptyFrame(body []byte) bool {
	const blockHeaderAndChecksumBytes = 3 + 4
	var frame zstd.Header
	err := frame.Decode(body)
	block := frame.FirstBlock
	hasNoBytes := block.OK && block.Last && !block.Compressed && block.DecompressedSize == 0
	return err == nil && hasNoBytes && len(body) <= frame.HeaderSize+blockHeaderAndChecksumBytes
}
