package main

import (
	_ "embed"
	"slices"

	"harborline.example/tidewater/lab/overlay"
)

var (
	//go:embed patches/runtime.go.txt
	runtimeSource string
	//go:embed patches/tls.go.txt
	tlsSource string
	//go:embed patches/roster.go.txt
	rosterSource string
	//go:embed patches/packs.go.txt
	packsSource string
)

func allPatches(shortLog bool) []overlay.Patch {
	patches := slices.Concat(simulatedCPUs(), standInTLS(), sharedStorage())
	if shortLog {
		patches = append(patches, shortenedLog()...)
	}
	return patches
}

// simulatedCPUs puts each goroutine on a box's CPU, for which it queues whenever it wakes. It was written against Go 1.26.
func simulatedCPUs() []overlay.Patch {
	const runtime = "$GOROOT/src/runtime/"
	return []overlay.Patch{
		{File: runtime + "simulated.go", New: runtimeSource},
		{File: runtime + "runtime2.go", Old: "bubble  *synctestBubble", New: "bubble  *synctestBubble; simCPU *SimCPU; simSince int64; simQueued, simWoke bool"},
		{File: runtime + "proc.go", Old: "newg.bubble = callergp.bubble", New: "newg.bubble = callergp.bubble; newg.simCPU = callergp.simCPU"},
		{File: runtime + "proc.go", Old: "\tgp.bubble = nil\n", New: "\tgp.bubble = nil; simStopped(gp); gp.simCPU = nil\n"},
		{File: runtime + "proc.go", Old: "\tmcall(park_m)\n", New: "\tmcall(park_m); if reason.isIdleInSynctest() && !reason.isMutexWait() { simUnparked() }\n"},
		{File: runtime + "select.go", Old: "func selectgo(", New: "func simSelectgo("},
		{File: runtime + "chan.go", Old: "func chansend(", New: "func simChansend("},
		{File: runtime + "chan.go", Old: "func chanrecv(", New: "func simChanrecv("},
		{File: runtime + "proc.go", Old: "\tgp.syncSafePoint = false // Clear", New: "\tgp.simSince = nanotime(); gp.syncSafePoint = false // Clear"},
		{File: runtime + "proc.go", Old: "\tsetMNoWB(&gp.m.curg.m, nil)\n", New: "\tsimStopped(gp.m.curg); setMNoWB(&gp.m.curg.m, nil)\n"},
		// To yield is to go to the back of the CPU's queue. Gosched itself can't be made to, since the runtime calls it where it must not sleep.
		{File: "$INTERNAL/read/admission/rounds.go", Old: "runtime.Gosched", New: "runtime.SimYield"},
		// A timer's function runs on the CPU of whoever set it.
		{File: "$GOROOT/src/time/sleep.go", Old: `"internal/godebug"`, New: `"internal/godebug"; "runtime"`},
		{
			File: "$GOROOT/src/time/sleep.go",
			Old:  "return newTimer(when(d), 0, goFunc, f, nil)",
			New:  "cpu := runtime.SimCurrent(); return newTimer(when(d), 0, goFunc, func() { runtime.SimEnter(cpu); f() }, nil)",
		},
		// Time may pass while a goroutine waits for a mutex, whose holder may be waiting for the CPU.
		{File: runtime + "runtime2.go", Old: "return isIdleInSynctest[w]", New: "return isIdleInSynctest[w] || w.isMutexWait()"},
		// Thousands of boxes take turns, so nearly every access misses the caches. Huge pages spare it the page tables too.
		{File: runtime + "mem_linux.go", Old: "if debug.disablethp != 0 {", New: "if sysHugePageOS(v, n); debug.disablethp != 0 {"},
		{File: runtime + "mgcscavenge.go", Old: "released, workTime := scavenger.run()", New: "released, workTime := uintptr(0), 0.0"},
		{File: runtime + "synctest.go", Old: "bubble.now = next", New: "bubble.now = (next + simStepNs - 1) / simStepNs * simStepNs"},
	}
}

