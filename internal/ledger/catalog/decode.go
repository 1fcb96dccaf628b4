package catalog

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// decode reads a row that this package wrote, and whose checksum held.
func decode[T any](value []byte) (row T) {
	var err error
	if r, isRecord := any(&row).(*object.Record); isRecord {
		*r, err = decodeRecord(value)
	} else {
		row, err = wire.DecodeRow[T](value)
	}
	if err != nil {
		panic(fmt.Sprintf("the catalogue holds a row that it can't read: %v", err))
	}
	return row
}

// rowEncoder's options are valid.
var rowEncoder, _ = cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.EncMode()

func encodeRow[T any](row T) []byte {
	if r, isRecord := any(&row).(*object.Record); isRecord {
		return encodeRecord(*r)
	}
	return encodeCBOR(row)
}

// encodeCBOR writes maps in the order of their keys. Every box must give a row the same bytes, since boxes exchange pages of rows by their hashes.
func encodeCBOR(row any) []byte {
	value, err := rowEncoder.Marshal(row)
	if err != nil {
		panic(fmt.Sprintf("encoding a %T: %v", row, err))
	}
	return value
}
