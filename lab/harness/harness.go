// Package harness drives the real program from outside, as an operator's script would: by
// its command line, HTTP, signals and the files on its disks. It imports none of its code,
// except to stand in for `dev` on packet links.
//
// A package that uses it needs:
//
//	func TestMain(m *testing.M) { harness.Main(m) }
package harness

import (
	"context"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// The deadlines that the product promises.
const (
	VisibleIn  = 10 * time.Second
	RepairedIn = 60 * time.Second
)

const (
	pollInterval = 100 * time.Millisecond
	// patience bounds what has no promised deadline, such as a start on a busy machine.
	patience = 2 * time.Minute
)

// built is the program under test, made once for all of a package's tests.
var built struct {
	once      sync.Once
	dir, path string
	err       error
	// withClocks builds it with wall clocks that a test can set.
	withClocks bool
}

// Main runs a package's tests, and then removes the program that was built for them.
// Its flags can put every Network on packet links: see packets.go.
func Main(m *testing.M) {
	chooseLinks()
	m.Run()
	os.RemoveAll(built.dir)
}

// Binary builds the program and gives its path. With GOFLAGS=-race the boxes too are checked
// for races. With -short the test is skipped.
func Binary(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("starts real processes")
	}
	built.once.Do(func() { built.err = build() })
	if built.err != nil {
		t.Fatal(built.err)
	}
	return built.path
}

func build() (err error) {
	built.dir, err = os.MkdirTemp("", "tidewater-e2e-")
	if err != nil {
		return err
	}
	built.path = filepath.Join(built.dir, "tidewater")
	if err := buildAt(built.path); err != nil {
		return err
	}
	// go test reuses a result until a file that the test looked at changes, so look at them all.
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return err
	}
	for _, source := range []string{"cmd", "internal", "client", "go.mod"} {
		filepath.WalkDir(filepath.Join(filepath.Dir(string(module)), source), func(path string, _ fs.DirEntry, _ error) error {
			os.Stat(path)
			return nil
		})
	}
	return nil
}

// Run runs the program to its end, and gives its output, with any errors after it.
func Run(t testing.TB, args ...string) (output string, err error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var stderr strings.Builder
	cmd := exec.CommandContext(ctx, Binary(t), args...)
	cmd.Dir = t.TempDir()
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if ctx.Err() != nil {
		t.Fatalf("tidewater %s did not end:\n%s%s", strings.Join(args, " "), stdout, &stderr)
	}
	if err != nil {
		return string(stdout) + stderr.String(), err
	}
	return string(stdout), nil
}

// MustRun is Run for a command that has to succeed.
func MustRun(t testing.TB, args ...string) string {
	t.Helper()
	output, err := Run(t, args...)
	if err != nil {
		t.Fatalf("tidewater %s: %v\n%s", strings.Join(args, " "), err, output)
	}
	return output
}

// Within tries check until it passes, and ends the test if a try begun after limit fails.
func Within(t testing.TB, limit time.Duration, what string, check func() error) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(pollInterval) {
		last := time.Since(began) >= limit
		err := check()
		if err == nil {
			if took := time.Since(began); took > time.Second {
				t.Logf("%s: %.1f s", what, took.Seconds())
			}
			return
		}
		if last {
			t.Fatalf("%s: not within %v: %v", what, limit.Round(time.Second), err)
		}
	}
}

// Must ends the test if there is an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
