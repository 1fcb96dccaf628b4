//go:build !tame

package sim

import (
	"os"
	"testing"
)

// tame is not set on Go's own runtime. There a seed fixes the network, the clients and the faults, but
// not the schedule; a paused box's timers run on; no disk is slow; and the ledger's files never fail.
const tame = false

// seedRuntime makes the runtime's own choices follow from the seed.
func seedRuntime(*testing.T, uint64) {}

// become moves the calling goroutine into a process, and waits while that is frozen.
func become(process) (was process) { return outside }

// freeze stops a process's goroutines, timers included, or lets them go on.
func freeze(process, bool) {}

// fullWhen has a write to a real file stop halfway, for lack of room, whenever full says so.
func fullWhen(func(*os.File) bool) {}

// onSync has hook called in place of every sync of a real file.
func onSync(func(*os.File)) {}
