package cli

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"

	"harborline.example/tidewater/internal/sys/knownbug"
)

// It lowers the whole process's limit, so it must not be parallel.
func TestKnownIssueADeployKeepsWithinItsLimitOfOpenFiles(t *testing.T) {
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 256, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)
	var symptom error
	synctest.Test(t, func(t *testing.T) { symptom = uploadFolder(t, newUplink(), 1500, 1) })
	if symptom != nil && !errors.Is(symptom, syscall.EMFILE) {
		t.Fatal(symptom)
	}
	knownbug.Expect(t, "deploy-runs-out-of-open-files", symptom)
}
