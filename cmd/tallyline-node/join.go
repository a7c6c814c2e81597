package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/protocol"
)

type joined struct {
	Ledger protocol.Hash `json:"ledger"`
	Name   string        `json:"name"`
	// Founder is whether the charter names this node's key.
	Founder bool `json:"founder"`
}

func (r joined) Text(w io.Writer) {
	if r.Founder {
		fmt.Fprintf(w, "This node is one of the founders of %q.\n", r.Name)
	} else {
		fmt.Fprintf(w, "The charter of %q does NOT name this node's key. The node will wait until the stewards add it by order.\n", r.Name)
	}
}

func joinCommand() *cobra.Command {
	var dir, ledger string
	cmd := &cobra.Command{
		Use:   "join --dir DIR --ledger ID < CHARTER",
		Short: "Check the stewards' charter, and give it to the node",
		Long: `Check that the charter on the standard input is signed and has the id that the
stewards gave you, and put it in the node's folder. Get the id by some other way
than the one the charter came by. A node never changes its ledger.`,
		Args: cobra.NoArgs,
		RunE: cli.Run(func(cmd *cobra.Command, _ []string) (cli.Result, error) { return join(dir, ledger, cmd.InOrStdin()) }),
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the node's folder, as init made it")
	cmd.Flags().StringVar(&ledger, "ledger", "", "the ledger's `ID`, in full")
	cli.Require(cmd, "dir", "ledger")
	return cmd
}

func join(dir, ledger string, charter io.Reader) (cli.Result, error) {
	folder, err := home.Open(dir)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(charter)
	if err != nil {
		return nil, err
	}
	roster, err := protocol.ParseCharter(text)
	if err != nil {
		return nil, err
	}
	if roster.Ledger.String() != ledger {
		return nil, cli.Errorf(protocol.BadCharter, "this charter does not have the id %s; check both with the stewards", ledger)
	}
	if present, err := folder.Roster(); err == nil && present.Ledger != roster.Ledger {
		return nil, cli.Errorf("charter_differs", "the node in %s belongs to the ledger %s; another ledger needs a new folder", dir, present.Ledger)
	}
	if err := home.WriteJSON(folder.CharterFile(), roster.Charter); err != nil {
		return nil, err
	}
	return joined{roster.Ledger, roster.Charter.Name, roster.Committee().Index(folder.PublicKey()) >= 0}, nil
}
