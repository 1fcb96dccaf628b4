package sandbox

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAWorkerHasNoneOfTheBoxsAmbientCapabilities(t *testing.T) {
	runtime.LockOSThread() // for good, so the thread ends with the test
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var own [2]unix.CapUserData
	if err := unix.Capget(&header, &own[0]); err != nil || own[0].Permitted&(1<<unix.CAP_NET_RAW) == 0 {
		t.Skip("needs CAP_NET_RAW")
	}
	own[0].Inheritable |= 1 << unix.CAP_NET_RAW
	if err := unix.Capset(&header, &own[0]); err != nil {
		t.Fatal(err)
	}
	if err := unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_RAISE, unix.CAP_NET_RAW, 0, 0); err != nil {
		t.Fatal(err)
	}
	w, err := startWorker([]string{"/bin/grep", "-q", "^CapAmb:.0*$", "/proc/self/status"}, &allowance{cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	if err := w.process.Wait(); err != nil {
		t.Errorf("the worker has some: %v", err)
	}
	if isSet, _ := unix.PrctlRetInt(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_IS_SET, unix.CAP_NET_RAW, 0, 0); isSet == 0 {
		t.Error("the box has lost its own")
	}
}
