package harness

import (
	"bufio"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Chromium is the browser's path. Without one the test is skipped, except in CI, where it fails.
func Chromium(t testing.TB) string {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") != "true" || testing.Short() {
		t.Skip("needs chromium")
	}
	Must(t, err)
	return path
}

// StatusOn reads the status of the answer to a request that was written by hand.
func StatusOn(t testing.TB, conn net.Conn) int {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	Must(t, err)
	return response.StatusCode
}

// WriteFolder makes a temporary folder of these files, by their paths within it.
func WriteFolder(t testing.TB, files map[string][]byte) string {
	dir := t.TempDir()
	for name, content := range files {
		Must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		Must(t, os.WriteFile(filepath.Join(dir, name), content, 0o644))
	}
	return dir
}
