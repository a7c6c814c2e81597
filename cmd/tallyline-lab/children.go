package main

import (
	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/lab/liar"
	"ferrowmere.coop/tallyline/lab/rig"
)

// The lab starts itself with these commands. A run on many machines starts its liar by hand.

func liarCommand() *cobra.Command {
	var dir string
	var accomplices []string
	cmd := &cobra.Command{
		Use: "liar", Hidden: true, Args: cobra.NoArgs,
		RunE: cli.Run(func(cmd *cobra.Command, _ []string) (cli.Result, error) {
			l, err := liar.New(dir, accomplices, progress(cmd))
			if err != nil {
				return nil, err
			}
			return nil, rig.ServeLiar(cmd.Context(), dir, l)
		}),
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the node's folder")
	cmd.Flags().StringArrayVar(&accomplices, "accomplice", nil, "the folder of another liar")
	return cmd
}

func abuserCommand() *cobra.Command {
	return &cobra.Command{
		Use: "abuser", Hidden: true, Args: cobra.NoArgs,
		RunE: cli.Run(func(cmd *cobra.Command, _ []string) (cli.Result, error) { return nil, rig.ServeAbuser(cmd.Context()) }),
	}
}
