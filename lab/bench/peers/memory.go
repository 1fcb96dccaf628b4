package peers

import (
	"os"
	"path/filepath"
	"syscall"
)

// memoryBytesPerBox is a few times what Varnish keeps in its working folder.
const memoryBytesPerBox = 8 << 20

// memoryFolder makes a folder that is not on any disk, or returns "" if there is no such place with room
// where code may run. Varnish maps its log and counters from files, and on a busy disk every request waits for them.
func memoryFolder(boxes int) string {
	const (
		place      = "/dev/shm"
		mayExecute = 1
	)
	var fs syscall.Statfs_t
	if syscall.Statfs(place, &fs) != nil || fs.Bavail*uint64(fs.Bsize) < uint64(boxes)*memoryBytesPerBox {
		return ""
	}
	dir, err := os.MkdirTemp(place, "tidewater-lab-")
	if err != nil {
		return ""
	}
	if probe := filepath.Join(dir, "probe"); os.WriteFile(probe, nil, 0o700) != nil || syscall.Access(probe, mayExecute) != nil {
		os.RemoveAll(dir)
		return ""
	}
	return dir
}
