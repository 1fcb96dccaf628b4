package durable

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"
)

// FileAtFault reports whether an error from opening, reading or writing a file says anything about that file or its
// disk. Every kind does, known or not, except those of a process that has run short of something, or is stopping.
func FileAtFault(err error) bool {
	return err != nil && !isAny(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EAGAIN, syscall.EINTR, fs.ErrClosed)
}

// Damaged reports whether an error may mean that a file is beyond use, as opposed to forbidden, or on a disk that is full
// or read-only. It may also pass: Insist finds out.
func Damaged(err error) bool {
	const corrupt = syscall.Errno(117) // EUCLEAN, which only Linux names
	return isAny(err, syscall.EIO, corrupt, syscall.EBADMSG) || isWrongKind(err)
}

// IsUnwritable reports whether an error means that the whole disk is full or read-only.
func IsUnwritable(err error) bool { return isAny(err, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS) }

// isWrongKind reports whether an error means that something else stands in a file's or a folder's place.
func isWrongKind(err error) bool {
	return isAny(err, syscall.ELOOP, syscall.EISDIR, syscall.ENOTDIR, syscall.EEXIST)
}

func isAny(err error, kinds ...error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}
