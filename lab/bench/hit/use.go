package hit

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"harborline.example/tidewater/lab/bench/usage"
)

// use is what a process and its children have used. It comes from the scheduler's
// own counts, as the 10 ms ticks of package usage would miss a trickle.
type use struct {
	cpu time.Duration
	// wakeUps is how many times a thread was given a core.
	wakeUps  int64
	pssBytes int64
}

func useOf(root int) (u use) {
	for _, pid := range append(usage.All()[root], root) {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
		for _, thread := range threads {
			var ranNs, queuedNs, turns int64
			text, _ := os.ReadFile(thread)
			fmt.Sscan(string(text), &ranNs, &queuedNs, &turns)
			u.cpu += time.Duration(ranNs)
			u.wakeUps += turns
		}
		var kb int64
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", pid))
		_, pss, _ := strings.Cut(string(text), "\nPss:")
		fmt.Sscan(pss, &kb)
		u.pssBytes += kb << 10
	}
	return u
}

func (u use) since(earlier use) use {
	return use{cpu: u.cpu - earlier.cpu, wakeUps: u.wakeUps - earlier.wakeUps, pssBytes: u.pssBytes}
}
