package bootdate

import (
	"fmt"
	"testing"
	"testing/fstest"
	"time"
)

func TestAMachineLacksAClockOnlyIfItsKernelShowsThat(t *testing.T) {
	wall := time.Unix(1_800_000_000, 0)
	const source = "sys/devices/system/clocksource/clocksource0/current_clocksource"
	const first = "sys/class/rtc/rtc0/since_epoch"
	at := func(offset time.Duration) string { return fmt.Sprintln(wall.Add(offset).Unix()) }
	for machine, c := range map[string]struct {
		files map[string]string
		lacks bool
	}{
		"with no clock":             {files: map[string]string{source: "arch_sys_counter"}, lacks: true},
		"with a flat battery":       {files: map[string]string{source: "tsc", first: "42\n"}, lacks: true},
		"with a clock that is mute": {files: map[string]string{source: "tsc", first: ""}, lacks: true},
		"with a clock":              {files: map[string]string{source: "tsc", first: at(0)}},
		"with one in local time":    {files: map[string]string{source: "tsc", first: at(-11 * time.Hour)}},
		"with a good second one":    {files: map[string]string{source: "tsc", first: "42\n", "sys/class/rtc/rtc1/since_epoch": at(0)}},
		"that is virtual":           {files: map[string]string{source: "kvm-clock", "proc/cpuinfo": "flags : fpu hypervisor lm\n"}},
		"that shows nothing":        {},
	} {
		root := fstest.MapFS{}
		for path, text := range c.files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := lacksClock(root, wall); got != c.lacks {
			t.Errorf("a machine %s lacks one: %v, want %v", machine, got, c.lacks)
		}
	}
}
