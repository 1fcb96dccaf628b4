package memory

import (
	"math"
	"testing"
	"testing/fstest"
)

func filesOf(texts map[string]string) fstest.MapFS {
	root := fstest.MapFS{}
	for name, text := range texts {
		root[name] = &fstest.MapFile{Data: []byte(text)}
	}
	return root
}

func TestTheTightestCgroupLimitsTheBox(t *testing.T) {
	for name, c := range map[string]struct {
		files map[string]string
		want  int64
	}{
		"no cgroups": {want: math.MaxInt64},
		"no limit":   {files: map[string]string{"proc/self/cgroup": "0::/a\n", "sys/fs/cgroup/a/memory.max": "max\n"}, want: math.MaxInt64},
		"a parent's": {files: map[string]string{"proc/self/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/memory.max": "500\n", "sys/fs/cgroup/a/b/memory.max": "900\n"}, want: 500},
		"a soft one": {files: map[string]string{"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.high": "400\n", "sys/fs/cgroup/memory.max": "900\n"}, want: 400},
		"version 1, in a container": {
			files: map[string]string{"proc/self/cgroup": "5:cpu:/x\n4:memory:/docker/f00\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "700\n"},
			want:  700,
		},
	} {
		if got := cgroupBytes(filesOf(c.files)); got != c.want {
			t.Errorf("%s: %d bytes, want %d", name, got, c.want)
		}
	}
}

func TestTheMachinesMemoryIsReadFromProcOrAssumed(t *testing.T) {
	if got := machineBytes(filesOf(map[string]string{"proc/meminfo": "MemTotal:   2048 kB\nMemFree: 1 kB\n"})); got != 2<<20 {
		t.Errorf("%d bytes, want 2 MiB", got)
	}
	if got := machineBytes(filesOf(nil)); got != assumedBytes {
		t.Errorf("%d bytes with no /proc", got)
	}
}
