package catalog

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/transport/peer/wire"
)

// commandOf reads an entry. Raft's own are empty, and do nothing. So does one that can't be read, on every box alike.
func commandOf(entry []byte) Command {
	c, err := wire.DecodeOwn[Command](entry)
	if err != nil {
		return Command{}
	}
	return c
}

// decode reads a row that this package wrote, and whose checksum held.
func decode[T any](value []byte) T {
	row, err := wire.DecodeRow[T](value)
	if err != nil {
		panic(fmt.Sprintf("the catalogue holds a row that it can't read: %v", err))
	}
	return row
}

// rowEncoder's options are valid.
var rowEncoder, _ = cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.EncMode()

// encodeRow writes maps in the order of their keys. Every box must give a row the same bytes, since boxes exchange pages of rows by their hashes.
func encodeRow(row any) []byte {
	value, err := rowEncoder.Marshal(row)
	if err != nil {
		panic(fmt.Sprintf("encoding a %T: %v", row, err))
	}
	return value
}
