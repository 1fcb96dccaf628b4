//go:build !linux

package sandbox

import "time"

// processorTime is unknown here, so every worker is lowered.
func processorTime(int) (used time.Duration, isKnown bool) { return 0, false }
