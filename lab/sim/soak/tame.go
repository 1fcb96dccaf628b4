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
	{file: "$GOROOT/src/runtime/tame.go", new: tameRuntime},

	// One source of chance.
	{file: "$GOROOT/src/runtime/rand.go", old: "globalRand.state.Init(*seed)", new: "globalRand.state.Init([32]byte{1})"},
	{
		file: "$GOROOT/src/runtime/rand.go",
		old:  "func rand() uint64 {",
		new:  "func rand() uint64 { if getg().bubble != nil { return tameRand() };",
	},
	{file: "$GOROOT/src/runtime/select.go", old: "cheaprandn(uint32(norder + 1))", new: "randn(uint32(norder + 1))"},
	{file: "$GOROOT/src/runtime/time.go", old: "t.rand = cheaprand()", new: "t.rand = uint32(tameRand())"},

	// A context cancels its children in the order of a map of pointers, and addresses differ from run to run.
	{file: "$GOROOT/src/context/tame.go", new: tameContext},
	{file: "$GOROOT/src/context/context.go", old: "children map[canceler]struct{}", new: "children map[canceler]uint64"},
	{file: "$GOROOT/src/context/context.go", old: "make(map[canceler]struct{})", new: "make(map[canceler]uint64)"},
	{
		file: "$GOROOT/src/context/context.go",
		old:  "p.children[child] = struct{}{}",
		new:  "tameBirths++; p.children[child] = tameBirths",
	},
	{
		file: "$GOROOT/src/context/context.go",
		old:  "for child := range c.children {",
		new:  "for _, child := range tameInOrder(c.children) {",
	},

	// With no collector the heap only grows, and faulting it in by small pages was a third of a seed's cost.
	{
		file: "$GOROOT/src/runtime/mem_linux.go",
		old:  "if debug.disablethp != 0 {",
		new:  "if sysHugePageOS(v, n); debug.disablethp != 0 {",
	},
	// Nor does any collection ever tell the runtime how large a stack is wanted.
	{
		file: "$GOROOT/src/runtime/stack.go",
		old:  "var startingStackSize uint32 = fixedStack",
		new:  "var startingStackSize uint32 = 16 << 10",
	},

	// No real time in the schedule. Goroutines give way at Locks instead, when the seed says.
	{file: "$GOROOT/src/runtime/proc.go", old: "if retake(now) != 0 {", new: "if false {"},
	{
		file: "$GOROOT/src/runtime/sema.go",
		old:  "func internal_sync_nanotime() int64 {\n\treturn nanotime()",
		new:  "func internal_sync_nanotime() int64 {\n\treturn 1",
	},
	{file: "$GOROOT/src/sync/mutex.go", old: `isync "internal/sync"`, new: `isync "internal/sync"; "runtime"`},
	{file: "$GOROOT/src/sync/mutex.go", old: "func (m *Mutex) Lock() {", new: "func (m *Mutex) Lock() { runtime.TameYield();"},

	// Processes. A goroutine is in its parent's, and a timer's function in that of whoever set it.
	{file: "$GOROOT/src/runtime/runtime2.go", old: "bubble  *synctestBubble", new: "bubble  *synctestBubble; process uint8"},
	{
		file: "$GOROOT/src/runtime/proc.go",
		old:  "newg.bubble = callergp.bubble",
		new:  "newg.bubble, newg.process = callergp.bubble, callergp.process",
	},
	{
		file: "$GOROOT/src/runtime/proc.go",
		old:  "\tmcall(park_m)\n",
		new:  "\tmcall(park_m); if reason.isIdleInSynctest() && !reason.isMutexWait() { tameHold() }\n",
	},
	{file: "$GOROOT/src/time/sleep.go", old: `"internal/godebug"`, new: `"internal/godebug"; "runtime"`},
	{
		file: "$GOROOT/src/time/sleep.go",
		old:  "return newTimer(when(d), 0, goFunc, f, nil)",
		new:  "p := runtime.TameProcess(); return newTimer(when(d), 0, goFunc, func() { runtime.TameBecome(p); f() }, nil)",
	},

	// Time may pass while a goroutine waits for a mutex, whose holder may be frozen or waiting for a slow disk.
	{
		file: "$GOROOT/src/runtime/runtime2.go",
		old:  "return isIdleInSynctest[w]",
		new:  "return isIdleInSynctest[w] || w.isMutexWait()",
	},

	// The ledger keeps real files. To lose what it didn't sync, the simulation must hear of what it did.
	// And a full disk must be full for them too.
	{
		file: "$GOROOT/src/os/file_posix.go",
		old:  "if e := f.pfd.Fsync(); e != nil {",
		new:  "if TameSynced != nil { TameSynced(f) } else if e := f.pfd.Fsync(); e != nil {",
	},
	{file: "$GOROOT/src/os/tame.go", new: "package os\n\nvar TameSynced func(*File)\nvar TameFull func(*File) bool\n"},
	{
		file: "$GOROOT/src/os/file.go",
		old:  "func (f *File) WriteAt(b []byte, off int64) (n int, err error) {",
		new:  "func (f *File) WriteAt(b []byte, off int64) (n int, err error) { if TameFull != nil && TameFull(f) { b = b[:len(b)/2]; defer func() { err = syscall.ENOSPC }() };",
	},
}
