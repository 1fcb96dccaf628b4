// Code generated from client/acl_other.go. DO NOT EDIT.

//go:build !linux

package client

func keepACL(path, replaced string) error { return nil }
