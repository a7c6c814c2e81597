package steward

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"iter"
	"strings"

	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// BooksRef tidies what a steward has typed as the reference of some old books, so that a slip of case makes no new one.
func BooksRef(typed string) (string, error) {
	ref := strings.ToLower(strings.Join(strings.Fields(typed), " "))
	if protocol.CheckShortName(ref) != nil {
		return "", protocol.Errorf(protocol.Malformed, "the reference must be plain text of up to %d bytes", protocol.MaxNameBytes)
	}
	return ref, nil
}

// A Mover follows a move of balances on the ledger, with the key of a steward or the clerk.
type Mover struct {
	Client *client.Client
	Key    ed25519.PrivateKey
}

// usedFor returns the terms of what has been done under a name, or zero.
func (m Mover) usedFor(ctx context.Context, name protocol.ShortHash) (protocol.ShortHash, error) {
	view, err := m.Client.Reader(m.Key).Read(ctx, protocol.Query{Kind: protocol.QueryReference, Cursor: name[:]})
	if err != nil || view.Reference == nil {
		return protocol.ShortHash{}, err
	}
	return view.Reference.Terms, nil
}

// IsUsed reports whether anything has been done under a name.
func (m Mover) IsUsed(ctx context.Context, name protocol.ShortHash) (bool, error) {
	terms, err := m.usedFor(ctx, name)
	return terms != protocol.ShortHash{}, err
}

// Check reports whether the ledger has some of this very list, from whichever import. If the ledger would refuse the
// list, it says why and what to do, before anybody has signed. It calls progressed for each page of accounts that it reads.
func (m Mover) Check(ctx context.Context, list MemberList, ref string, progressed func()) (begun bool, err error) {
	books := protocol.BooksOf(list.Members, ref)
	if books == (protocol.Books{}) {
		if protocol.HasMemberNos(list.Members) {
			err = m.refuseUnfinished(ctx)
		}
		return false, err
	}
	if ref != "" && m.isUnderVersion2() {
		return false, protocol.Errorf(protocol.NewerVersion, "further books "+needVersion3)
	}
	var terms [4]protocol.ShortHash
	for i, name := range []protocol.ShortHash{books.EndName(), books.RefName(), books.UndoneName(), books.PartName(0)} {
		if terms[i], err = m.usedFor(ctx, name); err != nil {
			return false, err
		}
	}
	under := ""
	if ref != "" {
		under = fmt.Sprintf(" under the reference %q", ref)
	}
	ended, taken, undone, firstPart, none := terms[0], terms[1], terms[2], terms[3], protocol.ShortHash{}
	switch {
	case (taken == books.ID || firstPart != none) && undone != books.ID: // Under version 2 it took no reference.
		return true, nil
	case ended != none:
		return false, protocol.Errorf(protocol.AlreadyImported, "this very list has brought its balances already")
	case m.isUnderVersion2():
		return false, m.refuseSecondBooks(ctx, progressed)
	}
	switch err := m.refuseUnfinished(ctx); {
	case err != nil || taken == none && ref == "": // These are the ledger's first books.
		return false, err
	case taken == none:
		return false, m.refuseSameBooks(ctx, list, progressed)
	case undone != none:
		return false, protocol.Errorf(protocol.AlreadyImported, "the import of balances%s was undone; unless they have moved in since, begin again with a new reference (--ref NAME)", under)
	case list.HasNumbers(): // If they show that it is the same, a reference would be no help.
		found, err := Inbox{}.Duplicates(ctx, m.Client.Reader(m.Key), list, progressed)
		if err = cmp.Or(err, RefuseCertain(found)); err != nil {
			return false, err
		}
	}
	return false, protocol.Errorf(protocol.AlreadyImported, "another list has brought balances%s, and this one may bring the same again; "+
		"only if it is from other books, none of whose members has moved in, give it a reference of its own (--ref NAME)", under)
}

const needVersion3 = "need version 3 of the rules; once every node is upgraded, the stewards order it with `tallyline rules change --to 3`"

