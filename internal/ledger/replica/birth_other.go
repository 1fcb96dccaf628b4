//go:build !linux

package replica

import "os"

// timesOf gives zeros, which mean that the times are unknown.
func timesOf(*os.File) fileTimes { return fileTimes{} }
