// Package memory finds how much memory the box has. Whatever is sized to the box starts from Limit.
package memory

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// assumedBytes stands in for the machine's memory where there is no /proc, as on a developer's Mac.
const assumedBytes = 2 << 30

// Limit is the least of the machine's memory, the limits of the process's cgroups, and GOMEMLIMIT. It is found once.
func Limit() int64 { return limit() }

var limit = sync.OnceValue(func() int64 {
	root := os.DirFS("/")
	return min(machineBytes(root), cgroupBytes(root), debug.SetMemoryLimit(-1))
})

func machineBytes(root fs.FS) int64 {
	text, _ := fs.ReadFile(root, "proc/meminfo")
	_, rest, _ := strings.Cut(string(text), "MemTotal:")
	number, _, _ := strings.Cut(rest, "kB")
	kibibytes, err := strconv.ParseInt(strings.TrimSpace(number), 10, 64)
	if err != nil {
		return assumedBytes
	}
	return kibibytes << 10
}

// cgroupBytes is the tightest limit on the process, under either version of cgroups.
func cgroupBytes(root fs.FS) int64 {
	least := int64(math.MaxInt64)
	text, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(text)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		switch {
		case controllers == "":
			least = min(least, inherited(root, "sys/fs/cgroup", group, "memory.max"), inherited(root, "sys/fs/cgroup", group, "memory.high"))
		case slices.Contains(strings.Split(controllers, ","), "memory"):
			least = min(least, inherited(root, "sys/fs/cgroup/memory", group, "memory.limit_in_bytes"))
		}
	}
	return least
}

// inherited is the least value of a file in a group and those above it. A container may see only the top one, which is its own.
func inherited(root fs.FS, mount, group, file string) int64 {
	least := int64(math.MaxInt64)
	for group = path.Clean("/" + group); ; group = path.Dir(group) {
		text, _ := fs.ReadFile(root, path.Join(mount, group, file))
		bytes, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
		if err == nil { // otherwise it is missing, or says "max"
			least = min(least, bytes)
		}
		if group == "/" {
			return least
		}
	}
}
