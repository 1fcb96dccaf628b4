// Package servicetest builds the modules and the worker that tests of services run.
package servicetest

import (
	_ "embed"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Recursion spins without a loop, and Tables takes memory outside its linear memory. Go can't
// express either, and an engine's own limits stop neither. Their text is beside them.
var (
	//go:embed testdata/recursion.wasm
	Recursion string
	//go:embed testdata/tables.wasm
	Tables string
)

// Probe builds a service that misbehaves on request. testdata/probe lists the ways.
func Probe(t testing.TB) []byte {
	return Module(t, "harborline.example/tidewater/internal/service/servicetest/testdata/probe")
}

// Script builds a service that reads, writes and fetches as its query says. testdata/script lists the steps.
func Script(t testing.TB) []byte {
	return Module(t, "harborline.example/tidewater/internal/service/servicetest/testdata/script")
}

// Module builds a Go package as a service.
func Module(t testing.TB, pkg string) []byte {
	t.Helper()
	module, err := os.ReadFile(build(t, pkg, "GOOS=wasip1", "GOARCH=wasm", "GOFLAGS="))
	if err != nil {
		t.Fatal(err)
	}
	return module
}

// Worker builds a worker, and returns its command. The test binary would
// do, but under the race detector it takes twenty times as long to compile a guest.
func Worker(t testing.TB) []string {
	return []string{build(t, "harborline.example/tidewater/internal/service/servicetest/testdata/worker")}
}

func build(t testing.TB, pkg string, env ...string) string {
	t.Helper()
	file := filepath.Join(t.TempDir(), filepath.Base(pkg))
	command := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-s", "-o", file, pkg)
	command.Env = append(os.Environ(), env...)
	if out, err := command.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", pkg, err, out)
	}
	return file
}
