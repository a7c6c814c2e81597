package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/internal/platform/keyfile"
	"ferrowmere.coop/tallyline/protocol"
)

func openCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "open --charter FILE --key FILE --name NAME --limit AMOUNT --recovery FILE [--number NUMBER]",
		Short: "Open an account, and write its recovery key (stewards)",
		Long: `Open an account, and write its recovery key.

The recovery key adds the member's devices, and reports them lost. It is
sixteen words, to be copied to paper: give it to the member, and keep no copy.

If this is cut off, run it again: the account is opened once.

If an accepted loss took the member's account, --number opens it again under its old
number, with the payments that have been held there. Read the number off their wallet.`,
		Args: cobra.NoArgs,
	}
	var opening protocol.Opening
	cmd.Flags().StringVar(&opening.Name, "name", "", "the member's `NAME`")
	cmd.Flags().Var((*cli.Amount)(&opening.Limit), "limit", "how far the balance may go below zero")
	path := cmd.Flags().String("recovery", "", "the new `FILE` to write the recovery key to")
	number := cmd.Flags().String("number", "", "the account `NUMBER` that the member had before an accepted loss")
	cli.Require(cmd, "name", "limit", "recovery")
	return online(draftable(cmd), byStewards|byClerk, func(s *session, _ []string) (cli.Result, error) {
		if opening.Name == "" {
			return nil, cli.Usagef("the account needs a name")
		}
		if *number != "" {
			return s.reopen(*number, opening, *path)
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

func (s *session) reopen(number string, opening protocol.Opening, path string) (_ cli.Result, err error) {
	if s.clerk != nil {
		return nil, cli.Errorf(protocol.NotAllowed, "only the stewards can open an account under its old number")
	} else if s.account, err = protocol.ParseAccount(number); err != nil {
		return nil, err
	}
	result, err := s.orderNewKey(path, func(key protocol.PublicKey) protocol.Action {
		return protocol.Action{Kind: protocol.ReopenAccount, Account: s.account, Name: opening.Name, Amount: opening.Limit, Key: key}
	})
	if protocol.CodeOf(err) == protocol.UnknownAccount {
		err = cli.Errorf(protocol.UnknownAccount, "%s is not a number that an accepted loss has left vacant; check it, or leave out --number", s.account)
	}
	return result, err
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
	file, resumed, err := s.keepNewKey(path, action)
	if err != nil {
		return nil, err
	}
	repeated := resumed && s.wasPutToUse(path, file.orders[0].Action)
	result, err := s.sendKept(file, resumed)
	switch d, isDone := result.(done); {
	case errors.Is(err, errKeySeen):
		fmt.Fprintf(os.Stderr, "The key in %s never came into use, and somebody who could have seen it has left office, or a loss was accepted. "+
			"So the file gets a new key: give the member that one.\n", path)
		if err := os.Remove(path); err != nil {
			return nil, err
		}
		return s.orderNewKey(path, action)
	case err != nil:
		return nil, s.keyFailed(path, resumed, err)
	case isDone:
		if err := keyfile.NumberRecovery(path, d.Account); err != nil {
			return nil, err
		}
		d.text, d.Repeated = d.text+fmt.Sprintf("\nIts recovery key is in %s.", path), d.Repeated || repeated
		result = d
	case result.(proposalSummary).State != steward.Done:
		return result, nil
	}
	if s.finished = file.path; resumed {
		err = s.checkInUse(path, file.orders[0].Action)
	}
	return result, err
}

// keyFailed keeps a new key and its order, unless that was refused on its only try.
func (s *session) keyFailed(path string, resumed bool, err error) error {
	if !resumed && !s.flags.propose && !s.isUndecided(err) && protocol.CodeOf(err) != "failed" {
		return errors.Join(err, os.Remove(path), os.Remove(path+keptOrderSuffix))
	}
	return fmt.Errorf("keep %s: %w", path, err)
}

// keepNewKey is keepKey for a recovery key.
func (s *session) keepNewKey(path string, action keyAction) (file *orderFile, resumed bool, err error) {
	key, unread := keyfile.ReadRecovery(path)
	if unread != nil {
		key = protocol.NewRecoveryKey(s.account)
	}
	return s.keepKey(path, action(key.Public()), func() error { return keyfile.WriteRecovery(path, key) })
}

// keepKey has a key written to path, and its order beside it. If both are there, and the order is for just what
// is asked now, it returns that. Without its order a key is never put to use, since it may be one that was stolen.
func (s *session) keepKey(path string, action protocol.Action, write func() error) (file *orderFile, resumed bool, err error) {
	if _, err := os.Lstat(path); err == nil {
		file, err = readOrderFile(path+keptOrderSuffix, s.Roster())
		if err != nil || !file.orders.AsksSame(steward.Orders{{Action: action}}) {
			return nil, false, cli.Errorf("file_exists", "%s exists, and is never overwritten; choose another path", path)
		}
		if s.clerk != nil {
			if err := s.saveKept(file); err != nil {
				return nil, false, err
			}
		}
		return file, true, keyfile.SyncName(path) // the last try may have ended before that
	}
	if err := s.checkSigners(action); err != nil {
		return nil, false, err
	}
	orders, err := s.draft(action)
	if err != nil {
		return nil, false, err
	}
	file = &orderFile{path + keptOrderSuffix, s.Roster(), orders}
	if err := s.saveKept(file); err != nil {
		return nil, false, err
	}
	if err := write(); protocol.CodeOf(err) == "file_exists" {
		return nil, false, errors.Join(err, os.Remove(file.path))
	} else if err != nil { // The key may be there all the same, and is no use without its order.
		return nil, false, err
	}
	return file, false, nil
}

const keptOrderSuffix = ".order"

// saveKept saves a new key's order with no signature, or with the clerk's, which records that the clerk has seen the key.
func (s *session) saveKept(file *orderFile) error {
	if s.clerk != nil {
		file.orders.Sign(s.Roster().Ledger, s.keys[0])
	}
	return file.save()
}

// errKeySeen says that a new key has not come into use, and must not.
var errKeySeen = errors.New("somebody who could have seen the key has left office")

// keySeen refuses such a key where the command cannot draw a new one.
const keySeen protocol.Code = "key_seen"

// checkCustody returns errKeySeen if that is so of a kept order's key. The order must be void, or else an opening that a clerk has signed.
func (s *session) checkCustody(order *protocol.Order) error {
	if len(s.flags.stewards) == 0 { // It is the member's own.
		return nil
	}
	in, err := s.inbox() // which also learns of every handover
	custody := steward.Custody{Since: order.Seen}
	for _, signature := range order.Signatures {
		if !in.Clerk.Is(signature.Key) {
			custody.Clerk = signature.Key
		}
	}
	if err != nil || !custody.Broken(s.Roster(), in.Clerk) {
		return err
	} else if done, err := (steward.Orders{order}).IsAllIn(s.ctx, s.Client, s.keys[0], s.progressed); done || err != nil {
		return err
	} else if p := in.Find(protocol.BatchOf(s.Roster().Ledger, steward.Orders{order})); p != nil && p.State.Signed() { // as it can be before version 5
		return cli.Errorf(keySeen, "a clerk who has left knows the key in proposal %s; have its signers withdraw, and run this again", p.ID)
	}
	return errKeySeen
}

// sendKept signs a new key's order, and submits or proposes it. One that is superseded never put the key to use, so it is drafted again.
// It returns errKeySeen if that takes a new key.
func (s *session) sendKept(file *orderFile, resumed bool) (result cli.Result, err error) {
	if resumed && len(file.orders[0].Signatures) > 0 { // Before version 5, the ledger does not void it for everybody's leaving.
		if err := s.checkCustody(file.orders[0]); err != nil {
			return nil, err
		}
	}
	for drafts, basis := 1, s.Basis(); ; drafts++ {
		orders := steward.Orders{file.orders[0].Unsigned()}
		action := orders[0].Action
		orders.Sign(s.Roster().Ledger, s.keys...)
		if s.flags.propose {
			result, err = s.propose(orders)
		} else if tooFew := s.checkSigners(action); tooFew != nil && !(resumed && s.wereEnough(orders)) {
			return nil, tooFew
		} else {
			var f *protocol.Confirmation
			s.sent = true
			if f, err = s.SubmitOrder(s.ctx, orders[0]); err == nil {
				result = s.doneWith(action, f.Result)
			} else if protocol.CodeOf(err) == protocol.NotAllowed {
				err = cmp.Or(tooFew, err)
			}
		}
		if protocol.CodeOf(err) != protocol.Superseded || drafts == client.MaxDrafts || !s.MayDraftAgain(s.ctx, basis, action) {
			return result, err
		}
		fresh := file.orders.Afresh(s.Client) // first, so that the check covers every block up to the one that it names
		if err := s.checkCustody(file.orders[0]); err != nil {
			return nil, err
		}
		file.orders = fresh
		if err := s.saveKept(file); err != nil {
			return nil, err
		}
	}
}

// wasPutToUse must be asked before a kept order is sent, since the ledger answers each copy of an order alike.
// The order does not depend on the answer, so it waits only briefly.
func (s *session) wasPutToUse(path string, action protocol.Action) bool {
	defer s.progressed()
	ctx, cancel := context.WithTimeout(s.ctx, min(s.orderPatience(), steward.TimePatience))
	defer cancel()
	inUse, _ := s.isInUse(ctx, path, action) // with no answer, nothing is called a repeat
	return inUse
}

// checkInUse refuses to call a key the account's if an earlier run put it to use, and it has been replaced since.
func (s *session) checkInUse(path string, action protocol.Action) error {
	if action.Kind == protocol.OpenAccounts {
		return nil
	} else if inUse, err := s.isInUse(s.ctx, path, action); inUse || err != nil {
		return err
	}
	return cli.Errorf("key_replaced", "an earlier run put the key in %s to use, but it has been replaced since, and opens nothing; for a new one, choose another path", path)
}

// isInUse reports whether the key in a file is the account's, or has opened one.
func (s *session) isInUse(ctx context.Context, path string, action protocol.Action) (bool, error) {
	if action.Kind == protocol.OpenAccounts {
		name, _, _ := action.Identity()
		return s.mover().IsUsed(ctx, name)
	}
	reader := s.reader()
	if len(s.flags.stewards) == 0 { // The member's old key reads no more.
		key, err := keyfile.ReadRecovery(path)
		if err != nil {
			return false, err
		}
		reader = s.Reader(key.Private())
	}
	view, err := reader.Account(ctx, action.Account)
	if protocol.CodeOf(err) == protocol.NotAllowed {
		return false, nil
	}
	return err == nil && view.Recovery == action.Key, err
}
