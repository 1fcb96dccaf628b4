//go:build !simulated

package machine

// Simulated is not set on Go's own runtime, where this package only compiles.
const Simulated = false

type cpu struct {
	Cores  float64
	WakeNs int64
	Meter  any
}

func (*cpu) Spent() (chargedNs, hostNs int64) { return 0, 0 }
func (*cpu) Charge(int64) int64               { return 0 }
func (*cpu) Spend(int64)                      {}
func (*cpu) SetCores(float64)                 {}

func currentCPU() *cpu   { return nil }
func enter(*cpu)         {}
func runInBubble(func()) {}
func onVerify(func())    {}
