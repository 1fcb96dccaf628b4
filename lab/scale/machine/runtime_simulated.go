//go:build simulated

package machine

import (
	"crypto/ed25519"
	"runtime"
)

// Simulated is set on the runtime that the command patches.
const Simulated = true

type cpu = runtime.SimCPU

func currentCPU() *cpu       { return runtime.SimCurrent() }
func enter(c *cpu)           { runtime.SimEnter(c) }
func runInBubble(f func())   { runtime.SimRun(f) }
func onVerify(verify func()) { ed25519.SimVerify = verify }
