package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/internal/app/cli"
	"ferrowmere.coop/tallyline/internal/app/steward"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

func openCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "open --charter FILE --key FILE --name NAME --limit AMOUNT --recovery FILE",
		Short: "Open an account, and write its recovery key (stewards)",
		Long: `Open an account, and write its recovery key.

The recovery key adds the member's devices, and reports them lost. It is
sixteen words, to be copied to paper: give it to the member, and keep no copy.

If this is cut off, run it again: the account is opened once.`,
		Args: cobra.NoArgs,
	}
	var opening protocol.Opening
	cmd.Flags().StringVar(&opening.Name, "name", "", "the member's `NAME`")
	cmd.Flags().Var((*cli.Amount)(&opening.Limit), "limit", "how far the balance may go below zero")
	path := cmd.Flags().String("recovery", "", "the new `FILE` to write the recovery key to")
	cli.Require(cmd, "name", "limit", "recovery")
	return online(draftable(cmd), byStewards|byClerk, func(s *session, _ []string) (cli.Result, error) {
		if opening.Name == "" {
			return nil, cli.Usagef("the account needs a name")
		}
		result, err := s.orderNewKey(*path, func(key protocol.PublicKey) protocol.Action {
			opening.Recovery = key
			return protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{opening}}
		})
		if s.clerk != nil && protocol.CodeOf(err) == protocol.NotAllowed {
			err = cmp.Or(s.clerk.Allow([]protocol.Opening{opening}), err)
		}
		return result, err
	})
}

func replaceRecoveryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace-recovery --charter FILE --key FILE --account NUMBER --new FILE",
		Short: "Give an account a new recovery key, and void the old one",
		Long: `Give an account a new recovery key, and void the old one.

The stewards do this when the key is lost or stolen. A member who still has it
can do it with --recovery. If this is cut off, run it again.`,
		Args: cobra.NoArgs,
	}
	path := cmd.Flags().String("new", "", "the new `FILE` to write the new recovery key to")
	cli.Require(cmd, "new")
	return online(draftable(cmd), byRecovery|byStewards|onAccount, func(s *session, _ []string) (cli.Result, error) {
		return s.orderNewKey(*path, func(key protocol.PublicKey) protocol.Action {
			return protocol.Action{Kind: protocol.ReplaceRecovery, Account: s.account, Key: key}
		})
	})
}

// A keyAction puts a new recovery key to use.
type keyAction func(protocol.PublicKey) protocol.Action

// orderNewKey writes a recovery key to path, and orders its action. The key is on the disk before the committee hears of it.
func (s *session) orderNewKey(path string, action keyAction) (cli.Result, error) {
	if s.flags.draft != "" {
		key := protocol.NewRecoveryKey(s.account)
		if err := keyfile.WriteRecovery(path, key); err != nil {
			return nil, err
		}
		result, err := s.order(action(key.Public()))
		if err != nil {
			err = errors.Join(err, os.Remove(path))
		}
		return result, err
	}
	orders, err := s.keepNewKey(path, action)
	if err != nil {
		return nil, err
	}
	if len(orders[0].Signatures) == 0 {
		orders.Sign(s.Roster().Ledger, s.keys...)
		if err := (&orderFile{s.unanswered[0], s.Roster(), orders}).save(); err != nil {
			return nil, err
		}
	}
	result, err := s.send(orders)
	switch {
	case err != nil && !s.resumed && !s.flags.propose && s.isAnswer(err):
		return nil, errors.Join(err, os.Remove(path)) // It was refused on its only try.
	case err != nil:
		return nil, fmt.Errorf("keep %s: %w", path, err)
	}
	if d, ok := result.(done); ok {
		d.text += fmt.Sprintf("\nIts recovery key is in %s.", path)
		return d, keyfile.NumberRecovery(path, d.Account)
	}
	return result, nil
}

// keepNewKey returns the unanswered order for the key in path, or makes both. The order is saved first, so that a key
// is never left without it, and unsigned, so that no later command can put a key to use that was never written.
func (s *session) keepNewKey(path string, action keyAction) (steward.Orders, error) {
	if err := s.checkSigners(protocol.Action{}); err != nil {
		return nil, err
	}
	if key, err := keyfile.ReadRecovery(path); err == nil {
		if orders, err := s.resume(action(key.Public())); orders != nil || err != nil {
			return orders, err
		}
	}
	if _, err := os.Lstat(path); err == nil {
		return nil, cli.Errorf("file_exists", "%s exists, and is never overwritten; choose another path", path)
	}
	key := protocol.NewRecoveryKey(s.account)
	wish := action(key.Public())
	orders, err := s.prepare(wish, wish, steward.DraftLife)
	if err == nil {
		err = keyfile.WriteRecovery(path, key)
	}
	if err != nil {
		s.forgetAnswered()
	}
	return orders, err
}
