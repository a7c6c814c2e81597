package comet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"syscall"

	"github.com/cometbft/cometbft/libs/log"
)

// logger hears CometBFT's log. Most of what it calls errors are a peer's doing or a normal
// restart, and are passed on only for debugging. But the log is also the one place where it reports
// a failing disk or its own crash, after which it would sit idle; those end the run.
type logger struct {
	log  *slog.Logger
	fail func(error)
}

func (logger) Debug(string, ...any)     {}
func (logger) Info(string, ...any)      {}
func (logger) Warn(string, ...any)      {}
func (l logger) With(...any) log.Logger { return l }

func (l logger) Error(message string, pairs ...any) {
	var cause any
	for i := 1; i < len(pairs); i += 2 {
		if pairs[i-1] == "err" {
			cause = pairs[i]
		}
	}
	if err, ok := cause.(error); ok && isDiskError(err) {
		l.fail(DiskFailed(err))
	} else if message == "CONSENSUS FAILURE!!!" {
		l.fail(fmt.Errorf("the engine stopped: %v", cause))
	}
	if l.log.Enabled(context.Background(), slog.LevelDebug) {
		l.log.Debug("engine: "+message, pairs...)
	}
}

// DiskFailed wraps an error of the block log or the signer.
func DiskFailed(err error) error { return fmt.Errorf("the engine's disk failed: %w", err) }

func isDiskError(err error) bool {
	_, onFile := errors.AsType[*fs.PathError](err)
	_, fromSystem := errors.AsType[syscall.Errno](err)
	return onFile || fromSystem
}
