package catalog

import (
	"slices"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// receipts has the calls to services that have taken effect under an Idempotency-Key, the marked writes (marks.go), and a queue of them by when they are forgotten.
const receipts tables.Table = 'i'

const (
	receiptPrefix = "r" // a ReceiptID → Receipt
	lapsePrefix   = "t" // the ledger's time, a position → the Receipts and Answers of that Transaction

	// receiptLifeMs covers a phone's retries. Every box keeps each receipt, so it is not a day.
	receiptLifeMs = 60 * 60 * 1000
	// lapsesPerTick bounds how long a tick keeps readers waiting. Each transaction also forgets twice as many as it adds.
	lapsesPerTick = 4096
)

func receiptKey(id object.ReceiptID) string { return receiptPrefix + string(id[:]) }

// Receipt finds a call that has taken effect.
func (c *Catalog) Receipt(id object.ReceiptID) (r object.Receipt, ok bool) {
	c.store.View(func(v *tables.View) { r, ok = get[object.Receipt](v, receipts, receiptKey(id)) })
	return r, ok
}

func (s *step) hasAnyReceipt(ids []object.ReceiptID) bool {
	return slices.ContainsFunc(ids, func(id object.ReceiptID) bool { return s.Get(receipts, receiptKey(id)) != nil })
}

func (s *step) keepReceipts(t *object.Transaction) {
	if len(t.Receipts) == 0 {
		return
	}
	row := encodeRow(object.Receipt{Position: s.Mark.Position, Answers: t.Answers})
	for _, id := range t.Receipts {
		s.Put(receipts, receiptKey(id), row)
	}
	s.forgetLater(receiptLifeMs, object.Transaction{Receipts: t.Receipts, Answers: t.Answers})
}

// forgetLater has the Receipts and Answers of the entry at hand lapse.
func (s *step) forgetLater(lifeMs int64, kept object.Transaction) {
	lapse := lapsePrefix + numberKey(uint64(dueMs(s.Time.ElapsedMs, lifeMs))) + numberKey(s.Mark.Position)
	s.Put(receipts, lapse, encodeRow(kept))
	s.forgetReceipts(2 * len(kept.Receipts))
}

// forgetReceipts drops about so many of those that have lapsed, and erases their answers.
func (s *step) forgetReceipts(most int) {
	// An erasure costs as much as several rows.
	const rowsPerRelease = 8
	if s.erasuresFrozen() {
		return
	}
	var lapses []string
	var lapsed []object.Transaction
	s.AscendPrefix(receipts, lapsePrefix, lapsePrefix, func(key string, row []byte) bool {
		if key >= lapsePrefix+numberKey(uint64(s.Time.ElapsedMs+1)) {
			return false
		}
		t := decode[object.Transaction](row)
		lapses = append(lapses, key)
		lapsed = append(lapsed, t)
		most -= len(t.Receipts) + rowsPerRelease
		return most > 0
	})
	for i, t := range lapsed {
		s.Delete(receipts, lapses[i])
		for _, id := range t.Receipts {
			s.Delete(receipts, receiptKey(id))
		}
		s.discardVersion(t.Answers)
	}
}
