package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
	"ferrowmere.coop/tallyline/web"
)

func siteCommand() *cobra.Command {
	var charter, out string
	cmd := &cobra.Command{
		Use:   "site --charter FILE --out DIR",
		Short: "Write the wallet and the console as static files",
		Long: `Write the wallet and the console, for one charter, as static files.

Publish them over HTTPS at an origin that the cooperative controls, and never on
a node: whoever serves them can spend from every wallet. The file _headers lists
the headers to send. Keep the origin for good, because browsers keep each
member's wallet under it.`,
		Args: cobra.NoArgs,
		RunE: cli.Run(func(*cobra.Command, []string) (cli.Result, error) { return writeSite(charter, out) }),
	}
	cmd.Flags().StringVar(&charter, "charter", "", "the ledger's charter")
	cmd.Flags().StringVar(&out, "out", "", "the folder to write")
	cli.Require(cmd, "charter", "out")
	return cmd
}

type siteWritten struct {
	Dir     string `json:"dir"`
	Warning string `json:"warning,omitempty"`
}

func (s siteWritten) Text(w io.Writer) {
	if fmt.Fprintf(w, "wrote the site to %s\n", s.Dir); s.Warning != "" {
		fmt.Fprintf(w, "WARNING: %s.\n", s.Warning)
	}
}

// webWarning says if too few nodes serve browsers.
func webWarning(c *protocol.Committee) string {
	serving := 0
	for _, node := range c.Nodes {
		if node.Web != "" {
			serving++
		}
	}
	if serving >= c.Quorum() {
		return ""
	}
	return fmt.Sprintf("the committee has web addresses for %d of its %d nodes, and the wallet and the console need %d; "+
		"give more nodes one with `tallyline committee change`, and then write the site again", serving, len(c.Nodes), c.Quorum())
}

func writeSite(charterFile, out string) (cli.Result, error) {
	roster, err := cli.ReadCharter(charterFile)
	if err != nil {
		return nil, err
	}
	site, err := web.New(roster)
	if err != nil {
		return nil, err
	}
	if err := site.Write(out); err != nil {
		return nil, err
	}
	return siteWritten{out, webWarning(roster.Committee())}, nil
}

// serveSite serves the apps until the listener is closed, and returns the link
// with which a newcomer should start.
func serveSite(listener net.Listener, roster *protocol.Roster, demo []demoAccount) (link string, err error) {
	site, err := web.New(roster)
	if err != nil {
		return "", err
	}
	path := "/"
	if len(demo) > 0 {
		if path = web.DemoPath; addDemo(site, roster.Ledger, demo) != nil {
			path = "/" // the demo's keys were moved or deleted; the wallet itself still works
		}
	}
	go (&http.Server{Handler: site.Handler(), ReadHeaderTimeout: 10 * time.Second}).Serve(listener)
	return fmt.Sprintf("http://%s%s", listener.Addr(), path), nil
}

func addDemo(site *web.Site, ledger protocol.Hash, demo []demoAccount) error {
	var members []web.DemoMember
	for _, account := range demo {
		key, err := keyfile.ReadRecovery(account.Recovery)
		if err != nil {
			return err
		}
		members = append(members, web.DemoMember{Name: account.Name, Recovery: key})
	}
	return site.AddDemo(ledger, members)
}
