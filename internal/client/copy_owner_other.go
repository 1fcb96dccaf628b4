// Code generated from client/owner_other.go. DO NOT EDIT.

//go:build !unix

package client

import "os"

func keepOwner(*os.File, os.FileInfo) {}
