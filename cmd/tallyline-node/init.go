package main

import (
	"fmt"
	"io"
	"math"
	"net"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/node/webcert"
	"ferrowmere.coop/tallyline/protocol"
)

type initialised struct {
	Dir      string        `json:"dir"`
	CardFile string        `json:"card_file"`
	Card     protocol.Node `json:"card"`
}

func (r initialised) Text(w io.Writer) {
	fmt.Fprintf(w, "Made the node %q in %s, with the key %s.\n", r.Card.Name, r.Dir, r.Card.Key)
	cli.PrintCard(w, r.Card)
}

type initFlags struct {
	dir, name, host string
	port, webPort   uint16
	certificate     home.WebCertificate
	acme            bool
}

func initCommand() *cobra.Command {
	var f initFlags
	cmd := &cobra.Command{
		Use:   "init --dir DIR --name NAME --host HOST",
		Short: "Make a new node's folder and key, on its own machine",
		Long: `Make a new node's folder, with a key that never leaves it and a card of its
public keys and addresses for the stewards.

The node takes three ports, from --port on: devices, other nodes, and (on
loopback only) health and metrics. Browsers need a fourth, with a certificate that
they accept: give --acme, or --cert and --cert-key. Edit config.json to change
where it listens.`,
		Args: cobra.NoArgs,
		RunE: cli.Run(func(*cobra.Command, []string) (cli.Result, error) { return initNode(f) }),
	}
	cmd.Flags().StringVar(&f.dir, "dir", "", "the folder to make")
	cmd.Flags().StringVar(&f.name, "name", "", "what the stewards call this node")
	cmd.Flags().StringVar(&f.host, "host", "", "the name or address at which others reach this machine")
	cmd.Flags().Uint16Var(&f.port, "port", 7401, "the first of its ports")
	cmd.Flags().Uint16Var(&f.webPort, "web-port", 443, "the port for browsers")
	// --acme gets and renews the web certificate unattended. It is off since it accepts an authority's terms, and needs a
	// public name and port 443. Turn it on for a public node with no certificate of its own.
	// Only a test authority was tried (journal/bugs.md, "No web certificate came from an ACME authority").
	cmd.Flags().BoolVar(&f.acme, "acme", false, "get the web certificate from Let's Encrypt, accepting its terms")
	cmd.Flags().StringVar(&f.certificate.CertFile, "cert", "", "the web certificate's `FILE`, in PEM")
	cmd.Flags().StringVar(&f.certificate.KeyFile, "cert-key", "", "the `FILE` with that certificate's key")
	cli.Require(cmd, "dir", "name", "host")
	cmd.MarkFlagsRequiredTogether("cert", "cert-key")
	cmd.MarkFlagsMutuallyExclusive("cert", "acme")
	return cmd
}

func address(host string, port uint16) string { return net.JoinHostPort(host, strconv.Itoa(int(port))) }

func (f initFlags) config() (config home.Config, err error) {
	config.Listen = home.Listen{API: address("", f.port), Peer: address("", f.port+1), Admin: address("127.0.0.1", f.port+2)}
	switch web := &config.WebCertificate; {
	case f.acme:
		web.ACMEHost = f.host
	case f.certificate.CertFile != "":
		// The node will not be started from this working directory.
		if web.CertFile, err = filepath.Abs(f.certificate.CertFile); err == nil {
			web.KeyFile, err = filepath.Abs(f.certificate.KeyFile)
		}
	default:
		return config, nil
	}
	config.Listen.Web = address("", f.webPort)
	return config, err
}

func initNode(f initFlags) (cli.Result, error) {
	if !protocol.IsHost(f.host) {
		return nil, cli.Usagef("--host %q is not a name or an IP address at which others can reach this machine; give it with no scheme, port or path, as in mill.example.org", f.host)
	}
	card := protocol.Node{Name: f.name, API: address(f.host, f.port), Peer: address(f.host, f.port+1)}
	if f.acme || f.certificate.CertFile != "" {
		card.Web = "https://" + address(f.host, f.webPort)
	}
	if err := (&protocol.Committee{Nodes: []protocol.Node{card}}).CheckAddresses(); err != nil {
		return nil, cli.Usagef("%v", err)
	} else if f.port > math.MaxUint16-2 {
		return nil, cli.Usagef("--port %d leaves no room for the next two", f.port)
	}
	config, err := f.config()
	if err == nil {
		err = webcert.Check(config.WebCertificate, f.host)
	}
	if err != nil {
		return nil, err
	}
	folder, err := home.Init(f.dir, config)
	if err != nil {
		return nil, err
	}
	made := initialised{Dir: f.dir, CardFile: folder.CardFile(), Card: folder.Card(f.name)}
	made.Card.API, made.Card.Peer, made.Card.Web = card.API, card.Peer, card.Web
	if err := home.WriteJSON(made.CardFile, made.Card); err != nil {
		return nil, err
	}
	return made, nil
}
