//go:build !linux

package launch

import "syscall"

func endsWithParent() *syscall.SysProcAttr { return nil }
