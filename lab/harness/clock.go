package harness

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// Go reads the clock without the C library, and Linux has no namespace for the wall clock. So the program is built with
// an overlay: its time.Now adds some seconds, which it reads from a file that it has mapped. The monotonic clock is left alone.
const (
	clockSuffix = ".clock" // after the path of the box's credentials

	readsClock = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	skewsClock = "var WallOffset = new(int64)\n\n" + readsClock + "\tsec += *WallOffset\n"
	mapsClock  = `package main

import ("os"; "slices"; "syscall"; "time"; "unsafe")

func init() {
	if i := slices.Index(os.Args, "--credentials"); i > 0 && os.Args[1] == "serve" {
		f, _ := os.OpenFile(os.Args[i+1]+"` + clockSuffix + `", os.O_RDWR|os.O_CREATE, 0o600)
		f.Truncate(8)
		offset, err := syscall.Mmap(int(f.Fd()), 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
		if err != nil {
			panic(err)
		}
		time.WallOffset = (*int64)(unsafe.Pointer(&offset[0]))
	}
}
`
)

// MainWithClocks is Main for a package that calls SetClock.
func MainWithClocks(m *testing.M) {
	built.withClocks = true
	Main(m)
}

// SetClock puts a box's wall clock so far ahead of the machine's, at once if it is running, and through restarts.
func (b *Box) SetClock(ahead time.Duration) {
	b.t.Helper()
	if !built.withClocks {
		b.t.Fatal("SetClock needs MainWithClocks")
	}
	f, err := os.OpenFile(b.Credentials()+clockSuffix, os.O_WRONLY|os.O_CREATE, 0o600)
	Must(b.t, err)
	Must(b.t, errors.Join(binary.Write(f, binary.NativeEndian, int64(ahead/time.Second)), f.Close()))
}

// Credentials is the box's credentials folder.
func (b *Box) Credentials() string { return b.Argv[slices.Index(b.Argv, "--credentials")+1] }

// To1970 is what SetClock takes for a clock that has lost its battery.
func To1970() time.Duration { return time.Until(time.Unix(3600, 0)) }

func skewClocks(goroot, module string) (map[string]string, error) {
	clock := filepath.Join(goroot, "src", "time", "time.go")
	source, err := os.ReadFile(clock)
	if err != nil || !strings.Contains(string(source), readsClock) {
		return nil, errors.Join(err, errors.New("this release of Go reads the clock in a way that the overlay doesn't know"))
	}
	return map[string]string{
		clock: strings.Replace(string(source), readsClock, skewsClock, 1),
		filepath.Join(module, "cmd", "tidewater", "wrong_clock.go"): mapsClock,
	}, nil
}
