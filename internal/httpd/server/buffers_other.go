//go:build !linux

package server

import "syscall"

func limitUnsent(string, string, syscall.RawConn) error { return nil }

func receiveAhead(syscall.Conn) {}
