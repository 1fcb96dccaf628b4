//go:build !linux || !(amd64 || arm64)

package blocking

import "os"

const canHandOver = false

func syncAll(file *os.File) error  { return file.Sync() }
func syncData(file *os.File) error { return file.Sync() }

func readOnce(file *os.File, p []byte, offset int64) (int, error) { return file.ReadAt(p, offset) }
