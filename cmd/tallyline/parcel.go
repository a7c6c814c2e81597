package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

func packCommand() *cobra.Command {
	var out, label string
	var want *protocol.Amount
	cmd := offline(&cobra.Command{
		Use:   "pack --device DIR --out FILE",
		Short: "Write all that this device would send at a sync, with no network",
		Long: `Write all that this device would send at a sync, with no network.

Anybody who will have signal can deliver the file, and bring back its reply.
They can read only its label and when it was packed. The device can go on paying
meanwhile, and loses nothing if the parcel or its reply never arrives.`,
		Example: `  tallyline parcel pack --device stall --label "Ada's stall" --out ada.parcel
  tallyline parcel deliver --charter charter.json --out replies *.parcel
  tallyline parcel open --device stall replies/ada.parcel`,
		Args: cobra.NoArgs,
	}, func(d *device.Device, _ []string) (cli.Result, error) {
		if err := mayReplace(d.Roster(), out); err != nil {
			return nil, err
		}
		if want != nil {
			if err := d.SetWant(*want); err != nil {
				return nil, err
			}
		}
		parcel, err := client.Pack(d, label)
		if err != nil {
			return nil, err
		}
		cover, err := client.Describe(d.Roster(), parcel)
		if err != nil {
			return nil, err
		}
		return packed{File: out, Label: label, ID: cover.ID, Bytes: len(parcel)}, keyfile.Replace(out, parcel)
	})
	cmd.Flags().StringVar(&out, "out", "", "the `FILE` to write, which may be an earlier parcel or reply")
	cmd.Flags().StringVar(&label, "label", "", "a `TEXT` that tells the carrier whose parcel it is")
	cmd.Flags().Func("want", wantHelp, func(text string) error {
		amount, err := device.ParseWant(text)
		want = &amount
		return err
	})
	cli.Require(cmd, "out")
	return cmd
}

type packed struct {
	File  string             `json:"file"`
	Label string             `json:"label"`
	ID    protocol.ShortHash `json:"id"`
	Bytes int                `json:"bytes"`
}

func (p packed) Text(w io.Writer) {
	fmt.Fprintf(w, "Packed %s, of %d bytes. Give it to somebody who will have signal, and open the reply that they bring back.\n", p.File, p.Bytes)
}

// readParcel reads no more of a file than it takes to see that it is too large.
func readParcel(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, protocol.MaxParcelBytes+1))
}

// mayReplace refuses a path that has anything but a parcel or a reply, either of which can be had again.
func mayReplace(roster *protocol.Roster, path string) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) && path != "" {
		return nil
	} else if err != nil {
		return err
	}
	if info.Mode().IsRegular() {
		old, err := readParcel(path)
		if _, unread := client.Describe(roster, old); err != nil || len(old) == 0 || unread == nil {
			return err
		}
	}
	return keyfile.Exists(path)
}

func deliverCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "deliver --charter FILE --out DIR FILE...",
		Short: "Take parcels to the committee, and write their replies",
		Long: `Take parcels to the committee, and write each one's reply in DIR under the same name.

It needs no key. Deliver a village's parcels together, so that each counts the
others' payments. A parcel that fails holds up no other: the command writes the
other replies, lists it, and exits with status 1. It is safe to run it again.`,
		Args: cobra.MinimumNArgs(1),
	}
	online(cmd, 0, func(s *session, paths []string) (cli.Result, error) {
		if out == "" {
			return nil, cli.Usagef("give --out the name of a folder")
		} else if err := os.MkdirAll(out, 0o700); err != nil {
			return nil, err
		}
		result := s.deliver(paths, out)
		if result.failure == nil {
			return result, nil
		} else if cli.JSON(cmd) {
			cli.AddToJSON(cmd, func() any { return result })
		} else if err := cli.Print(cmd, result); err != nil {
			return nil, err
		}
		return nil, fmt.Errorf("%d of %s got no reply; %w", len(paths)-result.Delivered, counted(len(paths), "parcel"), result.failure)
	})
	cmd.Flags().StringVar(&out, "out", "", "the `DIR` for the replies, which is made if need be")
	cli.Require(cmd, "out")
	return cmd
}

