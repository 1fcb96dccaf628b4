package disks

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// holdFileCalls has strace hold every read, write and sync that a box makes of any file, until it is released.
func holdFileCalls(t *testing.T, b *harness.Box) (release func()) {
	const calls = "fsync,fdatasync,pread64,pwrite64"
	tracer := exec.Command("strace", "-f", "-o", os.DevNull, "-p", strconv.Itoa(b.PID), "-e", "trace="+calls, "-e", "inject="+calls+":delay_enter=600s")
	err := tracer.Start()
	if err != nil {
		t.Skip("this needs strace:", err)
	}
	release = func() {
		_ = tracer.Process.Kill()
		_ = tracer.Wait()
	}
	time.Sleep(3 * time.Second) // to attach, and to catch whatever the runtime reads once a second
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", b.PID))
	if !strings.Contains(string(status), fmt.Sprintf("TracerPid:\t%d\n", tracer.Process.Pid)) {
		release()
		t.Skip("strace did not attach")
	}
	return release
}

func TestABoxAnswersThoughMoreCallsHangThanItHasCores(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	hung := n.Boxes[1]
	hung.Kill()
	hung.Argv = append([]string{"env", "-u", "GOMAXPROCS"}, hung.Argv...) // as an operator starts it
	hung.Start()
	hung.AwaitReady()

	var publishes sync.WaitGroup
	defer publishes.Wait()
	defer holdFileCalls(t, hung)()
	for i := range 2 * runtime.NumCPU() {
		publishes.Go(func() { n.Boxes[0].Put(fmt.Sprint("films/", i), harness.Noise("film", 2000)) }) // each hangs in a write there
	}
	time.Sleep(2 * time.Second)
	harness.Must(t, harness.Do(http.MethodGet, hung.AdminURL+"/healthz", nil).Has(http.StatusOK))
}
