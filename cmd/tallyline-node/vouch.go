package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/membership"
	"ferrowmere.coop/tallyline/protocol"
)

type vouched struct {
	CardFile string        `json:"card_file"`
	Card     protocol.Node `json:"card"`
}

func (r vouched) Text(w io.Writer) {
	fmt.Fprintf(w, "The node %q, with the key %s, can now open receipts. Send %s to the stewards.\n", r.Card.Name, r.Card.Key, r.CardFile)
}

func vouchCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "vouch --dir DIR CARD",
		Short: "Pass the secrets that open receipts to a node that is about to join",
		Long: `Add to a new node's card every secret that has opened receipts, sealed so that only
that node can read them. Any present operator can do this; the stewards then name the card
in their order to change the committee.

The secrets sign nothing, but they show their holder the earlier payments in any
receipt. Check with the new operator that the card's box_key is theirs.`,
		Args: cobra.ExactArgs(1),
		RunE: cli.Run(func(_ *cobra.Command, args []string) (cli.Result, error) { return vouch(dir, args[0]) }),
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the folder of a node that is in the committee")
	cli.Require(cmd, "dir")
	return cmd
}

func vouch(dir, cardFile string) (cli.Result, error) {
	folder, err := home.Open(dir)
	if err != nil {
		return nil, err
	}
	roster, err := membership.LoadRoster(folder)
	if err != nil {
		return nil, err
	}
	if roster.Committee().Index(folder.PublicKey()) < 0 {
		return nil, cli.Errorf(protocol.NotAllowed, "the node in %s is not in the committee; a present operator must vouch", dir)
	}
	var card protocol.Node
	if err := home.ReadJSON(cardFile, &card); err != nil {
		return nil, err
	}
	if card.SealSecret, err = roster.Secrets(folder.BoxSecret()).WrapFor(card.BoxKey); err != nil {
		return nil, cli.Errorf(protocol.Malformed, "%s is not a node's card: %v", cardFile, err)
	}
	if err := home.WriteJSON(cardFile, card); err != nil {
		return nil, err
	}
	return vouched{cardFile, card}, nil
}
