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
	Go       string `json:"go"`
}

func (v version) Text(w io.Writer) {
	fmt.Fprintf(w, "build %s, protocol version %d, %s\n", v.Build, v.Protocol, v.Go)
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Say which build this is",
		Args:  cobra.NoArgs,
		RunE: Run(func(*cobra.Command, []string) (Result, error) {
			v := version{Build: "unknown", Protocol: protocol.Version, Go: runtime.Version()}
			if info, ok := debug.ReadBuildInfo(); ok {
				v.Build = info.Main.Version // Go makes it from the tag or the commit
			}
			return v, nil
		}),
	}
}
