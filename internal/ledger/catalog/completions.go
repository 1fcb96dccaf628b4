package catalog

import (
	"bytes"
	"encoding/binary"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A box that restarts with a multipart upload can't tell from its own disk, which may be an image,
// whether it has published that. Nor can the name's versions tell, once one has been erased.
// So from Format6 the ledger remembers each completion for a time, whatever becomes of its version.

// These kinds of row are in the receipts table.
const (
	completionPrefix = "c" // name, a zero, an upload's ID → present
	// completionLapsePrefix is followed by the ledger's time and the completion's position → its row's key.
	completionLapsePrefix = "l"
	// completionHorizonKey has the position after which every completion has its row.
	completionHorizonKey = "h"
)

func completionKey(name object.Name, uploadID string) string {
	return completionPrefix + string(name) + "\x00" + uploadID
}

// WasCompleted reports whether a multipart upload that began after a position has been published. That is known for object.MaxLease.
func (c *Catalog) WasCompleted(name object.Name, uploadID string, since object.Version) (was, isKnown bool) {
	c.store.View(func(v *tables.View) {
		horizon, isKept := get[object.Version](v, receipts, completionHorizonKey)
		was = v.Get(receipts, completionKey(name, uploadID)) != nil
		isKnown = was || isKept && horizon <= since
	})
	return was, isKnown
}

// beginCompletions comes as Format6 begins.
func (s *step) beginCompletions() {
	s.Put(receipts, completionHorizonKey, encodeRow(s.Mark.Position))
}

// noteCompletion follows the publish of a record. It forgets more than it adds, so that no burst outruns the ticks.
func (s *step) noteCompletion(r *object.Record) {
	if s.Format < Format6 || r.Multipart == "" || object.ParseRepeatMark(r.Multipart) != 0 {
		return
	}
	key := completionKey(r.Name, r.Multipart)
	lapseMs := dueMs(s.Time.ElapsedMs, object.MaxLease.Milliseconds())
	s.Put(receipts, key, []byte(present))
	s.Put(receipts, completionLapsePrefix+numberKey(uint64(lapseMs))+numberKey(r.Version), []byte(key))
	s.forgetCompletions(2)
}

// forgetCompletions drops up to so many of those that have lapsed. They lapse in the order of their positions.
func (s *step) forgetCompletions(most int) {
	var lapsed []keyedRow
	pastNow := completionLapsePrefix + numberKey(uint64(s.Time.ElapsedMs+1))
	s.AscendPrefix(receipts, completionLapsePrefix, completionLapsePrefix, func(key string, row []byte) bool {
		if key < pastNow {
			lapsed = append(lapsed, keyedRow{key: key, value: bytes.Clone(row)})
		}
		return key < pastNow && len(lapsed) < most
	})
	for _, row := range lapsed {
		position := binary.BigEndian.Uint64([]byte(row.key[len(row.key)-numberKeyBytes:]))
		s.Delete(receipts, row.key)
		s.Delete(receipts, string(row.value))
		s.Put(receipts, completionHorizonKey, encodeRow(object.Version(position)))
	}
}
