// Package prompt asks the kernel to run the threads that keep time as soon as they wake, though boxes are busy on every core.
// Any request may be refused, which costs only some lateness. The lab reports that.
package prompt

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

// An Urgency is how far a process's threads may push ahead of others.
type Urgency int

const (
	// Fair threads have short time slices. From Linux 6.12 they then mostly run ahead of busy
	// ones when they wake, with no more than their fair share of CPU and no privilege.
	Fair Urgency = iota
	// RealTime threads always do, so it is only for a machine that runs nothing else. Without the privilege it is Fair.
	RealTime
)

// Keep gives an urgency to the threads of some processes, as they come, until ctx ends. It leaves none of them
// real-time. Their children don't inherit it.
func Keep(ctx context.Context, urgency Urgency, pids ...int) {
	KeepWhile(ctx, urgency, func(Urgency) bool { return true }, pids...)
}

// KeepWhile is Keep, for as long as lasts says so. That is asked each second.
func KeepWhile(ctx context.Context, urgency Urgency, lasts func(Urgency) bool, pids ...int) {
	defer relax(pids)
	hasten(pids, urgency)
	for sleep.For(ctx, time.Second) && lasts(urgency) {
		hasten(pids, urgency)
	}
}
