package main

import (
	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/lab/proxy"
)

func proxyCommand() *cobra.Command {
	spec := proxy.Spec{SharedAddresses: true}
	cmd := &cobra.Command{
		Use:   "proxy nginx|haproxy",
		Short: "Run a proxy in front of one node of a committee on many machines",
		Long: `Run nginx or HAProxy in front of one node, with its configuration from deploy/,
until it is stopped. It then says how much CPU the proxy used. One address may
have any number of connections, since a shard's devices share their machine's.`,
		Example: `  tallyline-lab proxy nginx --listen 0.0.0.0:7400 --node node0:7500 --cert web.pem --node-cert node0/proxies.pem --dir proxy0`,
		Args:    cobra.ExactArgs(1),
		RunE: cli.Run(func(cmd *cobra.Command, args []string) (cli.Result, error) {
			spec.Program = args[0]
			p, err := proxy.Start(cmd.Context(), spec)
			if err != nil {
				return nil, err
			}
			defer p.Close()
			select {
			case <-p.Exited():
			case <-cmd.Context().Done():
				progress(cmd).Info("stopping the proxy", "cpu", p.CPU())
			}
			return nil, p.Err()
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&spec.Listen, "listen", "", "the `HOST:PORT` at which devices call it")
	flags.StringVar(&spec.Node, "node", "", "the `HOST:PORT` of the node's listen.proxy")
	flags.StringVar(&spec.WebCertificate, "cert", "", "a `file` with the certificate for browsers, and its key")
	flags.StringVar(&spec.NodeCertificate, "node-cert", "", "the `file` proxies.pem, from the node's folder")
	flags.StringVar(&spec.Dir, "dir", "", "a folder for its configuration and its log")
	flags.UintVar(&spec.Cores, "cores", 0, "how many cores it may use (default: all)")
	cli.Require(cmd, "listen", "node", "cert", "node-cert", "dir")
	return cmd
}
