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

// release is set by `make dist` to the release's number and its commit, like 1.0.0+784fbcc0a1b2.
var release string

// Build names this program's build. Unless it is a release, Go makes the name from the commit.
func Build() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
}

// addVersion gives root both the command and the flag.
func addVersion(root *cobra.Command) {
	say := Run(func(*cobra.Command, []string) (Result, error) {
		return version{Build(), protocol.Version, protocol.NewestRules, runtime.Version()}, nil
	})
	root.AddCommand(&cobra.Command{Use: "version", Short: "Say which build this is", Args: cobra.NoArgs, RunE: say})
	asked, otherwise := root.Flags().Bool("version", false, "say which build this is"), root.RunE
	root.RunE = func(cmd *cobra.Command, args []string) error {
		if *asked {
			return say(cmd, args)
		}
		return otherwise(cmd, args)
	}
}
