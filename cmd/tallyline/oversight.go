package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ferrowmere.coop/tallyline/app/cli"
	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/protocol"
)

type overview protocol.Overview

func overviewCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "overview --charter FILE --key FILE",
		Short: "Show the whole ledger's totals: balances, holds, advances and the cooperative's account",
		Args:  cobra.NoArgs,
	}, byStewards, func(s *session, _ []string) (cli.Result, error) {
		totals, err := s.reader().Overview(s.ctx)
		if err != nil {
			return nil, err
		}
		return overview(*totals), nil
	})
}

func (o overview) Text(w io.Writer) {
	fmt.Fprintf(w, "At height %d, %s: %s, %s (%d barred), %s.\n\n", o.Height, when(o.Time.Std()),
		counted(o.Accounts, "account"), counted(o.Devices, "device"), o.Barred, counted(o.Spends, "payment"))
	table(w, func(row row) {
		line := func(name string, amount protocol.Amount, remark string) {
			row(name, fmt.Sprintf("%16s", amount), remark)
		}
		line("Sum of all balances", o.Sum, "")
		line("Balances above zero", o.Credit, "")
		limit := func(name string, inForce, beyond protocol.Amount) {
			if line(name, inForce-beyond, ""); beyond > 0 {
				line("  still out above that", beyond, "")
			}
		}
		limit("Credit limits", o.Limits, o.BeyondLimits)
		line("On devices", o.Escrow, "")
		line("  of which held", o.Held, "in "+counted(o.Holds, "hold"))
		limit("Lending limit", o.ReserveLimit, o.ReserveBeyondLimit)
		line("  advanced", o.Advanced, "")
		line("  free", o.ReserveFree, "")
		line("Available to pay out", o.Funds, "")
		if o.RowsAwaited > 0 {
			line("Moving in", o.MovingIn, "held for an import that lacks "+counted(o.RowsAwaited, "row")+"; run it again, or `account undo-import`")
		} else if o.RowsToSettle > 0 {
			line("Moving in", o.MovingIn, "the committee is still settling "+counted(o.RowsToSettle, "account"))
		} else if o.MovingIn > 0 { // Version 2 of the rules counts no rows.
			line("Moving in", o.MovingIn, "held for an import that is not finished; run it again")
		}
		line("Dues owed", o.DuesOwed, "members pay "+o.Levy.Describe().String())
	})
}

type accountList struct {
	Accounts []protocol.AccountView `json:"accounts"`
	// Next is the --from that lists the rest.
	Next protocol.AccountID `json:"next,omitzero"`
}

func listCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list --charter FILE --key FILE [NAME... | NUMBER]",
		Short: "Find accounts by number, old number or parts of a name, or by holds or barred devices (stewards)",
		Args:  cobra.ArbitraryArgs,
	}
	held := cmd.Flags().Bool("held", false, "only accounts with a hold or an advance")
	barred := cmd.Flags().Bool("barred", false, "only accounts with a device that is barred, is filling the archive, or whose payees are waiting")
	cmd.MarkFlagsMutuallyExclusive("held", "barred")
	limit := cmd.Flags().Uint("limit", 100, "stop after `N` accounts; 0 lists all")
	query := protocol.Query{Account: protocol.Reserve + 1}
	cmd.Flags().Func("from", "start at this account `NUMBER`", func(text string) error { return query.Account.UnmarshalText([]byte(text)) })
	return online(cmd, byStewards, func(s *session, args []string) (cli.Result, error) {
		query.Search = strings.Join(args, " ")
		if *held {
			query.Only = protocol.OnlyHeld
		} else if *barred {
			query.Only = protocol.OnlyBarred
		}
		if *limit > 0 {
			query.Limit = int(min(*limit+1, protocol.MaxPage))
		}
		list := accountList{Accounts: []protocol.AccountView{}}
		for account, err := range steward.Find(s.ctx, s.reader(), query) {
			if err != nil {
				return nil, err
			}
			if s.progressed(); *limit > 0 && uint(len(list.Accounts)) == *limit {
				list.Next = account.Account
				break
			}
			list.Accounts = append(list.Accounts, account)
		}
		return list, nil
	})
}

func (l accountList) Text(w io.Writer) {
	if len(l.Accounts) == 0 {
		fmt.Fprintln(w, "No account matches.")
		return
	}
	table(w, func(row row) {
		row("ACCOUNT", "NAME", "   BALANCE", "     LIMIT", "      HELD", "  ADVANCED", "LAST USED", "DEVICES")
		for _, a := range l.Accounts {
			row(a.Account, a.Name, money(a.Balance), money(a.SetLimit), money(a.Held), money(a.Advanced), dayOf(a.LastUsed()), deviceNames(a), marksOf(a))
		}
	})
	if l.Next != protocol.Reserve {
		fmt.Fprintf(w, "There are more: add --from %s.\n", l.Next)
	}
}

