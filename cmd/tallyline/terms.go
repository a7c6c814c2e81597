package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/protocol"
)

func termsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "terms --device DIR [--most AMOUNT] [--age DURATION]",
		Short: "Set what this device takes on a receipt alone",
		Long: `Set what this device takes on a receipt alone. A limit that is left out is lifted.

Its requests state the terms. A payer's device that cannot meet them pays nothing
until it has synced. A receipt that does not meet them is kept as pending.`,
		Args: cobra.NoArgs,
	}
	// --most and --age bound what a cheat can cost this till. They are off since they also hold up honest payers who have
	// no signal. Set them for large sales to strangers (journal/names.md, "Terms").
	var most cli.Amount
	var age cli.Duration
	cmd.Flags().Var(&most, "most", "the largest payment to take unconfirmed; 0 takes none")
	cmd.Flags().Var(&age, "age", "how long ago the payer may last have synced")
	return offline(cmd, func(d *device.Device, _ []string) (cli.Result, error) {
		t := device.Terms{Most: protocol.Amount(most), Age: protocol.PeriodOf(time.Duration(age))}
		t.Nothing = most == 0 && cmd.Flags().Changed("most")
		return terms(t), d.SetTerms(t)
	})
}

type terms device.Terms

func (t terms) Text(w io.Writer) {
	if t.Nothing {
		fmt.Fprintln(w, "This device takes no payment until it is confirmed.")
		return
	}
	most, payer := "any amount", "any payer with a grant"
	if t.Most > 0 {
		most = "up to " + t.Most.String()
	}
	if t.Age > 0 {
		payer = "a payer who has synced within " + t.Age.Std().String()
	}
	fmt.Fprintf(w, "With no signal, this device takes %s from %s.\n", most, payer)
}
