package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/device"
	"ferrowmere.coop/tallyline/member"
	"ferrowmere.coop/tallyline/protocol"
)

type matched struct {
	Account protocol.AccountID `json:"account"`
	Matches bool               `json:"matches"`
}

func (m matched) Text(w io.Writer) { fmt.Fprintf(w, "The name matches account %s.\n", m.Account) }

func checkCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "check --device DIR ACCOUNT NAME",
		Short: "Ask whether an account number has the name that you expect",
		Long: `Ask whether an account number has the name that you expect, before you pay it.

Give the whole name, or at least two of its words. Case, accents and their order do not matter.
It fails with name_differs if they do not match. An account can check about 20 names a day.`,
		Example: `  tallyline account check --device phone 10000287 "Ada Thorne"`,
		Args:    cobra.ExactArgs(2),
	}, byDevice, func(s *session, args []string) (cli.Result, error) {
		payee, err := protocol.ParseAccount(args[0])
		if err != nil {
			return nil, err
		}
		return matched{payee, true}, member.Account{Device: s.device}.CheckPayee(s.ctx, s.Client, payee, args[1])
	})
}

// checkPayee is `account check` for `pay --name`. Without that flag it does nothing.
func (p *payer) checkPayee(d *device.Device, payee protocol.AccountID) error {
	name := p.cmd.Flag("name")
	if !name.Changed {
		return nil
	} else if _, paid, _ := d.PaidAs(device.Name{Text: p.id}); paid { // paying says what became of that
		return nil
	}
	s := &session{flags: &accessFlags{timeout: p.timeout}}
	_, err := s.talk(p.cmd.Context(), d.Roster(), func() (cli.Result, error) {
		return nil, member.Account{Device: d}.CheckPayee(s.ctx, s.Client, payee, name.Value.String())
	})
	if err != nil {
		return fmt.Errorf("nothing was paid, since the committee did not vouch for --name: %w", err)
	}
	return nil
}