// deviceNames lists the devices in use, which help to tell namesakes apart.
func deviceNames(a protocol.AccountView) string {
	var names []string
	for _, d := range a.Devices {
		if !d.Lost && d.Name != "" {
			names = append(names, d.Name)
		}
	}
	return strings.Join(names, ", ")
}

func dayOf(t protocol.Time) string {
	if t == 0 {
		return "never"
	}
	return t.Std().Local().Format(time.DateOnly)
}

func marksOf(a protocol.AccountView) string {
	var labels []string
	if a.MemberNo != "" {
		labels = append(labels, "old number "+a.MemberNo)
	}
	if a.Vacant {
		labels = append(labels, "vacant")
	} else if a.Closed {
		labels = append(labels, "closed")
	} else if a.Suspended {
		labels = append(labels, "suspended")
	}
	if a.Paused {
		labels = append(labels, "paused")
	}
	if a.BeyondLimit() > 0 {
		labels = append(labels, fmt.Sprintf("%s more is still out", a.BeyondLimit()))
	}
	for _, d := range a.Devices {
		if d.Barred != protocol.OK {
			labels = append(labels, fmt.Sprintf("device %d barred", d.Device))
		}
		if d.CapPending() {
			labels = append(labels, fmt.Sprintf("device %d's cap is pending, and it can still pay %s", d.Device, d.Escrow))
		}
		if d.Heavy {
			labels = append(labels, fmt.Sprintf("device %d is filling the archive", d.Device))
		}
		if d.Owed > 0 {
			labels = append(labels, fmt.Sprintf("device %d owes %s", d.Device, d.Owed))
		}
	}
	return strings.Join(labels, ", ")
}

type proof struct {
	*protocol.Proof
	// Signed is what the commands say, each checked here against the device's key.
	Signed []protocol.Exhibit `json:"signed"`
}

func proofCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "proof --charter FILE --key FILE DEVICE",
		Short: "Show why a device was barred, in its own signatures",
		Long: `Show why a device was barred, in its own signatures, which are checked here.

"tallyline account list --barred" finds such devices. With --json the signed
bytes are included, to keep or to show to the member.`,
		Args: cobra.ExactArgs(1),
	}, byStewards, func(s *session, args []string) (cli.Result, error) {
		id, err := parseDevice(args[0])
		if err != nil {
			return nil, err
		}
		found, err := s.reader().Proof(s.ctx, id)
		if err != nil {
			return nil, err
		}
		account, err := s.reader().Account(s.ctx, found.Account)
		if err != nil {
			return nil, err
		}
		exhibits, err := found.Exhibits(s.Roster().Ledger, account)
		return proof{found, exhibits}, err
	})
}

// exhibitedEntries is how many entries of a long segment a person is shown.
const exhibitedEntries = 20

func (p proof) Text(w io.Writer) {
	fmt.Fprintf(w, "Device %d of account %s, at height %d: %v.\n", p.Device, p.Account, p.Height, p.Reason.Err())
	for _, exhibit := range p.Signed {
		kind := "sync"
		if exhibit.Receipt && len(exhibit.Entries) == 0 {
			kind = fmt.Sprintf("receipt's earlier entries up to %d, which only nodes can read,", exhibit.First-1)
		} else if exhibit.Receipt {
			kind = "receipt"
		}
		fmt.Fprintf(w, "\nA %s with the device's own signature:\n", kind)
		skipped := max(0, len(exhibit.Entries)-exhibitedEntries)
		table(w, func(row row) {
			if skipped > 0 {
				row(fmt.Sprintf("  (%d earlier)", skipped))
			}
			for i, e := range exhibit.Entries[skipped:] {
				row(fmt.Sprint("  entry ", exhibit.First+uint64(skipped+i)), describeEntry(e))
			}
		})
	}
}

// describeEntry gives the times exactly, since a fork's two entries may differ in nothing else.
func describeEntry(e protocol.Entry) string {
	times := "dated " + time.Unix(e.Time, 0).UTC().Format(time.RFC3339)
	if e.GrantedAt != 0 {
		times += ", under a grant of " + e.GrantedAt.Std().UTC().Format(time.RFC3339Nano)
	}
	return fmt.Sprintf("pays %s to %s (%s) %s", e.Amount, accountName(e.To), times, note(e.Spelt().Ref, e.Refund))
}
