package steward

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"ferrowmere.coop/tallyline/app/table"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

// ImportLife is how long an import's orders last. After that it must be drafted and signed again.
const ImportLife = 28 * 24 * time.Hour

// A Secret is what the nonces and recovery keys of some orders derive from.
type Secret protocol.Hash

func (s Secret) derive(purpose string, row int) protocol.Hash {
	return protocol.HashOf(fmt.Appendf(nil, "tallyline/1/import/%x/%s/%d", s[:], purpose, row))
}

// RecoveryKey returns the key for the member in a row, whose account may not be open yet.
func (s Secret) RecoveryKey(row int, account protocol.AccountID) protocol.RecoveryKey {
	return protocol.RecoveryKey{Account: account, Seed: s.derive("recovery", row).ShortHash()}
}

// Made reports whether orders are those of an import with this secret.
func (s Secret) Made(orders Orders) bool { return orders[0].Nonce == s.derive("nonce", 0).ShortHash() }

// An Import opens many accounts, and can be cut off anywhere.
//
// It keeps no record of its progress, which a crash could leave behind the
// ledger's. The same recovery keys follow from it every time, and the ledger
// opens them once and repeats its answer afterwards. So a second try submits
// them all again, and opens only what is missing.
type Import struct {
	// Members whose Recovery is zero get a key from Secret.
	Members []protocol.Opening
	Secret  Secret
	Earlier []OpenedPart // in order; see Renewed
	Seen    protocol.Point
	Expires protocol.Time
	// Invite makes those keys invitations.
	Invite bool
	Ref    string // as in protocol.Books
}

func (m Import) movesIn() bool {
	return slices.ContainsFunc(m.Members, func(o protocol.Opening) bool { return o.MemberNo != "" || o.Balance != 0 })
}

// parts yields the members of each order.
func (m Import) parts() iter.Seq[[]protocol.Opening] {
	const rest = 256 // of an opening with all its devices
	return chunks(m.Members, protocol.MaxOpenings, func(o *protocol.Opening) int { return len(o.Name) + rest })
}

// Orders returns the import's orders, unsigned.
func (m Import) Orders() (orders Orders) {
	first, part := 0, protocol.Action{Kind: protocol.OpenAccounts, Books: protocol.BooksOf(m.Members, m.Ref)}
	if m.movesIn() {
		part.Kind = part.Books.Kind()
	}
	for openings := range m.parts() {
		openings = slices.Clone(openings)
		for i := range openings {
			if openings[i].Recovery == (protocol.PublicKey{}) {
				openings[i].Recovery = m.keyOf(first+i, protocol.Reserve).Public()
				openings[i].Invited = m.Invite
			}
		}
		if part.Openings = openings; part.Books != (protocol.Books{}) {
			part.First = uint64(first)
		}
		orders = append(orders, &protocol.Order{
			Nonce:   m.Secret.derive("nonce", first).ShortHash(),
			Seen:    m.Seen,
			Expires: m.Expires,
			Action:  part,
		})
		first += len(openings)
	}
	return orders
}

// chunks cuts a list into parts of at most some number of items, each of which fits a query or a proposal.
func chunks[T any](items []T, most int, size func(*T) int) iter.Seq[[]T] {
	const room = protocol.MaxCommandBytes * 7 / 8
	return func(yield func([]T) bool) {
		for rest := items; len(rest) > 0; {
			n := 0
			for used := 0; n < min(most, len(rest)) && used < room; n++ {
				used += size(&rest[n])
			}
			if !yield(rest[:n:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// Submit has the orders carried out, and returns the accounts that they opened.
// It goes one at a time, so that accounts are numbered as they were listed, and
// after each tells progress its place.
//
// It passes over the parts of some books that another import has brought, and gives Reserve for their accounts.
// Otherwise the loss of an import's folder would leave its debts in, and its credits unpaid, for ever.
func (orders Orders) Submit(ctx context.Context, c *client.Client, progress func(place int, last protocol.Result), steward ...ed25519.PrivateKey) (opened []protocol.AccountID, err error) {
	passed := 0
	for place, order := range orders {
		confirmation, err := c.SubmitOrder(ctx, order, steward...)
		if cameOtherwise(order, protocol.CodeOf(err)) {
			opened, passed = append(opened, make([]protocol.AccountID, len(order.Action.Openings))...), passed+1
			continue
		} else if protocol.CodeOf(err) == protocol.AlreadyImported {
			return opened, fmt.Errorf("stopped after %d accounts: %w; once that is put right, draft the import afresh", len(opened), err)
		} else if err != nil {
			return opened, err
		}
		for i := range order.Action.Openings {
			opened = append(opened, confirmation.Result.Account+protocol.AccountID(i))
		}
		progress(place, confirmation.Result)
	}
	if passed > 0 && passed == len(orders) {
		return nil, protocol.Errorf(protocol.AlreadyImported, "another import has brought all these members and their balances, so nothing was opened")
	}
	return opened, nil
}

// cameOtherwise reports whether an order's answer says that another import has brought that part of the books.
func cameOtherwise(order *protocol.Order, answer protocol.Code) bool {
	return answer == protocol.NameUsed && order.Action.Books != protocol.Books{}
}

// WriteCSV lists the accounts that were opened. A recovery key that the import
// made is written after prefix, which can turn it into a link. The rows in void get a note in its place.
func (m Import) WriteCSV(w io.Writer, opened []protocol.AccountID, void map[int]bool, column, prefix string) error {
	headings := []string{"name", "account", "limit", column}
	if m.movesIn() {
		headings = append(headings, "member_no", "balance")
	}
	width := len(headings)
	if len(void) > 0 {
		headings = append(headings, "note")
	}
	rows := table.NewWriter(w, headings...)
	for row, account := range opened {
		if account == protocol.Reserve {
			continue
		}
		member, key, note := m.Members[row], "", ""
		if void[row] {
			note = "The invitation has ended. Unless the member has joined, invite the member again."
		} else if member.Recovery == (protocol.PublicKey{}) {
			key = prefix + m.keyOf(row, account).Text()
		}
		cells := []any{member.Name, account, member.Limit, key, member.MemberNo, member.Balance}[:width]
		rows.Row(append(cells, note)[:len(headings)]...)
	}
	return rows.Flush()
}
