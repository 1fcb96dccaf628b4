package catalog

import (
	"testing"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/roster"
)

func TestNoChoiceOfKeysMakesPagesSmall(t *testing.T) {
	c := open(t)
	c.store.Update(func(e *tables.Edit) {
		value := make([]byte, 100)
		for n, rows := uint64(0), 0; rows < 1000; n++ {
			if endsPage(numberKey(n), value) {
				e.Put(settings, numberKey(n), value)
				rows++
			}
		}
	})
	pages := 0
	_, err := c.Export(func([]byte) error {
		pages++
		return nil
	})
	if err != nil || pages > 10 {
		t.Errorf("108 KB of rows made %d pages: %v", pages, err)
	}
}

// No leader takes such requests now, but an earlier one may have.
func TestResultsThatAThiefLeftForEverAreDropped(t *testing.T) {
	c := open(t)
	announce := Command{Op: OpAnnounce, Member: roster.Member{Box: "thief"}}
	for i := range uint64(5000) {
		announce.Until = 1<<62 + i
		c.do(announce)
	}
	announce.Until = MaxTicksAhead
	c.do(announce)
	c.do(Command{Op: OpTick})
	c.do(Command{Op: OpTick})
	rows := 0
	c.store.View(func(v *tables.View) {
		v.Ascend(results, "", func(string, []byte) bool {
			rows++
			return true
		})
	})
	same(t, "the results that are left", rows, 1)
}
