package main

import (
	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/internal/cli"
	"ferrowmere.coop/tallyline/internal/lab/fleet"
)

// The lab starts itself with these commands. They are of no use by hand.

func workerCommand() *cobra.Command {
	return &cobra.Command{
		Use: "worker", Hidden: true, Args: cobra.NoArgs,
		RunE: cli.Run(func(cmd *cobra.Command, _ []string) (cli.Result, error) { return nil, fleet.Serve(cmd.Context()) }),
	}
}
