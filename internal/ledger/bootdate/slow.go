package bootdate

import (
	"encoding/binary"
	"fmt"
	"os"
	"time"

	"harborline.example/tidewater/internal/sys/durable"
)

// A wall clock that was slow before a reboot is likely to be slow after it, and nothing else then
// shows that. So how slow it was is synced. It may have been set since, so that only ever refuses.

// leastSlowness is beyond what a clock that is right can seem.
const leastSlowness = 2 * precision

func (c Config) slownessPath() string { return c.Path + ".slow" }

// readSlowness gives zero for a file that is missing or damaged.
func readSlowness(path string) time.Duration {
	data, _ := os.ReadFile(path)
	var slowness time.Duration
	_, _ = binary.Decode(data, binary.BigEndian, &slowness)
	if string(data) != string(checked(slowness)) {
		return 0
	}
	return slowness
}

// WasSlowBy is how far the wall clock was behind the voters' date when an earlier process last knew that.
func (f *File) WasSlowBy() time.Duration { return f.foundSlowness }

// KeepSlowness records how far the wall clock is behind the voters' date. It writes nothing for a
// clock that stays right. Call it from one goroutine.
func (f *File) KeepSlowness(slowness time.Duration) error {
	if slowness < leastSlowness {
		slowness = 0
	}
	if !f.usable() || (slowness-f.savedSlowness).Abs() < leastSlowness {
		return nil
	}
	if err := durable.WriteFile(f.cfg.slownessPath(), checked(slowness)); err != nil {
		return fmt.Errorf("keep the clock's error for the next boot: %w", err)
	}
	f.savedSlowness = slowness
	return nil
}
