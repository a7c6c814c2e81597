package cli

import (
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/protocol"
)

type version struct {
	Build    string `json:"build"`
	Protocol int    `json:"protocol"`
	Rules    int    `json:"rules"`
	Go       string `json:"go"`
}

func (v version) Text(w io.Writer) {
	fmt.Fprintf(w, "build %s, protocol version %d, rules up to version %d, %s\n", v.Build, v.Protocol, v.Rules, v.Go)
}

// Build names this program's build. Go makes the name from the tag or the commit.
func Build() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Say which build this is",
		Args:  cobra.NoArgs,
		RunE: Run(func(*cobra.Command, []string) (Result, error) {
			return version{Build(), protocol.Version, protocol.NewestRules, runtime.Version()}, nil
		}),
	}
}
