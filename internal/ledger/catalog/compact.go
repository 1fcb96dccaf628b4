package catalog

import (
	"reflect"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// Every box receives, stores and decodes every publish. So from Format4 on, its entry and its record have a compact form:
// a mark, the fields that most have in a fixed order, and then CBOR of whatever is left, if anything is. A new field needs no change here.

// compactRecord begins a record's row in that form, as chain.Compact does an entry. Neither can begin CBOR.
const compactRecord = 0xfd

// Entry is the command as it goes in the log, under a format that has begun already.
func (c Command) Entry(f Format) []byte {
	if f < Format4 || c.Op != OpPublish && c.Op != OpStage {
		return wire.Encode(c)
	}
	if c.Record.Copyset != 0 {
		c.Record.Holders = nil // the catalogue has them
	}
	w := newWriter(chain.Compact)
	w.command(&c)
	return withRest(w.data, &c)
}

// commandOf reads an entry. Raft's own are empty, and do nothing. So does one that can't be read, on every box alike.
func commandOf(entry []byte) (c Command) {
	var err error
	if chain.IsCompact(entry) {
		c, err = readCompact(entry, (*coder).command, wire.DecodeOwn[Command])
	} else {
		c, err = wire.DecodeOwn[Command](entry)
	}
	if err != nil {
		return Command{}
	}
	return c
}

// encodeRecord gives a record's row. One that has nothing of Format4's stays as earlier builds wrote it.
func encodeRecord(r object.Record) []byte {
	if r.Dating == nil && r.Copyset == 0 {
		return encodeCBOR(r)
	}
	w := newWriter(compactRecord)
	w.record(&r)
	return withRest(w.data, &r)
}

func decodeRecord(row []byte) (object.Record, error) {
	if row[0] != compactRecord {
		return wire.DecodeRow[object.Record](row)
	}
	return readCompact(row, (*coder).record, wire.DecodeRow[object.Record])
}

// uploadOf reads only the Upload of a compact row.
func uploadOf(row []byte) object.UploadID {
	var r object.Record
	(&coder{data: row[1:], isReading: true}).digests(&r)
	return r.Upload
}

func withRest[T any](data []byte, rest *T) []byte {
	if reflect.ValueOf(rest).Elem().IsZero() {
		return data
	}
	return append(data, encodeCBOR(*rest)...)
}

var errCutShort = object.Refuse(object.Malformed, "a compact entry or row is cut short")

func readCompact[T any](data []byte, fields func(*coder, *T), decodeRest func([]byte) (T, error)) (v T, err error) {
	r := coder{data: data[1:], isReading: true}
	fields(&r, &v)
	if r.isCutShort {
		return v, errCutShort
	}
	if len(r.data) > 0 {
		v, err = decodeRest(r.data)
		r.data = data[1:]
		fields(&r, &v)
	}
	return v, err
}

// The order of the fields is on disks. Those that change from one publish to the next are together, so that a run of entries packs well.

func (c *coder) command(m *Command) {
	c.draft(&m.Record)
	if fence := optional(c, &m.Fence); fence != nil {
		number(c, &fence.Position)
	}
	number(c, &m.Until)
	number(c, &m.Op)
}

func (c *coder) record(r *object.Record) {
	c.draft(r)
	number(c, &r.Version)
	number(c, &r.Previous)
	number(c, &r.ElapsedMs)
	number(c, &r.IdleMs)
	number(c, &r.Stored)
	if dating := optional(c, &r.Dating); dating != nil {
		number(c, &dating.AheadMs)
		number(c, &dating.RangeWindowMs)
		c.flag(&dating.SharesSecond)
	}
}

// draft is the part of a record that its publisher gives.
func (c *coder) draft(r *object.Record) {
	c.digests(r)
	number(c, &r.Copyset)
	number(c, &r.Size)
	c.flag(&r.Deleted)
	text(c, &r.ContentType)
	text(c, &r.Name)
	number(c, &r.PublishedUnixMs)
}

func (c *coder) digests(r *object.Record) {
	if c.has(r.Upload != object.UploadID{}) {
		c.fixed(r.Upload[:])
		c.fixed(r.Root[:])
	}
	if c.has(r.MD5 != [len(r.MD5)]byte{}) {
		c.fixed(r.MD5[:])
	}
}
