//go:build !linux

package sandbox

import "io"

func widen(io.Closer) {}
