package compress

import (
	"errors"
	"io"
	"net"
	"slices"

	"harborline.example/tidewater/internal/object"
)

// blockBytes is the largest piece of memory that is asked for. One buffer that doubled would take thrice its contents as it grew.
const blockBytes = object.ChunkBytes

var errTooLong = errors.New("the variant is too long to be worth keeping")

// blocks are bytes in memory.
type blocks struct {
	pieces net.Buffers
	size   int64
	// limit is the most that Write takes.
	limit int64
}

// reader gives the bytes from their start.
func (b *blocks) reader() io.Reader { return new(slices.Clone(b.pieces)) }

func (b *blocks) Write(p []byte) (int, error) {
	if b.size+int64(len(p)) > b.limit {
		return 0, errTooLong
	}
	for piece := range slices.Chunk(p, blockBytes) {
		last := len(b.pieces) - 1
		if last >= 0 && len(b.pieces[last])+len(piece) <= blockBytes {
			b.pieces[last] = append(b.pieces[last], piece...)
		} else {
			b.pieces = append(b.pieces, slices.Clone(piece))
		}
	}
	b.size += int64(len(p))
	return len(p), nil
}

// fill adds a block of up to n bytes. Unlike io.ReadFull, it keeps an error that comes with the last of them, as a wrong checksum may.
func (b *blocks) fill(from io.Reader, n int64) (err error) {
	block := make([]byte, 0, n)
	for len(block) < cap(block) && err == nil {
		var got int
		got, err = from.Read(block[len(block):cap(block)])
		block = block[:len(block)+got]
	}
	b.pieces = append(b.pieces, block)
	b.size += int64(len(block))
	return err
}
