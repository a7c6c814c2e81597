package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
)

const codeUsage = "usage"

// An Error is a failure as the user sees it: a name for scripts, and one line
// that says why and what to do.
type Error struct {
	Code    string `json:"error"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

// Errorf makes a named error.
func Errorf(code, format string, args ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// Usagef makes an error that exits with ExitUsage.
func Usagef(format string, args ...any) error {
	return Errorf(codeUsage, format, args...)
}

// name gives every error a code, and keeps the context it was wrapped in.
func name(err error) *Error {
	return &Error{Code: codeOf(err), Message: err.Error()}
}

func codeOf(err error) string {
	if named, ok := errors.AsType[*Error](err); ok {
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
