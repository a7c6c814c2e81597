package main

import (
	"crypto/ed25519"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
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
"tallyline bookkeeper dismiss" withdraws it, and so does a new recovery key.
If this is cut off, run it again.`,
		Args: cobra.NoArgs,
	}
	path := cmd.Flags().String("new", "", "the new `FILE` to write the bookkeeper's key to")
	cli.Require(cmd, "new")
	return online(cmd, byRecovery|onAccount, func(s *session, _ []string) (cli.Result, error) {
		result := done{Action: protocol.AppointBookkeeper, Account: s.account, text: fmt.Sprintf("The key in %s reads account %s, and cannot pay.", *path, s.account)}
		bookkeeper, unread := keyfile.ReadBookkeeper(*path)
		if unread != nil || bookkeeper.Account != s.account {
			bookkeeper = keyfile.NewBookkeeper(s.account)
		} else if _, err := os.Lstat(*path + keptOrderSuffix); err != nil { // It is never appointed again, since it may have been withdrawn.
			return result, s.checkReads(*path, bookkeeper.Key)
		}
		action := protocol.Action{Kind: protocol.AppointBookkeeper, Account: s.account, Key: protocol.PublicKeyOf(bookkeeper.Key)}
		file, resumed, err := s.keepKey(*path, action, func() error { return keyfile.Create(*path, bookkeeper.Text()) })
		if err != nil {
			return nil, err
		} else if _, err := s.sendKept(file, resumed); err != nil {
			return nil, s.keyFailed(*path, resumed, err)
		}
		if s.finished = file.path; resumed {
			err = s.checkReads(*path, bookkeeper.Key)
		}
		return result, err
	})
}

// checkReads refuses a key that an earlier run made, and that does not read the account.
func (s *session) checkReads(path string, key ed25519.PrivateKey) error {
	_, err := s.Reader(key).Account(s.ctx, s.account)
	if protocol.CodeOf(err) == protocol.NotAllowed {
		return cli.Errorf("file_exists", "the key in %s has been withdrawn, or never came into use; choose another path", path)
	}
	return err
}
