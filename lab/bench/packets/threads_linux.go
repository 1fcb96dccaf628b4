package packets

import (
	"runtime"
	"sync"
)

// threadLimit guards GOMAXPROCS, which all of a process's networks share.
var threadLimit sync.Mutex

// allowThreads lets Go run so many more threads at once, or fewer.
//
// A carrier keeps its place among those while it waits briefly, as it mostly does. With several networks in a
// process, the carriers would have every place, and keep each other and the clients waiting beside idle cores.
func allowThreads(more int) {
	threadLimit.Lock()
	defer threadLimit.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + more)
}
