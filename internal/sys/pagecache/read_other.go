//go:build !linux

package pagecache

// ReadDescriptor reports whether it could fill p from memory, which only Linux can tell.
func ReadDescriptor(uintptr, []byte, int64) bool { return false }
