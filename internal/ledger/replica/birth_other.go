//go:build !linux

package replica

import "os"

// pastOf gives zeros, which mean that nothing is known.
func pastOf(*os.File) filePast { return filePast{} }

func addTail(*os.File) {}
