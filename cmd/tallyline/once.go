package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/protocol"
)

// once runs a command under a name, and prints its answer. Until that is printed and told is called,
// the same command has the same name, and must give the same answer. what is all that makes a command the same.
func once(cmd *cobra.Command, what []any, run func(device.Name) (cli.Result, error), told func(device.Name) error) (cli.Result, error) {
	name := device.Name{Text: fmt.Sprintf("%s %#v", cmd.Name(), what), Brief: true}
	hash := protocol.HashOf([]byte(name.Text))
	unlock, err := takeTurn(filepath.Join(folderOf(cmd), fmt.Sprintf("running-%x", hash[:8])))
	if err != nil {
		return nil, err
	}
	defer unlock()
	result, err := run(name)
	if errors.As(err, new(verdict)) {
		_ = told(name) // or else the same command says so again
	}
	if err != nil {
		return nil, err
	}
	if err := cli.Print(cmd, result); err != nil {
		return nil, fmt.Errorf("it is saved, but the answer could not be printed; run the same command again to see it, which does nothing twice: %w", err)
	}
	if err := told(name); protocol.CodeOf(err) == folder.MaybeSaved {
		// A failure invites the same command, which would now be a new one if the write did count. A second try settles that, if the disk has recovered.
		if told(name) != nil {
			fmt.Fprintln(cmd.ErrOrStderr(), "This is done, so do not repeat it. But the disk failed afterwards, and the next equal command may only give this answer again, marked as repeated.")
		}
	} else if err != nil {
		return nil, cli.AfterResult(fmt.Errorf("it is saved, but the same command will give this answer again, and do nothing new: %w", err))
	}
	return nil, nil
}

// A verdict is the error for a payment that came back, or a receipt that is doubted. The device goes on showing both, so no answer need be kept.
type verdict struct{ error }

func (v verdict) Unwrap() error { return v.error }

// takeTurn waits for any equal command that is still running, since its answer is open but not lost. Other commands do not wait.
func takeTurn(path string) (unlock func(), _ error) {
	for {
		lock := flock.New(path)
		if err := lock.Lock(); err != nil {
			return nil, fmt.Errorf("locking the device's folder: %w", err)
		}
		held, heldErr := lock.Stat()
		named, err := os.Stat(path)
		if heldErr == nil && err == nil && os.SameFile(held, named) {
			return func() { _, _ = os.Remove(path), lock.Unlock() }, nil // a file that is left behind does no harm
		}
		if _ = lock.Unlock(); errors.Is(err, fs.ErrNotExist) { // its last holder has removed it
			err = nil
		}
		if err := errors.Join(heldErr, err); err != nil {
			return nil, err
		}
	}
}
