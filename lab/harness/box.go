package harness

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"harborline.example/tidewater/internal/devnet/process"
)

// A Box is a row of cluster.json. Its requests may be made from any goroutine; whatever can
// end the test belongs on the test's own.
type Box struct {
	Name     string   `json:"name"`
	Site     string   `json:"site"`
	Ordinary bool     `json:"ordinary"`
	PID      int      `json:"pid"`
	DataDir  string   `json:"data_dir"`
	Argv     []string `json:"argv"`
	URL      string   `json:"url"`
	S3URL    string   `json:"s3_url"`
	AdminURL string   `json:"admin_url"`
	Log      string   `json:"log"`
	Token    string   `json:"-"`

	t    testing.TB
	own  *process.Process // if the test started it
	host process.Host
	// within is set on packet links, where the box has a network of its own.
	within func(do func() error) error
	dead   bool
}

// StartBox runs a box that the test has described by hand, until the end of the test.
func StartBox(t testing.TB, b *Box) *Box {
	t.Helper()
	b.t = t
	b.Start()
	t.Cleanup(func() { b.own.Kill() })
	return b
}

func (b *Box) String() string { return b.Name }

// Kill sends SIGKILL, and waits until the process is gone.
func (b *Box) Kill() {
	b.t.Helper()
	b.signal(syscall.SIGKILL)
	b.AwaitExit()
}

// Stop sends SIGTERM, and waits until the process is gone.
func (b *Box) Stop() {
	b.t.Helper()
	b.signal(syscall.SIGTERM)
	b.AwaitExit()
}

// Pause sends SIGSTOP.
func (b *Box) Pause() { b.signal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (b *Box) Resume() { b.signal(syscall.SIGCONT) }

// Freeze pauses the boxes, and waits until no thread of theirs is running or in the middle of a system call.
func Freeze(t testing.TB, boxes []*Box) (thaw func()) {
	t.Helper()
	signalAll := func(s syscall.Signal) {
		for _, b := range boxes {
			syscall.Kill(b.PID, s) // a box that has crashed is as still as can be
		}
	}
	signalAll(syscall.SIGSTOP)
	Within(t, patience, "every box has stopped", func() error {
		for _, b := range boxes {
			threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", b.PID))
			for _, thread := range threads {
				if stat, err := os.ReadFile(thread); err == nil && !strings.Contains(string(stat), ") T ") && !strings.Contains(string(stat), ") Z ") {
					return fmt.Errorf("%s has a thread that has not: %s", b.Name, stat)
				}
			}
		}
		return nil
	})
	return func() { signalAll(syscall.SIGCONT) }
}

func (b *Box) signal(s syscall.Signal) {
	b.t.Helper()
	if err := syscall.Kill(b.PID, s); err != nil {
		b.t.Fatalf("signalling %s: %v", b.Name, err)
	}
}

// AwaitExit waits until every thread of the process has ended, and its port has closed. A thread
// that is waiting for the disk outlives the first, and keeps the box's locks.
func (b *Box) AwaitExit() {
	b.t.Helper()
	Within(b.t, patience, b.Name+" is gone", func() error {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", b.PID))
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", b.PID))
		isUnreaped := strings.Contains(string(stat), ") Z ") && len(threads) <= 1
		if syscall.Kill(b.PID, 0) == nil && !isUnreaped {
			return fmt.Errorf("process %d is still there", b.PID)
		}
		_, address, _ := strings.Cut(b.URL, "://")
		if conn, err := net.Dial("tcp", address); err == nil {
			conn.Close()
			return fmt.Errorf("%s is still open", b.URL)
		}
		return nil
	})
	b.dead = true
}

// Start runs a dead box's argv, and does not wait for it to be ready.
func (b *Box) Start() {
	b.t.Helper()
	p, err := b.host.Start(b.Argv, []string{"GOMAXPROCS=2"}, b.Log)
	Must(b.t, err)
	b.own = p
	b.PID = p.PID()
	b.dead = false
}

// AwaitReady waits until the box says that it has caught up.
func (b *Box) AwaitReady() {
	b.t.Helper()
	Within(b.t, patience, b.Name+" is ready", func() error {
		if b.own != nil && !b.own.Alive() {
			b.t.Fatalf("%s stopped: %v\n%s", b.Name, b.own.Err(), b.own.LastWords())
		}
		return Do(http.MethodGet, b.AdminURL+"/readyz", nil).Has(http.StatusOK)
	})
}

// Wipe empties a dead box's disk.
func (b *Box) Wipe() {
	b.t.Helper()
	Must(b.t, os.RemoveAll(b.DataDir))
	Must(b.t, os.Mkdir(b.DataDir, 0o755))
}
