package usage

import (
	"testing"
	"time"
)

func TestAMachinesTimeIsSplitByWhatTheKernelCounted(t *testing.T) {
	start := time.Unix(0, 0)
	before := parseMachine(start, []byte("cpu  10 0 10 10 0 0 0 0 7 7\ncpu0 1 1 1 1\n"),
		[]byte("some avg10=0.00 avg60=0.00 avg300=0.00 total=1000000\nfull avg10=0.00 total=9\n"), nil)
	after := parseMachine(start.Add(2*time.Second), []byte("cpu  40 10 30 30 5 1 4 10 9 9\n"),
		[]byte("some avg10=0.00 avg60=0.00 avg300=0.00 total=1500000\n"), []byte("some avg10=0.00 total=200000\n"))
	want := Split{User: 0.4, Kernel: 0.2, Network: 0.05, Stolen: 0.1, Idle: 0.25, CoreWait: 0.25, DiskWait: 0.1}
	if got := after.SplitSince(before); got != want {
		t.Errorf("the split is %+v, want %+v", got, want)
	}
	if busy := after.BusySince(before); busy != 0.75 {
		t.Errorf("the machine was %v busy, want 0.75", busy)
	}
}
