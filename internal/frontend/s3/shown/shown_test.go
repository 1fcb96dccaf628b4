package shown

import (
	"testing"
	"time"
)

func TestAStaleReadCountsOnlyForItsReaderAndOnlyForAWhile(t *testing.T) {
	m := New()
	began := time.Unix(1e9, 0)
	who := Reader{Address: "192.0.2.1", Key: "k", Name: "clips/inbox"}
	m.Note(who, 7, began)
	if version, ok := m.Stale(who, began); !ok || version != 7 {
		t.Errorf("it was shown 7, and the memory gives %d, %v", version, ok)
	}
	if _, ok := m.Stale(Reader{Address: "192.0.2.2", Key: "k", Name: who.Name}, began); ok {
		t.Error("it counts for another address")
	}
	if _, ok := m.Stale(who, began.Add(life)); ok {
		t.Error("it counts for ever")
	}
}
