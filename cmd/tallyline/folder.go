package main

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/device/folder"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

const (
	// charterName is the copy of the charter that a device's folder keeps beside its log.
	charterName = "charter.json"
	// recentPayments is how many confirmed entries a device keeps for `payments`, and how many lines of news a sync brings.
	recentPayments = 100

	deviceHelp  = "the device's folder, `DIR`"
	charterHelp = "the ledger's charter `FILE`"
)

// offline makes a command that works on a device's folder, and is given no means of
// reaching the network.
func offline(cmd *cobra.Command, run func(d *device.Device, args []string) (cli.Result, error)) *cobra.Command {
	cmd.Flags().String("device", "", deviceHelp)
	cli.Require(cmd, "device")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		d, err := openDevice(folderOf(cmd))
		tellInJSON(cmd, d)
		defer tell(cmd, d)
		return runE(func(*cobra.Command, []string) (cli.Result, error) {
			if err != nil {
				return nil, err
			}
			return run(d, args)
		})(cmd, args)
	}
	return cmd
}

func folderOf(cmd *cobra.Command) string { return cmd.Flag("device").Value.String() }

func openDevice(dir string) (*device.Device, error) {
	config, err := configOf(dir)
	if err != nil {
		return nil, err
	}
	return device.Open(folder.Open(dir), config)
}

func configOf(dir string) (device.Config, error) {
	roster, err := cli.ReadCharter(filepath.Join(dir, charterName))
	if errors.Is(err, fs.ErrNotExist) {
		err = cli.Errorf(device.NoDevice, "there is no device in %s; check the path, or make one with `tallyline device add`", dir)
	}
	return device.Config{Roster: roster, Recent: recentPayments}, err
}

// newDevice makes a device that is not enrolled yet. If an earlier try left one
// in dir, it returns that one, whose key the committee may already have. Any other comes with device.DeviceExists.
func newDevice(dir string, roster *protocol.Roster) (*device.Device, error) {
	d, err := openDevice(dir)
	switch {
	case protocol.CodeOf(err) == device.NoDevice:
		return createDevice(dir, roster)
	case err != nil:
		return nil, err
	case d.Identity().Device != 0 || d.Roster().Ledger != roster.Ledger:
		return d, cli.Errorf(device.DeviceExists, "%s already holds a device; choose another folder", dir)
	}
	return d, nil
}

func createDevice(dir string, roster *protocol.Roster) (*device.Device, error) {
	charter, err := json.MarshalIndent(roster.Charter, "", "  ")
	if err != nil {
		return nil, err
	}
	if err := keyfile.Replace(filepath.Join(dir, charterName), charter); err != nil {
		return nil, err
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	d, err := device.Create(folder.Open(dir), device.Config{Roster: roster, Recent: recentPayments}, device.Identity{Key: key})
	if err != nil {
		return nil, err
	}
	return d, d.Learn(roster)
}

// keepHandovers notes a change of committee beside the charter.
func keepHandovers(charter string, roster *protocol.Roster) {
	if err := keyfile.Replace(charter+cli.HandoversSuffix, roster.HandoversText()); err != nil {
		slog.Warn("the committee has changed, but that could not be noted beside the charter", "error", err)
	}
}

type moved struct {
	Folder string `json:"folder"`
}

func (m moved) Text(w io.Writer) { fmt.Fprintf(w, "The device is now in %s.\n", m.Folder) }

func moveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move --device DIR NEW_DIR",
		Short: "Move this device's folder, such as to another disk",
		Long: `Move this device's folder, such as to another disk.

A folder that is taken to another disk in any other way looks like a copy, and
stops paying. If this is cut off, run it again.`,
		Args: cobra.ExactArgs(1),
	}
	dir := cmd.Flags().String("device", "", deviceHelp)
	cli.Require(cmd, "device")
	cmd.RunE = runE(func(_ *cobra.Command, args []string) (cli.Result, error) {
		config, err := configOf(*dir)
		if moved, unread := configOf(args[0]); protocol.CodeOf(err) == device.NoDevice && unread == nil { // an earlier try has got that far
			config, err = moved, nil
		}
		if err != nil {
			return nil, err
		}
		return moved{args[0]}, folder.Move(*dir, args[0], config, charterName, charterName+cli.HandoversSuffix)
	})
	return cmd
}
