//go:build !linux

package volatile

import "errors"

// Dir knows of no such folder on this system.
func Dir() (string, error) { return "", errors.ErrUnsupported }