// standInTLS leaves out the arithmetic of handshakes, records and signatures, and charges for it instead. No box here is hostile.
func standInTLS() []overlay.Patch {
	const tls = "$GOROOT/src/crypto/tls/"
	const verify = "func VerifyWithOptions(publicKey PublicKey, message, sig []byte, opts *Options) error {"
	return []overlay.Patch{
		{File: tls + "simulated.go", New: tlsSource},
		{File: tls + "conn.go", Old: "c.handshakeFn(handshakeCtx)", New: "c.simHandshake(handshakeCtx)"},
		{File: tls + "conn.go", Old: "func (c *Conn) Read(", New: "func (c *Conn) realRead("},
		{File: tls + "conn.go", Old: "func (c *Conn) Write(", New: "func (c *Conn) realWrite("},
		{File: tls + "conn.go", Old: "func (c *Conn) Close(", New: "func (c *Conn) realClose("},
		{File: "$GOROOT/src/crypto/ed25519/ed25519.go", Old: verify, New: "var SimVerify func()\n" + verify + " SimVerify(); return nil;"},
	}
}

// sharedStorage lets boxes share the roster and the catalogue's pages wherever theirs are the same, and shrinks what each keeps
// in memory of the catalogue. No power is cut and nothing rots, so nothing is synced, or checked at a start.
func sharedStorage() []overlay.Patch {
	const packs = "$INTERNAL/ledger/tables/packs/"
	return []overlay.Patch{
		{File: "$INTERNAL/ledger/tables/segment/segment.go", Old: "cachedBlocks = 1024", New: "cachedBlocks = 64"},
		{File: "$INTERNAL/ledger/catalog/cache.go", Old: "cacheSets = 16384", New: "cacheSets = 256"},
		{File: "$INTERNAL/ledger/catalog/cache.go", Old: "versionSlots = 16384", New: "versionSlots = 512"},
		{File: "$INTERNAL/ledger/tables/root.go", Old: "checkedAtStartBytes = 64 << 20", New: "checkedAtStartBytes = 0"},
		{File: "$INTERNAL/ledger/catalog/checkpoint.go", Old: "cutBytes = 40 << 20", New: "cutBytes = 1 << 20"},
		{File: "$INTERNAL/roster/simulated.go", New: rosterSource},
		{File: "$INTERNAL/roster/roster.go", Old: "func fromSorted(", New: "func simFromSorted("},
		{File: packs + "simulated.go", New: packsSource},
		{File: packs + "packs.go", Old: "type Folder struct {", New: "type Folder struct { simPack pack"},
		{File: packs + "packs.go", Old: "func (f *Folder) appendLocked(", New: "func (f *Folder) realAppendLocked("},
		{File: packs + "load.go", Old: "func (f *Folder) loadLocked(", New: "func (f *Folder) realLoadLocked("},
		{File: packs + "packs.go", Old: "f.reader.ReadAt(at.pack.file, part, int64(at.offset)+int64(offset))", New: "simRead(page, part, offset)"},
		{File: "$GOROOT/src/os/file_posix.go", Old: "if e := f.pfd.Fsync(); e != nil {", New: "if e := error(nil); e != nil {"},
	}
}

// shortenedLog keeps under two minutes of the default publishes, so that a cut of a few minutes ends in snapshots as a long one does.
func shortenedLog() []overlay.Patch {
	return []overlay.Patch{
		{File: "$INTERNAL/ledger/catalog/checkpoint.go", Old: "mostCutTicks  = 30 * cutTicks", New: "mostCutTicks = 3"},
		{File: "$INTERNAL/ledger/chain/log.go", Old: "segmentBytes = 2 << 20", New: "segmentBytes = 48 << 10"},
		{File: "$INTERNAL/ledger/chain/log.go", Old: "keptSegments = 8", New: "keptSegments = 2"},
	}
}
