//go:build tame

package sim

import (
	"os"
	"runtime"
	"testing"
	"testing/cryptotest"
)

// tame is set on the runtime that ./soak patches. See soak/tame.go.
const tame = true

func seedRuntime(t *testing.T, seed uint64) {
	cryptotest.SetGlobalRandom(t, seed)
	runtime.TameSeed(seed, []uint64{0, 50, 5}[seed%3])
}

func become(p process) (was process) {
	was = process(runtime.TameProcess())
	runtime.TameBecome(uint8(p))
	return was
}

func freeze(p process, frozen bool) { runtime.TameFreeze(uint8(p), frozen) }

func fullWhen(full func(*os.File) bool) { os.TameFull = full }

func onSync(hook func(*os.File)) { os.TameSynced = hook }
