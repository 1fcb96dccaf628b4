package workload

import (
	"testing"
	"time"
)

func TestASlowdownsArgIsReadOrRefused(t *testing.T) {
	for event, want := range map[Event]Slowdown{
		{Op: SlowLink, Arg: "100"}:   {Delay: 100 * time.Millisecond},
		{Op: SlowLink, Arg: "0+1.5"}: {Percent: 1.5},
		{Op: SlowDisk, Arg: "300"}:   {Delay: 300 * time.Millisecond},
		{Op: SlowCPU, Arg: "10"}:     {Percent: 10},
	} {
		if got, err := event.Slowdown(); err != nil || got != want {
			t.Errorf("%s %s gave %+v: %v", event.Op, event.Arg, got, err)
		}
	}
	for op, args := range map[Op][]string{SlowLink: {"", "-1", "5+", "5+100", "5+NaN", "61000"}, SlowDisk: {"x", "5+1"}, SlowCPU: {"", "0", "100", "5+1"}} {
		for _, arg := range args {
			if _, err := (Event{Op: op, Arg: arg}).Slowdown(); err == nil {
				t.Errorf("%s %q was accepted", op, arg)
			}
		}
	}
}
