//go:build !linux

package socket

import "time"

// SinceData is zero, since only Linux is asked.
func (d *Datagrams) SinceData() time.Duration { return 0 }
