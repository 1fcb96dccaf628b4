//go:build !linux

package client

func keepACL(path, replaced string) error { return nil }
