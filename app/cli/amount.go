package cli

import "ferrowmere.coop/tallyline/protocol"

// Amount is a flag that is typed like 12.50:
//
//	cmd.Flags().Var((*cli.Amount)(&limit), "limit", "...")
type Amount protocol.Amount

// Set implements pflag.Value.
func (a *Amount) Set(text string) error {
	amount, err := protocol.ParseAmount(text)
	*a = Amount(amount)
	return err
}

// Type implements pflag.Value.
func (*Amount) Type() string { return "AMOUNT" }

// String is "0" for zero, which keeps a default out of the help.
func (a *Amount) String() string {
	if *a == 0 {
		return "0"
	}
	return protocol.Amount(*a).String()
}
