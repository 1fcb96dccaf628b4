package cli

import (
	"os"
	"syscall"
)

// wasTouched goes by the inode's time of change, which no build can set. An open file that has only lost its name, as to a rename, is untouched.
func wasTouched(before, now os.FileInfo) bool {
	was := before.Sys().(*syscall.Stat_t)
	is := now.Sys().(*syscall.Stat_t)
	return is.Ctim != was.Ctim && !(os.SameFile(before, now) && is.Nlink < was.Nlink)
}
