package ledger

import (
	"slices"
	"strings"

	"ferrowmere.coop/tallyline/protocol"
)

// labelOf joins an account's name and its old number, so that one which has none takes no memory for it. No text has a zero byte.
func labelOf(name, memberNo string) string {
	if memberNo == "" {
		return name
	}
	return name + "\x00" + memberNo
}

func splitLabel(label string) (name, memberNo string) {
	name, memberNo, _ = strings.Cut(label, "\x00")
	return name, memberNo
}

func (l *Ledger) nameOf(id protocol.AccountID) string {
	name, _ := splitLabel(*l.accountNames.at(id))
	return name
}

// label is the account's name and old number, which are empty if its number was then vacant.
func (b *lookBack) label(id protocol.AccountID) (name, memberNo string) {
	if b.vacantAccounts > 0 && b.account(id).isVacant() {
		return "", ""
	}
	label, renamed := *b.accountNames.at(id), &b.ledger.past.renamed
	for n := b.then.renamed + 1; n <= renamed.count; n++ { // Each took an order of the stewards, so they are few.
		if former := renamed.item(n); former.account == id {
			label = former.label
			break
		}
	}
	if name, memberNo = splitLabel(label); memberNo != "" && b.account(id).undone {
		return name, ""
	}
	return name, memberNo
}

func (b *lookBack) name(id protocol.AccountID) string {
	name, _ := b.label(id)
	return name
}

// isFound reports whether an account has the words of a search in its name, or all of it as its old number.
// From version 3, zeros in front of that do not count, nor do a spreadsheet's signs around it.
func (b *lookBack) isFound(id protocol.AccountID, search string, words []string) bool {
	name, memberNo := b.label(id)
	if b.Rules() >= 3 {
		memberNo, search = protocol.MemberNoKey(protocol.BareMemberNo(memberNo)), protocol.MemberNoKey(protocol.BareMemberNo(search))
	}
	return strings.EqualFold(memberNo, search) || protocol.HasWords(name, words)
}

// A formerLabel is what an account was called before it was renamed.
type formerLabel struct {
	account protocol.AccountID
	label   string
}

// rename leaves the account's origin as it is, so its devices still know it for theirs.
func (l *Ledger) rename(a allowedAction) {
	former := *l.accountNames.at(a.Account)
	l.past.renamed.add(formerLabel{a.Account, former})
	if l.Rules() >= 4 {
		l.corrections.add(correction{a.Account, l.height})
	}
	_, memberNo := splitLabel(former)
	*l.accountNames.edit(a.Account) = labelOf(a.Name, memberNo)
}

// OwnName answers a QueryName.
func (l *Ledger) OwnName(q *protocol.Query) (protocol.Names, error) {
	if !l.hasAccount(q.Account) {
		return nil, protocol.UnknownAccount.Err()
	}
	return protocol.Names{q.Account: q.Readable(l.nameOf(q.Account))}, nil
}

// Match answers a QueryMatch. A number that is nobody's matches no name.
func (l *Ledger) Match(q *protocol.Query) (*bool, error) {
	if l.Rules() < 2 {
		return nil, protocol.ErrNewer
	}
	b, err := l.lookBack(q.Height)
	if err != nil {
		return nil, err
	}
	return new(q.Payee < b.accounts.len && protocol.NameMatches(b.name(q.Payee), q.Search)), nil
}

// NameParties adds the name of the other account in each line of a view's statement. There is no directory: a
// member learns names only in this way, and from requests and receipts. During a rush it adds none, to save bytes.
func (l *Ledger) NameParties(q *protocol.Query, view *protocol.View) error {
	if view.Statement == nil || view.Rush {
		return nil
	}
	b, err := l.lookBack(q.Height)
	if err != nil {
		return err
	}
	if clear(view.Names); view.Names == nil {
		view.Names = make(protocol.Names, len(view.Statement.Entries))
	}
	var small smallPayments
	if q.Account < b.accounts.len && b.account(q.Account).small.tooMany[0].last > 0 && !b.present().IsSteward(q.Key) {
		small = b.account(q.Account).small
	}
	otherIn := func(line *protocol.Line) protocol.AccountID {
		if line.From == q.Account {
			return line.To
		}
		return line.From
	}
	// A payer's account was open, so its row need not be read. Earlier versions withhold its name for the block that opened it.
	isPayer := func(line *protocol.Line) bool {
		return line.From != q.Account && line.Kind == protocol.MovedBySpend && b.Rules() >= 3
	}
	for lines := range slices.Chunk(view.Statement.Entries, warmBatch) {
		warm(&b.accountNames, nil, lines, otherIn, firstByte)
		warm(&b.accounts, &l.past.accounts, lines, func(line *protocol.Line) protocol.AccountID { return line.To }, func(a *account) uint64 { return a.opened })
		for i := range lines {
			line, other := &lines[i], otherIn(&lines[i])
			if line.From == q.Account && small.hidesPayee(line) {
				continue
			} else if other < b.accounts.len && (isPayer(line) || !b.account(other).isVacant() && line.Height > b.account(other).opened) { // a payment from before then bounced, and tells no name
				view.Names[other] = q.Readable(b.name(other))
			}
		}
	}
	return nil
}

// rowsOf is what an account counts for against maxPageRows. A long name counts as several rows.
func rowsOf(v *protocol.AccountView) int {
	rows := 1 + (len(v.Name)+len(v.MemberNo)-1)/protocol.MaxNameBytes
	for i := range v.Devices {
		rows += 1 + (len(v.Devices[i].Name)-1)/protocol.MaxNameBytes
	}
	return rows
}

// namesTogether is how many devices' names share one string, with a zero byte between them.
// A string for each was most of what the garbage collector had to follow.
const namesTogether = 16

func nameRowsFor(devices protocol.DeviceID) protocol.DeviceID {
	return (devices + namesTogether - 1) / namesTogether
}

func (s *state) deviceName(id protocol.DeviceID) (name string) {
	rest := *s.deviceNames.at(id / namesTogether)
	for range id%namesTogether + 1 {
		name, rest, _ = strings.Cut(rest, "\x00")
	}
	return name
}

func (s *state) nameDevice(id protocol.DeviceID, name string) {
	s.deviceNames.skipTo(nameRowsFor(id + 1))
	row, names := s.deviceNames.edit(id/namesTogether), [namesTogether]string{}
	copy(names[:], strings.Split(*row, "\x00"))
	names[id%namesTogether] = name
	*row = strings.Join(names[:], "\x00")
}
