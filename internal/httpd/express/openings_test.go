package express

import "testing"

func TestAStreamWhoseHandlerStartsLateKeepsItsOpening(t *testing.T) {
	var o openings
	o.add(1) // which is reset, and whose handler is held up
	o.add(1)
	o.claim() // which is answered, and raises the connection's fence
	o.add(2)
	for range 2 {
		if got := o.claim().Fence; got != 1 {
			t.Errorf("a handler that may be the first stream's has the fence %d", got)
		}
	}
	o.add(2)
	if got := o.claim().Fence; got != 2 {
		t.Errorf("a stream that opened alone has the fence %d", got)
	}
}
