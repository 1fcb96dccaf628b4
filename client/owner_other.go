//go:build !unix

package client

import "os"

func keepOwner(*os.File, os.FileInfo) {}
