// Code generated from client/acl_linux.go. DO NOT EDIT.

package client

import (
	"errors"
	"os"
	"syscall"
)

const (
	aclAttribute = "system.posix_acl_access"
	// maxAttributeBytes is the kernel's limit.
	maxAttributeBytes = 64 << 10
)

// keepACL gives a file the access control list of the one that it will replace, or none if that has none.
// Where there is a list, a mode's bits for the group are only a mask, and alone would let the whole group in.
func keepACL(path, replaced string) error {
	list := make([]byte, maxAttributeBytes)
	size, err := syscall.Getxattr(replaced, aclAttribute, list)
	if err == nil {
		return os.NewSyscallError("setxattr", syscall.Setxattr(path, aclAttribute, list[:size], 0))
	}
	if hasNoACL(err) {
		err = syscall.Removexattr(path, aclAttribute) // which its folder may have given it
	}
	if hasNoACL(err) {
		return nil
	}
	return err
}

func hasNoACL(err error) bool {
	return errors.Is(err, syscall.ENODATA) || errors.Is(err, errors.ErrUnsupported)
}