func (m Mover) isUnderVersion2() bool { return m.Client.Roster().Committee().Rules < 3 }

// refuseSecondBooks stands in for the rule that version 2 lacks. Only the cooperative's statement shows that books have come.
func (m Mover) refuseSecondBooks(ctx context.Context, progressed func()) error {
	for _, err := range m.openingLines(ctx, progressed) {
		return cmp.Or(err, protocol.Errorf(protocol.AlreadyImported, "another list has brought balances, and this one may bring the same again; "+
			"if that import is not finished, run it again with the file that it began with; further books, and undoing an import, "+needVersion3))
	}
	return nil
}

// CheckOrders is for a steward who is about to sign. It refuses books that have come since they were drafted, and under version 2 any but the first.
func (m Mover) CheckOrders(ctx context.Context, orders Orders, progressed func()) error {
	if books := orders[0].Action.Books; books.Ref != "" {
		if taken, err := m.IsUsed(ctx, books.RefName()); taken || err != nil { // They have begun, or the ledger will refuse them.
			return err
		} else if err := m.refuseUnfinished(ctx); err != nil { // Only a whole list can be compared.
			return err
		}
		return m.refuseSameBooks(ctx, MemberList{Members: orders.Openings()}, progressed)
	} else if books == (protocol.Books{}) || !m.isUnderVersion2() {
		return nil
	}
	for _, order := range orders {
		if begun, err := m.IsUsed(ctx, order.Action.Books.PartName(order.Action.First)); begun || err != nil || !m.isUnderVersion2() {
			return err
		}
		progressed()
	}
	return m.refuseSecondBooks(ctx, progressed)
}

// openingLines yields the opening balances in the cooperative's statement, and those that went back, oldest first.
func (m Mover) openingLines(ctx context.Context, progressed func()) iter.Seq2[protocol.Line, error] {
	return func(yield func(protocol.Line, error) bool) {
		for q := (protocol.Query{Kind: protocol.QueryStatement, Account: protocol.Reserve, Limit: protocol.MaxPage}); ; progressed() {
			view, err := m.Client.Reader(m.Key).Read(ctx, q)
			if err != nil {
				yield(protocol.Line{}, err)
				return
			}
			for _, line := range view.Statement.Entries {
				if (line.Kind == protocol.MovedByOpening || line.Kind == protocol.MovedByUndoing) && !yield(line, nil) {
					return
				}
			}
			if q.Cursor = view.Statement.Next; len(q.Cursor) == 0 {
				return
			}
		}
	}
}

func (m Mover) refuseUnfinished(ctx context.Context) error {
	awaited, err := m.Settle(ctx)
	if protocol.CodeOf(err) == protocol.NotAllowed { // the clerk hears it from the ledger
		return nil
	} else if awaited > 0 {
		return protocol.Errorf(protocol.AlreadyImported, "an import of balances is not finished; finish it with the file and the reference that it began with, "+
			"or undo it in the console or with `tallyline account undo-import`")
	}
	return err
}

// CheckSettled refuses to write off or reinstate an account whose import may yet be undone. Before version 5 of the rules,
// the undoing would give the same debt back again, and would not void the order that reopens the account.
func CheckSettled(ctx context.Context, reader client.Reader, action protocol.Action) error {
	if action.Kind != protocol.WriteOff && action.Kind != protocol.Reinstate || reader.Rules() >= 5 {
		return nil
	}
	verdict, err := reader.Verdict(ctx, action)
	if errors.Is(err, client.ErrNoVerdicts) {
		return nil
	} else if err == nil && verdict.Unsettled && verdict.Code == protocol.OK && reader.Rules() < 5 {
		err = protocol.Errorf(protocol.NotAllowed, "account %s belongs to an import that is not finished; finish or undo that first", action.Account)
	}
	return err
}