type delivered struct {
	Delivered int          `json:"delivered"`
	Parcels   []parcelFate `json:"parcels"`
	failure   error        // the first
}

type parcelFate struct {
	File    string        `json:"file"`
	Label   string        `json:"label"`
	Reply   string        `json:"reply,omitzero"`
	Error   protocol.Code `json:"error,omitzero"`
	Message string        `json:"message,omitzero"`
}

func (s *session) deliver(paths []string, out string) (result delivered) {
	parcels, unread, named := make([][]byte, len(paths)), make([]error, len(paths)), map[string]int{}
	replyTo := func(path string) string { return filepath.Join(out, filepath.Base(path)) }
	for i, path := range paths {
		if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() { // A pipe would keep all the others waiting.
			unread[i] = cli.Errorf(protocol.Malformed, "this is not an ordinary file")
			continue
		}
		parcel, err := readParcel(path)
		if err == nil {
			_, err = client.Describe(s.Roster(), parcel)
		}
		if first, used := named[replyTo(path)]; err == nil && used && string(parcel) != string(parcels[first]) {
			err = cli.Errorf(protocol.NameUsed, "its reply would replace that of %s; rename it, and deliver it again", paths[first])
		} else if err == nil {
			err = mayReplace(s.Roster(), replyTo(path))
		}
		if unread[i] = err; err == nil {
			parcels[i], named[replyTo(path)] = parcel, i
		}
	}
	for i, d := range s.Deliver(s.ctx, parcels) {
		fate, err := parcelFate{File: paths[i], Label: d.Cover.Label}, cmp.Or(unread[i], d.Err)
		if err == nil {
			err = keyfile.Replace(replyTo(paths[i]), d.Reply)
		}
		if err == nil {
			fate.Reply = replyTo(paths[i])
			result.Delivered++
		} else {
			quoted := strconv.Quote(err.Error()) // It may have a file's name, which a stranger chose.
			fate.Error, fate.Message = protocol.CodeOf(err), quoted[1:len(quoted)-1]
			result.failure = cmp.Or[error](result.failure, cli.Errorf(fate.Error, "%q: %s", paths[i], fate.Message))
		}
		result.Parcels = append(result.Parcels, fate)
	}
	return result
}

func (r delivered) Text(w io.Writer) {
	for _, p := range r.Parcels {
		label := ""
		if p.Label != "" {
			label = fmt.Sprintf(", from %q,", p.Label)
		}
		if p.Reply == "" {
			fmt.Fprintf(w, "%q%s was not delivered: %s.\n", p.File, label, p.Message)
		} else {
			fmt.Fprintf(w, "%q%s has its reply in %q.\n", p.File, label, p.Reply)
		}
	}
	fmt.Fprintf(w, "Delivered %s.\n", counted(r.Delivered, "parcel"))
}

func openParcelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "open --device DIR FILE",
		Short: "Check the reply to a parcel and apply it, with no network",
		Long: `Check the reply to one of this device's parcels and apply it, with no network.

The device is then refilled, informed and settled as by a sync. A reply may be
opened late, twice or out of order: it never replaces what is newer. If it has
the device give credit back, that takes another parcel or a sync, and it says so.`,
		Args: cobra.ExactArgs(1),
	}
	return offline(cmd, func(d *device.Device, args []string) (cli.Result, error) {
		reply, err := readParcel(args[0])
		if err != nil {
			return nil, err
		}
		r, err := client.Open(d, reply)
		if !r.Refilled {
			return nil, err
		}
		return syncResultOf(cmd, member.Account{Device: d}, r, nil, err != nil), nil
	})
}

// printNextParcel says what a reply has left for another parcel to do.
func printNextParcel(w io.Writer, next client.Next, unreleased protocol.Amount) {
	switch next {
	case client.Overtaken:
		fmt.Fprintln(w, "No refill: something that this device did later reached the committee before the parcel. Send another parcel.")
	case client.Renew:
		fmt.Fprintln(w, "The reply brings no new grant that this device can use. Send another parcel, or sync, to ask for one.")
	case client.Release:
		fmt.Fprintf(w, "%s stays tied up on this device until it sends another parcel, or syncs.\n", unreleased)
	}
}
