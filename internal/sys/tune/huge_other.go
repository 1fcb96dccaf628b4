//go:build !linux

package tune

// HugeCode does nothing here.
func HugeCode() {}

func adviseHuge(from, bytes uintptr, huge bool) {}
