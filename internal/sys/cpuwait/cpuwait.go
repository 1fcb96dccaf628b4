// Package cpuwait lets a test tell its own slowness from that of a busy machine.
package cpuwait

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// Of is how long a process's threads have together run, and how long they have been ready and had no core. Both are zero if the kernel won't say.
func Of(pid int) (ran, waited time.Duration) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid)) // fails only for a bad pattern
	for _, path := range threads {
		var running, ready time.Duration
		text, _ := os.ReadFile(path) // the thread may just have ended
		_, _ = fmt.Sscan(string(text), &running, &ready)
		ran += running
		waited += ready
	}
	return ran, waited
}
