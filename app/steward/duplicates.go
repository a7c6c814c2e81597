package steward

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"slices"

	"ferrowmere.coop/tallyline/app/table"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// A Duplicate is a line of an import whose name an account, an earlier line or a waiting proposal has already, or whose old number an account has.
type Duplicate struct {
	Line     int                `json:"line"`
	Name     string             `json:"name"`
	MemberNo string             `json:"member_no,omitzero"`
	Account  protocol.AccountID `json:"account,omitzero"`
	Earlier  int                `json:"earlier,omitzero"`
	Proposal protocol.ShortHash `json:"proposal,omitzero"`
	// Certain says that the account has the line's old number, whatever its name. The clerk is not told which account that is.
	Certain bool `json:"certain,omitzero"`
}

func (d Duplicate) isOpen() bool { return d.Account != protocol.Reserve || d.Certain }

func (d Duplicate) sameAs() string {
	switch {
	case d.Certain && d.Account == protocol.Reserve:
		return "has an account already, with the same old number"
	case d.Certain:
		return fmt.Sprintf("has account %s already, with the same old number", d.Account)
	case d.Earlier > 0:
		return fmt.Sprintf("is on line %d too", d.Earlier)
	case d.Proposal != protocol.ShortHash{}:
		return fmt.Sprintf("waits in proposal %s", d.Proposal)
	}
	return fmt.Sprintf("is the name of account %s", d.Account)
}

func (d Duplicate) String() string { return d.who() + " " + d.sameAs() }

func (d Duplicate) who() string {
	if d.Line == 0 {
		return d.Name
	}
	return fmt.Sprintf("line %d: %s", d.Line, d.Name)
}

// WriteDuplicates lists them for a spreadsheet.
func WriteDuplicates(w io.Writer, found []Duplicate) error {
	rows := table.NewWriter(w, "line", "name", "member_no", "why")
	for _, d := range found {
		rows.Row(d.Line, d.Name, d.MemberNo, d.sameAs())
	}
	return rows.Flush()
}

// RefuseCertain stops an import of members who have moved in before. No steward's word that they are namesakes gets past it,
// since every large list has some namesakes, and a second account would bring the member's balance again.
func RefuseCertain(found []Duplicate) error {
	certain := slices.DeleteFunc(slices.Clone(found), func(d Duplicate) bool { return !d.Certain })
	if len(certain) == 0 {
		return nil
	}
	return protocol.Errorf(protocol.AlreadyImported, "%d of these members have been imported before, so nothing more was sent (%v); remove them from the file", len(certain), certain[0])
}

// Duplicates looks for them in a file of members. It calls progressed for each page of the ledger that it reads.
func (in Inbox) Duplicates(ctx context.Context, reader client.Reader, list MemberList, progressed func()) ([]Duplicate, error) {
	open, err := accountsLike(ctx, reader, list.Members, progressed)
	found, lines, waiting := []Duplicate{}, map[string]int{}, in.waitingNames()
	for i := range list.Members {
		row, key := open.find(&list.Members[i])
		row.Line, row.Earlier, row.Proposal = list.lines[i], lines[key], waiting[key]
		if lines[key] = cmp.Or(row.Earlier, row.Line); row.Earlier > 0 || row.Proposal != (protocol.ShortHash{}) || row.isOpen() {
			found = append(found, row)
		}
	}
	return found, err
}

// waitingNames maps the NameKey of each member whose account is waiting to be opened to its proposal.
func (in Inbox) waitingNames() map[string]protocol.ShortHash {
	names := map[string]protocol.ShortHash{}
	for _, p := range in.Proposals {
		if p.State != Waiting && p.State != Ready {
			continue
		}
		for _, opening := range p.pending.Openings() {
			names[protocol.NameKey(opening.Name)] = p.ID
		}
	}
	return names
}

// Openings lists the accounts that the orders open.
func (orders Orders) Openings() (all []protocol.Opening) {
	for _, order := range orders {
		all = append(all, order.Action.Openings...)
	}
	return all
}

// NamesakesLeft finds the accounts that already have a name which the orders would open one for. They may have been
// opened since the orders were drafted. It passes over each order that has been carried out.
func (orders Orders) NamesakesLeft(ctx context.Context, c *client.Client, key ed25519.PrivateKey, progressed func()) (left []Duplicate, _ error) {
	open, err := accountsLike(ctx, c.Reader(key), orders.Openings(), progressed)
	if err != nil {
		return nil, err
	}
	for _, order := range orders {
		var found []Duplicate
		for i := range order.Action.Openings {
			if row, _ := open.find(&order.Action.Openings[i]); row.isOpen() {
				found = append(found, row)
			}
		}
		done := false
		if len(found) > 0 {
			done, err = wasDone(ctx, c, key, order.Action)
			progressed()
		}
		if err != nil {
			return nil, err
		} else if !done {
			left = append(left, found...)
		}
	}
	return left, nil
}