// Undoing returns the actions that undo the unfinished move. If that may have begun under version 2, they list every opening
// debt since the cooperative last held none. It calls progressed for each page that it reads.
func (m Mover) Undoing(ctx context.Context, progressed func()) ([]protocol.Action, error) {
	if totals, err := m.Client.Reader(m.Key).Overview(ctx); err != nil {
		return nil, err
	} else if m.isUnderVersion2() {
		return nil, protocol.Errorf(protocol.NewerVersion, "orders to undo an import "+needVersion3)
	} else if totals.RowsAwaited == 0 || m.Client.Roster().Charter.Rules >= 3 {
		return undoingOf(nil), nil
	}
	var held protocol.Amount
	var debts []protocol.Debt
	for line, err := range m.openingLines(ctx, progressed) {
		if err != nil {
			return nil, err
		} else if line.To == protocol.Reserve {
			held, debts = held+line.Amount, append(debts, protocol.Debt{Account: line.From, Amount: line.Amount})
		} else if held -= line.Amount; held == 0 {
			debts = nil
		}
	}
	return undoingOf(debts), nil
}

// undoingOf ends with an action that is not full, even if that lists nothing.
func undoingOf(debts []protocol.Debt) (actions []protocol.Action) {
	for ; len(debts) >= protocol.MaxDebts; debts = debts[protocol.MaxDebts:] {
		actions = append(actions, protocol.Action{Kind: protocol.UndoMove, Debts: debts[:protocol.MaxDebts]})
	}
	return append(actions, protocol.Action{Kind: protocol.UndoMove, Debts: debts})
}

// HasBrought reports whether the ledger is known to have carried out this very part of some books, with these keys.
func (m Mover) HasBrought(ctx context.Context, part protocol.Action) bool {
	if part.Books == (protocol.Books{}) {
		return false
	}
	name, terms, _ := part.Identity()
	done, err := m.usedFor(ctx, name)
	return err == nil && done == terms
}

// IsUndone reports whether the stewards have undone the move of these very books.
func (m Mover) IsUndone(ctx context.Context, books protocol.Books) (bool, error) {
	if books == (protocol.Books{}) {
		return false, nil
	}
	terms, err := m.usedFor(ctx, books.UndoneName())
	return terms == books.ID, err
}

// Settle returns once the ledger has paid every credit of a move that is all in, or closed every account of one that
// is undone. Of a move that is neither, it returns how many rows are awaited.
func (m Mover) Settle(ctx context.Context) (awaited uint64, _ error) {
	for {
		totals, err := m.Client.Reader(m.Key).Overview(ctx)
		if err != nil {
			return 0, err
		} else if totals.RowsToSettle == 0 {
			return totals.RowsAwaited, nil
		}
		for range (totals.RowsToSettle-1)/protocol.MoveStep + 1 {
			if err := m.causeBlock(ctx); err != nil {
				return 0, err
			}
		}
	}
}

// AwaitCredits returns once the ledger has paid the balances above zero, of books that are all in.
func (m Mover) AwaitCredits(ctx context.Context, books protocol.Books) error {
	for books != (protocol.Books{}) {
		if paid, err := m.IsUsed(ctx, books.EndName()); paid || err != nil {
			return err
		} else if err := m.causeBlock(ctx); err != nil {
			return err
		}
	}
	return nil
}

// AwaitEffect returns once the ledger has done all that follows from an action that it has carried out. A large move takes many blocks.
func (m Mover) AwaitEffect(ctx context.Context, action protocol.Action) (err error) {
	if action.Kind == protocol.UndoMove {
		_, err = m.Settle(ctx)
	} else if action.Books.Rows > protocol.MoveStep {
		err = m.AwaitCredits(ctx, action.Books)
	}
	if err != nil {
		return fmt.Errorf("the order is carried out, but the committee may still be settling its accounts: %w", err)
	}
	return nil
}

// causeBlock sends an order that does nothing. The ledger settles some accounts in each block, and an idle committee makes few.
func (m Mover) causeBlock(ctx context.Context) error {
	_, err := wasDone(ctx, m.Client, m.Key, protocol.Action{Kind: protocol.Withdraw, Key: protocol.PublicKeyOf(m.Key), Orders: []protocol.Hash{{}}})
	return err
}
