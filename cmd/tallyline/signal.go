package main

import (
	"bufio"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/device"
)

// A signal is how often a device has signal where its member pays. It is empty until the member says.
type signal string

const (
	signalAlways    signal = "always"
	signalSometimes signal = "sometimes"
)

func (g *signal) set(text string) error {
	if *g = signal(text); *g != signalAlways && *g != signalSometimes {
		return cli.Usagef("say %s or %s, not %q", signalAlways, signalSometimes, text)
	}
	return nil
}

func (g *signal) register(cmd *cobra.Command) {
	// "always" leaves more credit for the account's other devices: refusals in town were 1.07% with
	// it and 3.58% without (journal/grant-sizing.md, seed 11). It is not the default since the device
	// then carries little. Choose it if the device nearly always has signal where it pays.
	cmd.Flags().Func("signal", "`WHEN` it has signal where you pay: always or sometimes (default: ask at a terminal, or else sometimes)", g.set)
}

// always asks the member, if no flag has said and there is somebody to ask.
func (g signal) always(s *session) bool {
	if g != "" || !term.IsTerminal(int(os.Stdin.Fd())) || !term.IsTerminal(int(os.Stdout.Fd())) {
		return g == signalAlways
	}
	s.watchdog.Stop()
	defer s.progressed()
	fmt.Fprint(os.Stderr, "Does this device nearly always have signal where you pay? If so it carries little, and\n"+
		"`pay --fetch` gets the rest. [y/N] ")
	answer, _ := bufio.NewReader(os.Stdin).ReadString('\n')
	return strings.HasPrefix(strings.ToLower(strings.TrimSpace(answer)), "y")
}

func signalCommand() *cobra.Command {
	return offline(&cobra.Command{
		Use:   "signal --device DIR (always | sometimes)",
		Short: "Say whether this device nearly always has signal where you pay",
		Long: `Say whether this device nearly always has signal where you pay.

If it has, it carries little, so that little is tied up if it is lost, and
"tallyline pay --fetch" gets the rest. The change shows from its next sync.`,
		Args: cobra.ExactArgs(1),
	}, func(d *device.Device, args []string) (cli.Result, error) {
		var g signal
		if err := g.set(args[0]); err != nil {
			return nil, err
		}
		if err := d.SetOnline(g == signalAlways); err != nil {
			return nil, err
		}
		s, err := d.Status()
		return statusOf(s), err
	})
}