// wasDone asks the ledger whether an action that has a name has been carried out. It sends an order that has long
// expired, which can do nothing, and is still told if it is a repeat. A part of some books counts as done whatever its keys were.
func wasDone(ctx context.Context, c *client.Client, key ed25519.PrivateKey, action protocol.Action) (bool, error) {
	if action.Books != (protocol.Books{}) {
		return Mover{c, key}.IsUsed(ctx, action.Books.PartName(action.First))
	}
	probe := Draft(action, c.Newest().Time.Std()).After(c)
	probe[0].Expires = 1
	probe.Sign(c.Roster().Ledger, key)
	_, err := c.SubmitOrder(ctx, probe[0])
	if code := protocol.CodeOf(err); code == protocol.OrderExpired || code == protocol.NotAllowed { // One key of several may only repeat.
		return false, nil
	}
	return err == nil, err
}

// A register has the oldest account under each {NameKey, ""} and each {"", MemberNoKey}.
type register map[[2]string]protocol.AccountID

func (r register) add(account protocol.AccountID, name, memberNo string) {
	name = protocol.NameKey(name)
	for _, key := range [][2]string{{name}, {"", oldNumberKeys(memberNo)[0]}} {
		r[key] = cmp.Or(r[key], account)
	}
}

// find also returns the member's NameKey.
func (r register) find(member *protocol.Opening) (row Duplicate, key string) {
	key = protocol.NameKey(member.Name)
	row = Duplicate{Name: member.Name, MemberNo: member.MemberNo, Account: r[[2]string{key}]}
	for _, number := range oldNumberKeys(member.MemberNo) {
		if same, used := r[[2]string{"", number}]; used && member.MemberNo != "" {
			row.Account, row.Certain = same, true
			break
		}
	}
	return row, key
}

// accountsLike returns a register with at least the accounts that have some members' names or old numbers. The nodes
// walk all accounts for each page of names, so for more than a few pages it is quicker to read them all once.
// No report finds many old numbers.
func accountsLike(ctx context.Context, reader client.Reader, members []protocol.Opening, progressed func()) (open register, err error) {
	if open = (register{}); len(members) > 4*protocol.MaxPage || protocol.HasMemberNos(members) {
		err = eachAccount(ctx, reader, progressed, open.add)
	} else {
		err = open.readNamesakes(ctx, reader, members, progressed)
	}
	if protocol.CodeOf(err) == protocol.NotAllowed {
		err = open.readOldNumbers(ctx, reader, members)
	}
	return open, err
}

// readOldNumbers is for the clerk, who may not read accounts, and so is warned only of names that the file repeats.
func (r register) readOldNumbers(ctx context.Context, reader client.Reader, members []protocol.Opening) error {
	var numbers []string
	for _, member := range members {
		if member.MemberNo != "" {
			numbers = append(numbers, member.MemberNo)
		}
	}
	inUse, err := reader.OldNumbersLike(ctx, numbers)
	for _, number := range inUse {
		r[[2]string{"", oldNumberKeys(number)[0]}] = protocol.Reserve
	}
	return err
}

func (r register) readNamesakes(ctx context.Context, reader client.Reader, members []protocol.Opening, progressed func()) error {
	for some := range chunks(members, protocol.MaxPage, func(o *protocol.Opening) int { return len(o.Name) + 2 }) {
		q := protocol.Query{Report: protocol.Namesakes}
		for _, member := range some {
			q.Names = append(q.Names, member.Name)
		}
		found, err := reader.Report(ctx, q, progressed)
		if err != nil {
			return err
		}
		for _, row := range found.Rows {
			r.add(row.Account, row.Name, row.MemberNo)
		}
	}
	return nil
}

// eachAccount reads every account but those of an import that was undone.
func eachAccount(ctx context.Context, reader client.Reader, progressed func(), take func(account protocol.AccountID, name, memberNo string)) error {
	for first := protocol.Reserve + 1; first != 0; progressed() {
		view, err := reader.Read(ctx, protocol.Query{Kind: protocol.QueryBalances, Account: first, Since: protocol.AcrossGaps})
		if err != nil {
			return err
		}
		for account, row := range view.Balances.From(first) {
			if !row.Undone {
				take(account, row.Name, row.MemberNo)
			}
		}
		first = view.Balances.Next
	}
	return nil
}
