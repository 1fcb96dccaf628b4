//go:build faults

package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

// onSmallMachine goes before a command, which then sees a /proc/meminfo of its own. Unlike GOMEMLIMIT, that
// does not make Go's collector work harder near the limit, so only the box's own accounts keep it within that.
func onSmallMachine(t *testing.T, memoryBytes int) []string {
	meminfo := filepath.Join(t.TempDir(), "meminfo")
	harness.Must(t, os.WriteFile(meminfo, fmt.Appendf(nil, "MemTotal: %d kB\n", memoryBytes>>10), 0o644))
	return []string{"unshare", "--map-root-user", "--mount", "sh", "-c", `mount --bind "$0" /proc/meminfo && exec "$@"`, meminfo}
}
