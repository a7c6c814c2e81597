package cli

import (
	"context"
	"errors"
	"io/fs"

	"ferrowmere.coop/tallyline/protocol"
)

const codeUsage = "usage"

// Errorf makes a failure as the user sees it: a name for scripts, and a
// sentence for people that gives the cause and the cure.
func Errorf(code protocol.Code, format string, args ...any) error {
	return protocol.Errorf(code, format, args...)
}

// Usagef makes an error that exits with ExitUsage.
func Usagef(format string, args ...any) error {
	return Errorf(codeUsage, format, args...)
}

// name gives every error a code, and keeps the context it was wrapped in.
func name(err error) *protocol.Error {
	return &protocol.Error{Code: codeOf(err), Message: err.Error()}
}

func codeOf(err error) protocol.Code {
	if named, ok := errors.AsType[*protocol.Error](err); ok {
		return named.Code
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return "file_not_found"
	case errors.Is(err, fs.ErrExist):
		return "file_exists"
	case errors.Is(err, fs.ErrPermission):
		return "permission_denied"
	case errors.Is(err, context.DeadlineExceeded):
		return "timeout"
	case errors.Is(err, context.Canceled):
		return "interrupted"
	}
	return "failed"
}
