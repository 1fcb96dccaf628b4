// Package volatile finds a folder that is in memory: it outlasts a process, and no reboot or image of a disk.
package volatile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// keptFor is how long a file stays that nobody has written. Without a limit, boxes that are gone would leave theirs until the next reboot.
const keptFor = 24 * time.Hour

// A machine that runs many short-lived boxes has tens of thousands of files. So one start in each sweepGap looks at them, and dates sweptFile.
const (
	sweepGap  = time.Hour
	sweptFile = "swept"
)

// Dir returns this user's folder, which it makes if need be.
func Dir() (string, error) { return dirIn("/dev/shm") }

func dirIn(parent string) (string, error) {
	dir := filepath.Join(parent, "tidewater-"+strconv.Itoa(os.Geteuid()))
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	var stat unix.Stat_t
	var system unix.Statfs_t
	if err := errors.Join(unix.Lstat(dir, &stat), unix.Statfs(dir, &system)); err != nil {
		return "", fmt.Errorf("look at %s: %w", dir, err)
	}
	// Anyone may make a file in the parent, and so could have made this first.
	if stat.Mode != unix.S_IFDIR|0o700 || int(stat.Uid) != os.Geteuid() {
		return "", fmt.Errorf("%s is not a folder of this user's alone", dir)
	}
	if system.Type != unix.TMPFS_MAGIC {
		return "", fmt.Errorf("%s is not on a tmpfs", dir)
	}
	removeUnwritten(dir)
	return dir, nil
}

// removeUnwritten does its best. What it leaves costs a page of memory each.
// Ages are by the clock that dates the files, since one process with a wrong date would otherwise remove every box's.
func removeUnwritten(dir string) {
	_ = unix.Utimes(dir, nil) // if this fails, the folder's date is early, and less is removed
	folder, err := os.Stat(dir)
	if err != nil {
		return
	}
	marker := filepath.Join(dir, sweptFile)
	swept, err := os.Stat(marker)
	if err == nil && folder.ModTime().Sub(swept.ModTime()).Abs() < sweepGap {
		return
	}
	_ = os.WriteFile(marker, nil, 0o600)
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if info, err := file.Info(); err == nil && folder.ModTime().Sub(info.ModTime()) > keptFor {
			_ = os.Remove(filepath.Join(dir, file.Name()))
		}
	}
}
