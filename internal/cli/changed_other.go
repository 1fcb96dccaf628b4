//go:build !linux

package cli

import "os"

func changedAt(info os.FileInfo) int64 { return info.ModTime().UnixNano() }
