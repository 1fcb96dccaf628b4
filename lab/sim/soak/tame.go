package main

import _ "embed"

//go:embed tame/runtime.go.txt
var tameRuntime string

//go:embed tame/context.go.txt
var tameContext string

// taming turns Go's runtime into a simulator's, for one test binary. Every choice that the runtime makes
// at random comes from the seed, no goroutine is preempted, and each belongs to a process that can be frozen.
// It was written against Go 1.26; a patch that no longer applies is an error, never skipped.
var taming = []patch{
	{"$GOROOT/src/runtime/tame.go", "", tameRuntime},

	// One source of chance.
	{"$GOROOT/src/runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{1})"},
	{"$GOROOT/src/runtime/rand.go", "func rand() uint64 {", "func rand() uint64 { if getg().bubble != nil { return tameRand() };"},
	{"$GOROOT/src/runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	{"$GOROOT/src/runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(tameRand())"},

	// A context cancels its children in the order of a map of pointers, and addresses differ from run to run.
	{"$GOROOT/src/context/tame.go", "", tameContext},
	{"$GOROOT/src/context/context.go", "children map[canceler]struct{}", "children map[canceler]uint64"},
	{"$GOROOT/src/context/context.go", "make(map[canceler]struct{})", "make(map[canceler]uint64)"},
	{"$GOROOT/src/context/context.go", "p.children[child] = struct{}{}", "tameBirths++; p.children[child] = tameBirths"},
	{"$GOROOT/src/context/context.go", "for child := range c.children {", "for _, child := range tameInOrder(c.children) {"},

	// With no collector the heap only grows, and faulting it in by small pages was a third of a seed's cost.
	{"$GOROOT/src/runtime/mem_linux.go", "if debug.disablethp != 0 {", "if sysHugePageOS(v, n); debug.disablethp != 0 {"},
	// Nor does any collection ever tell the runtime how large a stack is wanted.
	{"$GOROOT/src/runtime/stack.go", "var startingStackSize uint32 = fixedStack", "var startingStackSize uint32 = 16 << 10"},

	// No real time in the schedule. Goroutines give way at Locks instead, when the seed says.
	{"$GOROOT/src/runtime/proc.go", "if retake(now) != 0 {", "if false {"},
	{"$GOROOT/src/runtime/sema.go", "func internal_sync_nanotime() int64 {\n\treturn nanotime()", "func internal_sync_nanotime() int64 {\n\treturn 1"},
	{"$GOROOT/src/sync/mutex.go", `isync "internal/sync"`, `isync "internal/sync"; "runtime"`},
	{"$GOROOT/src/sync/mutex.go", "func (m *Mutex) Lock() {", "func (m *Mutex) Lock() { runtime.TameYield();"},

	// Processes. A goroutine is in its parent's, and a timer's function in that of whoever set it.
	{"$GOROOT/src/runtime/runtime2.go", "bubble  *synctestBubble", "bubble  *synctestBubble; process uint8"},
	{"$GOROOT/src/runtime/proc.go", "newg.bubble = callergp.bubble", "newg.bubble, newg.process = callergp.bubble, callergp.process"},
	{"$GOROOT/src/runtime/proc.go", "\tmcall(park_m)\n", "\tmcall(park_m); if reason.isIdleInSynctest() && !reason.isMutexWait() { tameHold() }\n"},
	{"$GOROOT/src/time/sleep.go", `"internal/godebug"`, `"internal/godebug"; "runtime"`},
	{"$GOROOT/src/time/sleep.go", "return newTimer(when(d), 0, goFunc, f, nil)",
		"p := runtime.TameProcess(); return newTimer(when(d), 0, goFunc, func() { runtime.TameBecome(p); f() }, nil)"},

	// Time may pass while a goroutine waits for a mutex, whose holder may be frozen or waiting for a slow disk.
	{"$GOROOT/src/runtime/runtime2.go", "return isIdleInSynctest[w]", "return isIdleInSynctest[w] || w.isMutexWait()"},

	// The ledger keeps real files. To lose what it didn't sync, the simulation must hear of what it did.
	// And a full disk must be full for them too.
	{"$GOROOT/src/os/file_posix.go", "if e := f.pfd.Fsync(); e != nil {", "if TameSynced != nil { TameSynced(f) } else if e := f.pfd.Fsync(); e != nil {"},
	{"$GOROOT/src/os/tame.go", "", "package os\n\nvar TameSynced func(*File)\nvar TameFull func(*File) bool\n"},
	{"$GOROOT/src/os/file.go", "func (f *File) WriteAt(b []byte, off int64) (n int, err error) {",
		"func (f *File) WriteAt(b []byte, off int64) (n int, err error) { if TameFull != nil && TameFull(f) { b = b[:len(b)/2]; defer func() { err = syscall.ENOSPC }() };"},
}
