//go:build !linux

package tune

// HugeCode does nothing here.
func HugeCode() {}

// HugeRuntime does nothing here.
func HugeRuntime() {}

func adviseHuge(from, bytes uintptr, huge bool) {}
