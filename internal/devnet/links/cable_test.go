package links

import (
	"testing"
	"time"
)

func TestABadCableDelaysBothWaysAndReordersNothing(t *testing.T) {
	const delay = 50 * time.Millisecond
	f := startFabric(t, 100)
	addr := serve(t, f, "b0", echo)
	short := dial(t, f, "a0", addr)
	long := dial(t, f, "a0", addr)
	must(t, f.SetCable("b0", Cable{Delay: delay, Loss: 0.05}))
	began := time.Now()
	echoes(t, short, 1)
	atLeast(t, "an exchange", began, testRTT+2*delay)
	began = time.Now()
	echoes(t, long, 500_000)
	atLeast(t, "one with losses", began, testRTT+2*delay+resendTime)
}
