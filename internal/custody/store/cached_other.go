//go:build !linux

package store

import "golang.org/x/sys/unix"

func (*Dir) readCached(string, []byte, int64) bool { return false }

func (*Dir) uncache(string) {}

func (*Dir) isLocal() bool { return false }

func unitBytes(s *unix.Statfs_t) int64 { return int64(s.Bsize) }
