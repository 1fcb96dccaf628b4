package cli

import (
	"os"
	"syscall"
)

// changedAt is when a file last changed in any way. Unlike its date, no build can set that.
func changedAt(info os.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Ctim.Nano() }
