package member

import (
	"context"
	"strings"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// NameDiffers says that an account does not have the name that its payer expects.
const NameDiffers protocol.Code = "name_differs"

// CheckPayee asks the committee whether an account has a name, and fails with NameDiffers if not. It needs signal, and
// an account may ask only a few times a day. A name that the device has kept is no answer, since the stewards may have corrected it.
func (a Account) CheckPayee(ctx context.Context, c *client.Client, payee protocol.AccountID, name string) error {
	name = strings.TrimSpace(name)
	if err := protocol.CheckName(name, protocol.NewestRules); err != nil {
		return err
	}
	reader := c.ReaderOf(a.Device)
	if c.Roster().Committee().Rules < 2 {
		if _, err := c.Recent(ctx); err != nil {
			return err
		} else if c.Roster().Committee().Rules < 2 {
			return protocol.Errorf(protocol.NewerVersion, "names can be checked only once the stewards have moved the ledger to version 2 of its rules")
		}
	}
	view, err := reader.Read(ctx, protocol.Query{Kind: protocol.QueryMatch, Account: a.Device.Identity().Account, Payee: payee, Search: name})
	if err == nil && (view.Match == nil || !*view.Match) {
		return protocol.Errorf(NameDiffers, "account %s is not in the name of %q; check the number, and the full name, with the payee", payee, name)
	}
	return err
}
