package chain

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"unsafe"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/flate"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// About half of a publish's entry is hashes, and most of the rest is the same as in its neighbours. So a run of publishes is compressed,
// on the wire and in the log. Hashes and signatures are of the entries themselves, and know nothing of this.

// Compact begins an entry in the catalogue's compact form. Such an entry comes only after builds that can't unpack a run have been shut out.
const Compact = 0xfc

// IsCompact reports whether an entry's command has that form.
func IsCompact(command []byte) bool { return len(command) > 0 && command[0] == Compact }

const (
	// leastPacked is the fewest entries that are worth a compressor's setup, which takes some tens of microseconds.
	leastPacked = 16
	// maxGrowth is how many times its size a packed run may take in memory, as for any other message. One that packs better goes plain.
	maxGrowth = 8
	// entryBytes is what an entry takes there, beside its command.
	entryBytes = int(unsafe.Sizeof(Entry{}))
	packLevel  = 7
)

// A sentRun is a Run as it is written. It has its entries in one field or the other.
type sentRun struct {
	Entries []Entry `cbor:"1,keyasint"`
	Head    Mark    `cbor:"2,keyasint"`
	Seal    Seal    `cbor:"3,keyasint"`
	Packed  []byte  `cbor:"122,keyasint,omitempty"`
}

// MarshalCBOR implements cbor.Marshaler.
func (r Run) MarshalCBOR() ([]byte, error) {
	sent := sentRun{Entries: r.Entries, Head: r.Head, Seal: r.Seal}
	if len(r.Entries) >= leastPacked && slices.ContainsFunc(r.Entries, func(e Entry) bool { return IsCompact(e.Command) }) {
		if packed, memoryBytes := pack(r.Entries); memoryBytes <= maxGrowth*len(packed) {
			sent.Packed = packed
			sent.Entries = nil
		}
	}
	return cbor.Marshal(sent)
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *Run) UnmarshalCBOR(data []byte) error {
	sent, err := wire.DecodeOwn[sentRun](data) // the message that it is a part of has been priced
	if err == nil && sent.Packed != nil {
		sent.Entries, err = unpack(sent.Packed)
	}
	*r = Run{Entries: sent.Entries, Head: sent.Head, Seal: sent.Seal}
	return err
}

// PlainBytes is about the size of the run's entries when they are not packed.
func (r Run) PlainBytes() (total int) {
	const framingBytes = 17
	for _, e := range r.Entries {
		total += framingBytes + len(e.Command)
	}
	return total
}

var compressors = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, packLevel) // fails only for a level that there is not
	return w
}}

// pack compresses each entry's steps in position and term from the one before, and its command.
func pack(entries []Entry) (packed []byte, memoryBytes int) {
	plain := make([]byte, 0, Run{Entries: entries}.PlainBytes())
	var last Entry
	for _, e := range entries {
		plain = binary.AppendUvarint(plain, uint64(e.Position-last.Position))
		plain = binary.AppendUvarint(plain, e.Term-last.Term)
		plain = binary.AppendUvarint(plain, uint64(len(e.Command)))
		plain = append(plain, e.Command...)
		last = e
	}
	out := bytes.NewBuffer(make([]byte, 0, len(plain)))
	w := compressors.Get().(*flate.Writer)
	defer compressors.Put(w)
	w.Reset(out)
	_, _ = w.Write(plain) // a buffer never fails
	_ = w.Close()
	return out.Bytes(), len(plain) + entryBytes*len(entries)
}

var errBadlyPacked = errors.New("unpack a run: its entries are cut short, or too large for its size")

func unpack(packed []byte) (entries []Entry, _ error) {
	room := maxGrowth * len(packed)
	plain, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), int64(room)))
	if err != nil {
		return nil, fmt.Errorf("unpack a run: %w", err)
	}
	room -= len(plain)
	var last Entry
	for rest := bytes.NewBuffer(plain); rest.Len() > 0; {
		positions, positionErr := binary.ReadUvarint(rest)
		terms, termErr := binary.ReadUvarint(rest)
		length, lengthErr := binary.ReadUvarint(rest)
		room -= entryBytes
		if errors.Join(positionErr, termErr, lengthErr) != nil || length > uint64(rest.Len()) || room < 0 {
			return nil, errBadlyPacked
		}
		last = Entry{Position: last.Position + object.Version(positions), Term: last.Term + terms, Command: rest.Next(int(length))}
		entries = append(entries, last)
	}
	return entries, nil
}
