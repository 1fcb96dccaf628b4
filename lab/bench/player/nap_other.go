//go:build !linux

package player

import "time"

func nap(d time.Duration) { time.Sleep(d) }
