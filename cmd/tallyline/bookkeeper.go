package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

func appointBookkeeperCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "appoint --charter FILE --recovery FILE --new FILE",
		Short: "Make a key that reads the account, and cannot pay",
		Long: `Make a key that reads the account, and cannot pay. It replaces any earlier one.

The bookkeeper gives it as --bookkeeper to "tallyline balance" and "tallyline statement",
or signs in to the console with it. It is not one of the five devices.
"tallyline bookkeeper dismiss" withdraws it, and so does a new recovery key.`,
		Args: cobra.NoArgs,
	}
	path := cmd.Flags().String("new", "", "the new `FILE` to write the bookkeeper's key to")
	cli.Require(cmd, "new")
	return online(cmd, byRecovery|onAccount, func(s *session, _ []string) (cli.Result, error) {
		result := done{Action: protocol.AppointBookkeeper, Account: s.account, text: fmt.Sprintf("The key in %s reads account %s, and cannot pay.", *path, s.account)}
		if earlier, err := keyfile.ReadBookkeeper(*path); err == nil && earlier.Account == s.account {
			// It is never appointed again, since it may have been withdrawn.
			if _, err = s.Reader(earlier.Key).Account(s.ctx, s.account); protocol.CodeOf(err) == protocol.NotAllowed {
				err = cli.Errorf("file_exists", "the key in %s has been withdrawn, or never came into use; choose another path", *path)
			}
			return result, err
		}
		bookkeeper := keyfile.NewBookkeeper(s.account)
		if err := keyfile.Create(*path, bookkeeper.Text()); err != nil {
			return nil, err
		}
		_, err := s.give(protocol.Action{Kind: protocol.AppointBookkeeper, Account: s.account, Key: protocol.PublicKeyOf(bookkeeper.Key)})
		if err != nil && !s.isUndecided(err) {
			err = errors.Join(err, os.Remove(*path))
		}
		return result, err
	})
}
