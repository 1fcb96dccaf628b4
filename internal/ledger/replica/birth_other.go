//go:build !linux

package replica

// birthUnixNs is zero, which means that the time is unknown.
func birthUnixNs(string) int64 { return 0 }
