package tables

import (
	"maps"
	"testing"
	"time"
)

func TestAReaderNeitherWaitsForAChangeNorSeesPartOfIt(t *testing.T) {
	s := open(t)
	before := model{"Ra": "1", "Rb": "1"}
	before.cutInto(s)
	s.Update(func(e *Edit) {
		e.Put('R', "a", []byte("2"))
		e.Delete('R', "b")
		if found := rowsOf(s); !maps.Equal(found, before) {
			t.Errorf("during the change a reader has %v", found)
		}
	})
	if found := rowsOf(s); !maps.Equal(found, model{"Ra": "2"}) {
		t.Errorf("after the change a reader has %v", found)
	}
}

func TestASlowReaderKeepsItsPagesThroughLaterFlushesAndHoldsUpNoChangeOrOtherReader(t *testing.T) {
	s := open(t)
	s.halt = func(why string) { panic(why) }
	model{"Ra": "first"}.saveIn(t, s)
	flushed := make(chan error, 1)
	s.View(func(v *View) {
		for _, value := range []string{"second", "third", "fourth"} {
			model{"Ra": value}.cutInto(s)
		}
		go func() { flushed <- s.Flush() }()
		time.Sleep(300 * time.Millisecond) // for a flush that didn't wait to free the first page
		if own := string(v.Get('R', "a")); own != "first" || rowsOf(s)["Ra"] != "fourth" {
			t.Errorf("the slow reader has %q, and a new one %v", own, rowsOf(s))
		}
	})
	check(t, <-flushed)
}
