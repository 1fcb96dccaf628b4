package launch

import (
	"context"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// A program on probation shows its parent that it has not hung by a pulse: a byte written to a pipe.

const (
	// pulseDescriptor is the child's end of the pipe, which is the first of its extra files.
	pulseDescriptor = 3
	// silentLooks is how often in a row the parent must find no pulse. It counts looks and not time, so a pause of the whole machine is only one.
	silentLooks = 24
)

// inheritPulse gives a child's end of the pipe, which its own children don't get.
func inheritPulse() io.Writer {
	syscall.CloseOnExec(pulseDescriptor)
	return os.NewFile(pulseDescriptor, "pulse")
}

// Pulse tells the installed program, if that is waiting as this one's parent, that this one has not hung.
func (r *Running) Pulse() {
	if r.pulse != nil {
		_, _ = r.pulse.Write([]byte{0}) // a parent that hears nothing takes the box back
	}
}

// awaitSilence reports whether the pipe has had no pulse for a whole period before ctx ends. The caller closes the pipe.
func awaitSilence(ctx context.Context, pipe io.Reader, period time.Duration) bool {
	var missed atomic.Int64
	go func() {
		pulses := make([]byte, 64)
		for {
			if _, err := pipe.Read(pulses); err != nil {
				return
			}
			missed.Store(0)
		}
	}()
	looks := time.NewTicker(period / silentLooks)
	defer looks.Stop()
	for {
		select {
		case <-ctx.Done():
			return false
		case <-looks.C:
		}
		if missed.Add(1) >= silentLooks {
			return true
		}
	}
}
