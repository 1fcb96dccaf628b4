package tune

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"
)

// With cgo, as under the race detector, the child starts itself again.
func TestOnlyTheMonitorThreadGetsTheLongSlack(t *testing.T) {
	const childVariable = "TUNE_TEST_CHILD"
	if os.Geteuid() != 0 {
		t.Skip("only root can read another thread's slack")
	}
	if os.Getenv(childVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if said, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		return
	}
	SlackenTimers()
	threads := map[time.Duration]int{}
	tasks, _ := filepath.Glob("/proc/self/task/*")
	for _, task := range tasks {
		text, err := os.ReadFile("/proc/" + filepath.Base(task) + "/timerslack_ns")
		if err != nil {
			t.Skip(err)
		}
		nanoseconds, _ := strconv.Atoi(strings.TrimSpace(string(text)))
		threads[time.Duration(nanoseconds)]++
	}
	if len(threads) != 2 || threads[monitorSlack] == 0 || threads[timerSlack] <= threads[monitorSlack] {
		t.Errorf("by their slack, the threads are %v", threads)
	}
}
