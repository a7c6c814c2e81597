package cli

import (
	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/protocol"
)

// DaysFlags gives a command --from and --to, which fill days before it runs.
func DaysFlags(cmd *cobra.Command, days *protocol.Days) {
	from := cmd.Flags().String("from", "", "the first `DATE` of the period, in UTC, such as 2027-01-01")
	to := cmd.Flags().String("to", "", "its last `DATE`")
	cmd.PreRunE = func(*cobra.Command, []string) (err error) {
		*days, err = protocol.ParseDays(*from, *to)
		return err
	}
}
