package steward

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// A new reference is only a steward's word that a list is from other books, and old numbers can be taken out or changed.
// So further books are also compared, as a whole, with each list that has brought balances. No single row decides, since
// two cooperatives may well have namesakes with equal balances.

// A holding is an opening balance that is not zero, with its member's NameKey.
type holding struct {
	name    string
	balance protocol.Amount
}

// refuseSameBooks refuses members who are an edited copy of an earlier list. It calls progressed for each page that it reads.
func (m Mover) refuseSameBooks(ctx context.Context, list MemberList, progressed func()) error {
	earlier, err := m.earlierBooks(ctx, progressed)
	if protocol.CodeOf(err) == protocol.NotAllowed { // the clerk can only send what stewards have checked and signed
		return nil
	} else if err != nil {
		return err
	}
	var rows []int
	var held []holding
	for i, member := range list.Members {
		if member.Balance != 0 {
			rows, held = append(rows, i), append(held, holding{protocol.NameKey(member.Name), member.Balance})
		}
	}
	for _, books := range earlier {
		if same, what := sameMembers(held, books); len(same) > 0 {
			first := slices.Min(slices.Collect(maps.Keys(same)))
			example := Duplicate{Name: list.Members[rows[first]].Name}
			if list.lines != nil {
				example.Line = list.lines[rows[first]]
			}
			return protocol.Errorf(protocol.AlreadyImported, "these books have moved in before, so nothing was sent: %d of their members have the %s of an earlier import (%s, like account %s); "+
				"import only the members who have no account yet", len(same), what, example.who(), same[first])
		}
	}
	return nil
}

// earlierBooks returns what each move has brought, less what was undone. A move ends where the cooperative holds none of its debts.
func (m Mover) earlierBooks(ctx context.Context, progressed func()) (all []map[protocol.AccountID]holding, _ error) {
	var held protocol.Amount
	for line, err := range m.openingLines(ctx, progressed) {
		if err != nil {
			return nil, err
		} else if held == 0 {
			all = append(all, map[protocol.AccountID]holding{})
		}
		account, balance := line.To, line.Amount
		if account == protocol.Reserve {
			account, balance = line.From, -balance
		}
		if held -= balance; line.Kind == protocol.MovedByUndoing {
			delete(all[len(all)-1], account)
		} else {
			all[len(all)-1][account] = holding{balance: balance}
		}
	}
	if len(all) == 0 {
		return nil, nil
	}
	return all, eachAccount(ctx, m.Client.Reader(m.Key), progressed, func(account protocol.AccountID, name, _ string) {
		for _, books := range all {
			if h, found := books[account]; found {
				books[account] = holding{protocol.NameKey(name), h.balance}
			}
		}
	})
}

// sameMembers maps places in a list to accounts of some books, if more are alike than chance explains. It also says what they share.
func sameMembers(list []holding, books map[protocol.AccountID]holding) (same map[int]protocol.AccountID, what string) {
	if same, _ = pairUp(list, books, false, func(h holding) holding { return h }); len(same) >= 2 && 2*len(same) >= min(len(list), len(books)) {
		return same, "names and balances"
	}
	// Any two long lists share their common names and their round balances, but few of those that each has only once.
	if same, of := pairUp(list, books, true, func(h holding) string { return h.name }); len(same) >= 2 && 4*len(same) >= 3*of {
		return same, "names"
	}
	if same, of := pairUp(list, books, true, func(h holding) protocol.Amount { return h.balance }); len(same) >= 5 && 4*len(same) >= 3*of {
		return same, "balances"
	}
	if same, of := pairUpBeforeFee(list, books); len(same) >= 5 && 4*len(same) >= 3*of {
		return same, "balances, but for one amount,"
	}
	return nil, ""
}

// pairUpBeforeFee pairs rare balances that all differ by one amount, as a flat fee leaves them, if their names share a word.
func pairUpBeforeFee(list []holding, books map[protocol.AccountID]holding) (pairs map[int]protocol.AccountID, of int) {
	byBalance := func(a, b holding) int { return cmp.Compare(a.balance, b.balance) }
	now, then := slices.SortedFunc(slices.Values(list), byBalance), slices.SortedFunc(maps.Values(books), byBalance)
	var fee protocol.Amount
	votes := map[protocol.Amount]int{}
	for i := range min(len(now), len(then)) { // from both ends, since a row that only one list has shifts the ranks beyond it
		for _, gap := range []protocol.Amount{then[i].balance - now[i].balance, then[len(then)-1-i].balance - now[len(now)-1-i].balance} {
			if votes[gap]++; votes[gap] > votes[fee] {
				fee = gap
			}
		}
	}
	before := slices.Clone(list)
	for i := range before {
		before[i].balance += fee
	}
	pairs, of = pairUp(before, books, true, func(h holding) protocol.Amount { return h.balance })
	maps.DeleteFunc(pairs, func(i int, account protocol.AccountID) bool {
		words := strings.Fields(books[account].name)
		return !slices.ContainsFunc(strings.Fields(list[i].name), func(word string) bool { return slices.Contains(words, word) })
	})
	return pairs, of
}

// pairUp gives each holding of a list an account of its own with the same key, if one is left. With onlyRare, it passes
// over any key that its side has twice. It also returns how many keys the side with more of them has.
func pairUp[K comparable](list []holding, books map[protocol.AccountID]holding, onlyRare bool, key func(holding) K) (pairs map[int]protocol.AccountID, of int) {
	places, accounts := map[K][]int{}, map[K][]protocol.AccountID{}
	for i, h := range list {
		places[key(h)] = append(places[key(h)], i)
	}
	for _, account := range slices.Sorted(maps.Keys(books)) {
		k := key(books[account])
		accounts[k] = append(accounts[k], account)
	}
	if onlyRare {
		maps.DeleteFunc(places, func(_ K, all []int) bool { return len(all) > 1 })
		maps.DeleteFunc(accounts, func(_ K, all []protocol.AccountID) bool { return len(all) > 1 })
	}
	pairs = map[int]protocol.AccountID{}
	for k, own := range places {
		for i := range min(len(own), len(accounts[k])) {
			pairs[own[i]] = accounts[k][i]
		}
	}
	return pairs, max(len(places), len(accounts))
}
