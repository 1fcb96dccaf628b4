//go:build !linux

package guest

import (
	"io"
	"os"
)

// Cheapen does nothing, except on Linux.
func Cheapen(pipe *os.File) io.ReadWriter { return pipe }
