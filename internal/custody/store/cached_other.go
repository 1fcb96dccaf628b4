//go:build !linux

package store

func (*Dir) readCached(string, []byte, int64) bool { return false }

func (*Dir) uncache(string) {}

func (*Dir) isLocal() bool { return false }
