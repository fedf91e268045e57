package shardstore

import (
	"errors"
	"io"
	"slices"
	"syscall"

	"restripe/internal/base/errkind"
)

var (
	// dataLossErrors mean that stored bytes are lost. ext4 and XFS report damaged metadata as EUCLEAN or EBADMSG.
	dataLossErrors = []error{
		syscall.ENOENT,
		syscall.EIO,
		syscall.EUCLEAN,
		syscall.EBADMSG,
		syscall.ENODATA,
		io.ErrUnexpectedEOF,
	}
	// accessErrors mean that a file stays unusable until an administrator changes it.
	accessErrors  = []error{syscall.EACCES, syscall.EPERM, syscall.EISDIR, syscall.ELOOP}
	noSpaceErrors = []error{syscall.ENOSPC, syscall.EDQUOT}
)

func matchesAnyError(err error, targets []error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// wrapError names the operation and its subject in err. An err without a kind gets errkind.NoSpace or
// errkind.Unavailable. It returns nil for a nil err.
func wrapError(operation string, subject any, err error) error {
	if err == nil {
		return nil
	}
	kind := errkind.GetKind(err)
	if matchesAnyError(err, noSpaceErrors) {
		kind = errkind.NoSpace
	} else if kind == "" {
		kind = errkind.Unavailable
	}
	return kind.Errorf("%s %v: %w", operation, subject, err)
}

// wrapReadError is wrapError for operations that inspect stored data, where lost or inaccessible data is
// errkind.Corrupt.
func wrapReadError(operation string, subject any, err error) error {
	if matchesAnyError(err, dataLossErrors) || matchesAnyError(err, accessErrors) {
		err = errkind.Corrupt.Errorf("%w", err)
	}
	return wrapError(operation, subject, err)
}
