package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/internal/node"
	"ferrowmere.coop/tallyline/internal/node/home"
	"ferrowmere.coop/tallyline/internal/platform/hugepage"
)

func runCommand() *cobra.Command {
	var dir, levelName string
	cmd := &cobra.Command{
		Use:   "run --dir DIR",
		Short: "Run the node in a folder",
		Long: `Run the node in a folder until SIGTERM or Ctrl-C.

Whatever state its data is in (current, old, torn or gone), the node first catches
up from its peers, and only then votes and answers. It exits with status 1 only
if it cannot safely go on, as when its disk is full. With --json, logs are JSON.`,
		Args: cobra.NoArgs,
		RunE: cli.Run(func(cmd *cobra.Command, _ []string) (cli.Result, error) {
			var level slog.Level
			if err := level.UnmarshalText([]byte(levelName)); err != nil {
				return nil, cli.Usagef("--log-level is debug, info, warn or error, not %q", levelName)
			}
			folder, err := home.Open(dir)
			if err != nil {
				return nil, err
			}
			go limitGarbage(cmd.Context())
			go hugepage.Keep(cmd.Context())
			return nil, node.Run(cmd.Context(), node.Config{Home: folder, Log: newLogger(cmd, level), Build: cli.Build()})
		}),
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the node's folder, as init and join made it")
	// The debug level adds detail for tracing a fault; turn it on only for that. It is off so that the log
	// keeps to what an operator must read.
	cmd.Flags().StringVar(&levelName, "log-level", "info", "debug, info, warn or error")
	cli.Require(cmd, "dir")
	return cmd
}

func newLogger(cmd *cobra.Command, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if cli.JSON(cmd) {
		return slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), options))
	}
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), options))
}
