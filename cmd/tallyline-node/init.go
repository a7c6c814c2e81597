package main

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/internal/cli"
	"ferrowmere.coop/tallyline/internal/home"
	"ferrowmere.coop/tallyline/protocol"
)

type initialised struct {
	Dir      string        `json:"dir"`
	CardFile string        `json:"card_file"`
	Card     protocol.Node `json:"card"`
}

func (r initialised) Text(w io.Writer) {
	fmt.Fprintf(w, "Made the node %q in %s, with the key %s.\n", r.Card.Name, r.Dir, r.Card.Key)
	fmt.Fprintf(w, "Send %s to the stewards; it holds no secret.\n", r.CardFile)
	fmt.Fprintf(w, "When they return the charter, copy it into the folder and run `tallyline-node run --dir %s`.\n", r.Dir)
}

func initCommand() *cobra.Command {
	var dir, name, host string
	var port uint16
	cmd := &cobra.Command{
		Use:   "init --dir DIR --name NAME --host HOST",
		Short: "Make a new node's folder and key, on its own machine",
		Long: `Make a new node's folder, with a key that never leaves it and a card of its
public keys and addresses for the stewards.

The node takes three ports, from --port on: devices, other nodes, and (on
loopback only) health and metrics. Edit config.json to change where it listens.`,
		Args: cobra.NoArgs,
		RunE: cli.Run(func(*cobra.Command, []string) (cli.Result, error) { return initNode(dir, name, host, int(port)) }),
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the folder to make")
	cmd.Flags().StringVar(&name, "name", "", "what the stewards call this node")
	cmd.Flags().StringVar(&host, "host", "", "the name or address at which others reach this machine")
	cmd.Flags().Uint16Var(&port, "port", 7401, "the first of its ports")
	cli.Require(cmd, "dir", "name", "host")
	return cmd
}

func initNode(dir, name, host string, port int) (cli.Result, error) {
	address := func(host string, offset int) string { return net.JoinHostPort(host, strconv.Itoa(port+offset)) }
	folder, err := home.Init(dir, home.Config{Listen: home.Listen{API: address("", 0), Peer: address("", 1), Admin: address("127.0.0.1", 2)}})
	if err != nil {
		return nil, err
	}
	made := initialised{Dir: dir, CardFile: filepath.Join(dir, "card.json"), Card: folder.Card(name)}
	made.Card.API, made.Card.Peer = address(host, 0), address(host, 1)
	if err := home.WriteJSON(made.CardFile, made.Card); err != nil {
		return nil, err
	}
	return made, nil
}
