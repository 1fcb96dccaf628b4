package payload

import (
	"bufio"
	"crypto/sha256"
	"hash"
	"io"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/frontend/s3/sigv4"
)

// maxTrailerLines allows for a checksum, a signature and the blank lines that tools put around them.
const maxTrailerLines = 8

// chunks decodes the aws-chunked encoding:
//
//	SIZE[;chunk-signature=…] CRLF BYTES CRLF … 0[;chunk-signature=…] CRLF [TRAILER] CRLF
type chunks struct {
	from     *bufio.Reader
	chain    *sigv4.Chain // nil if the chunks are not signed
	trailed  bool
	checksum *Checksum // takes the trailer's value

	// Of the current chunk.
	leftBytes int64
	signature string
	sum       hash.Hash
}

func newChunks(from io.Reader, chain *sigv4.Chain, trailed bool, checksum *Checksum) *chunks {
	return &chunks{from: bufio.NewReader(from), chain: chain, trailed: trailed, checksum: checksum, sum: sha256.New()}
}

func (c *chunks) Read(p []byte) (int, error) {
	if c.leftBytes == 0 {
		if err := c.begin(); err != nil {
			return 0, err
		}
	}
	n, err := c.from.Read(p[:min(int64(len(p)), c.leftBytes)])
	if err != nil {
		return 0, cutOff(err)
	}
	if c.chain != nil {
		c.sum.Write(p[:n])
	}
	c.leftBytes -= int64(n)
	if c.leftBytes > 0 {
		return n, nil
	}
	if end, err := c.line(); err != nil || end != "" {
		return 0, cutOff(err)
	}
	return n, c.verify()
}

// begin reads a chunk's header. At the last chunk it reads the trailer too, and gives io.EOF.
func (c *chunks) begin() error {
	header, err := c.line()
	if err != nil {
		return cutOff(err)
	}
	digits, signature, _ := strings.Cut(header, ";chunk-signature=")
	size, err := strconv.ParseUint(digits, 16, sizeBits)
	if err != nil {
		return cutOff(nil)
	}
	c.leftBytes = int64(size)
	c.signature = signature
	if size > 0 {
		return nil
	}
	if err := c.verify(); err != nil {
		return err
	}
	if err := c.trailer(); err != nil {
		return err
	}
	return io.EOF
}

func (c *chunks) verify() error {
	if c.chain == nil {
		return nil
	}
	defer c.sum.Reset()
	return c.chain.Chunk(c.signature, c.sum.Sum(nil))
}

func (c *chunks) trailer() error {
	var signed, signature string
	for range maxTrailerLines {
		line, err := c.line()
		switch {
		case err == io.EOF && c.chain != nil && c.trailed:
			return c.chain.Trailer(signature, signed)
		case err == io.EOF:
			return nil
		case err != nil:
			return cutOff(err)
		}
		name, value, _ := strings.Cut(line, ":")
		name = strings.ToLower(name)
		value = strings.TrimSpace(value)
		switch {
		case line == "":
		case c.trailed && name == "x-amz-trailer-signature":
			signature = value
		case c.trailed && name == c.checksum.Header() && c.checksum.Algorithm != "" && c.checksum.Value == "":
			c.checksum.Value = value
			signed = name + ":" + value + "\n"
		default:
			return fault.Bad("MalformedTrailerError", "the trailer %q was not declared in x-amz-trailer", name)
		}
	}
	return cutOff(nil)
}

// line is bounded by the reader's buffer. It gives io.EOF only at the start of a line.
func (c *chunks) line() (string, error) {
	line, err := c.from.ReadSlice('\n')
	if err == bufio.ErrBufferFull || err == io.EOF && len(line) > 0 {
		err = cutOff(nil)
	}
	return strings.TrimRight(string(line), "\r\n"), err
}

// cutOff keeps an early end from passing for the proper one.
func cutOff(err error) error {
	if err == nil || err == io.EOF {
		return fault.Bad("IncompleteBody", "the aws-chunked body is malformed or cut off, so nothing was stored")
	}
	return err
}
