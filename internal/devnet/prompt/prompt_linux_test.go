package prompt

import (
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAProcessIsRealTimeUntilItIsRelaxed(t *testing.T) {
	sleeper := exec.CommandContext(t.Context(), "sleep", "600")
	if err := sleeper.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { sleeper.Wait() })
	pids := []int{sleeper.Process.Pid}
	if err := unix.SchedSetAttr(pids[0], &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1}, 0); err != nil {
		t.Skip("no real-time priority here:", err)
	}
	relax(pids)
	if len(threads(pids, unix.SCHED_NORMAL)) != 1 {
		t.Fatal("it was left real-time")
	}
	hasten(pids, Fair)
	if len(threads(pids, unix.SCHED_NORMAL)) != 1 {
		t.Error("it was to have only its fair share")
	}
	hasten(pids, RealTime)
	if len(threads(pids, unix.SCHED_RR)) != 1 {
		t.Error("it is not real-time")
	}
}

func TestABackgroundThreadIsNotHastened(t *testing.T) {
	Background()
	self := []int{os.Getpid()}
	hasten(self, Fair)
	attr := threads(self, unix.SCHED_BATCH)[unix.Gettid()]
	if attr == nil || attr.Runtime == uint64(shortSlice) {
		t.Errorf("it has %+v", attr)
	}
}
