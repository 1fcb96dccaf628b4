package workload

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// longestSlowdown bounds a delay. A box that is slower than this is as good as paused.
const longestSlowdown = time.Minute

// Slows reports whether the op makes a box slow, until a Recover.
func (op Op) Slows() bool { return op == SlowLink || op == SlowDisk || op == SlowCPU }

// A Slowdown is the arg of an op that Slows.
type Slowdown struct {
	// Delay is what a link adds each way, or a disk to each read and sync.
	Delay time.Duration
	// Percent is of a link's packets that are lost, or of the time for which a box runs.
	Percent float64
}

// Slowdown reads the event's arg.
func (e Event) Slowdown() (s Slowdown, err error) {
	delay, percent, hasPercent := strings.Cut(e.Arg, "+")
	want := "a delay of up to 60000 ms"
	switch e.Op {
	case SlowCPU:
		delay = "0"
		percent = e.Arg
		hasPercent = true
		want = "a percentage, above 0 and under 100"
	case SlowLink:
		want += `, and perhaps "+" and a percentage of loss, above 0 and under 100`
	}
	s.Delay, err = parseMs("arg", delay)
	if err == nil && hasPercent {
		s.Percent, err = strconv.ParseFloat(percent, 64)
	}
	isPercentGood := e.Op != SlowDisk && s.Percent > 0 && s.Percent < 100
	if err != nil || s.Delay > longestSlowdown || hasPercent && !isPercentGood {
		return Slowdown{}, fmt.Errorf("a %s's arg must be %s, not %q", e.Op, want, e.Arg)
	}
	return s, nil
}
