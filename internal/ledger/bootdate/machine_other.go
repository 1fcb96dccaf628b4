//go:build !linux

package bootdate

// OnThisMachine keeps nothing, since only Linux names its boots.
func OnThisMachine(path string) Config { return Config{Path: path} }
