// Command tallyline-lab tests a committee from outside, with fleets of devices,
// faults and lying nodes, and checks every promise against what was seen.
package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
)

func main() {
	cli.Main(cli.Group("tallyline-lab", "Load a committee, break it, and check that it kept its promises",
		runCommand(), soakCommand(), marketCommand(), tradeCommand(), traceCommand(), enrolCommand(), gatherCommand(), shardCommand(), checkCommand(), proxyCommand(), liarCommand(), abuserCommand()))
}

// progress says on the standard error stream what a long command is doing.
func progress(cmd *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
}
