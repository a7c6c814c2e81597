package steward

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"ferrowmere.coop/tallyline/app/table"
	"ferrowmere.coop/tallyline/protocol"
)

// The columns of a file of members, and of a file of limits.
var (
	nameColumn    = table.Column{Name: "name", Also: []string{"member name", "full name", "account name", "nombre"}, Needed: true}
	limitColumn   = table.Column{Name: "limit", Also: []string{"credit limit", "limite", "limite de credito"}, Needed: true, Amount: true}
	balanceColumn = table.Column{Name: "balance", Also: []string{"opening balance", "closing balance", "current balance", "account balance", "bal", "saldo", "solde"}, Amount: true, Signed: true}
	numberColumn  = table.Column{Name: "member no", Also: []string{"memberno", "member number", "member id", "membership no", "membership number", "old number", "numero de socio"}}
	accountColumn = table.Column{Name: "account", Also: []string{"account number", "account no", "cuenta"}, Needed: true, Account: true}
)

// A MemberList is what a file of members says.
type MemberList struct {
	// An opening's Recovery is zero where the member has brought no key.
	Members []protocol.Opening
	Unused  []string // the headings of the columns that an import leaves out
	lines   []int    // of each member
	numbers string   // the heading of the old numbers, if there is one
}

// Figures are what a file's author knows without it, as they were typed. Any may be empty.
type Figures struct {
	Members string `json:"members"` // how many there are
	Total   string `json:"total"`   // of the limits
	Credit  string `json:"credit"`  // the sum of the balances above zero
}

// These are the refusals of a list that comes without a figure which it needs.
const (
	MembersNeeded protocol.Code = "members_needed"
	CreditNeeded  protocol.Code = "credit_needed"
)

// ParseMembers reads a table of members, if it agrees with the figures. Nothing in a file tells a subtotal from a member.
func ParseMembers(file []byte, stated Figures) (list MemberList, err error) {
	rows, err := table.Open(file, nameColumn, limitColumn, balanceColumn, numberColumn, table.Column{Name: "recovery", Keys: true}, table.Column{Name: "devices", Keys: true})
	if err != nil {
		return list, err
	}
	var given []table.Row
	numbered := map[string]int{}
	err = rows.Each(stated.Total, func(row table.Row) error {
		given = append(given, row)
		member, err := parseMember(row.Cell)
		keys := oldNumberKeys(member.MemberNo)
		if i := slices.IndexFunc(keys, func(key string) bool { return numbered[key] > 0 }); i >= 0 {
			return fmt.Errorf("the member number %q is on line %d too", member.MemberNo, numbered[keys[i]])
		} else if keys[0] != "" {
			numbered[keys[0]] = row.Line
		}
		list.Members, list.lines = append(list.Members, member), append(list.lines, row.Line)
		return err
	})
	hasBalances := slices.ContainsFunc(given, func(row table.Row) bool { return row.Cell(balanceColumn.Name) != "" })
	if err == nil && (!hasBalances || table.HasWord(rows.Heading(balanceColumn.Name), "opening")) {
		err = refuseLeftOutBalances(rows, given)
	}
	if err == nil {
		list.Unused, list.numbers, err = rows.Unused(), rows.Heading(numberColumn.Name), cmp.Or(stated.checkMembers(len(given)), stated.checkCredit(list, rows.OtherDoubt()), list.checkBalances())
	}
	return list, err
}

func (f Figures) checkMembers(rows int) error {
	switch members, err := strconv.Atoi(strings.TrimSpace(f.Members)); {
	case strings.TrimSpace(f.Members) == "":
		return protocol.Errorf(MembersNeeded, "a list is read only with the number of its members, so that no subtotal can become one")
	case err != nil:
		return protocol.Errorf(table.BadCSV, "%.40q is not a number of members; write it in digits alone, like 1200", f.Members)
	case rows > members:
		return protocol.Errorf(table.BadCSV, "the number of its rows is %d, and you stated %d members; remove any subtotal, or call its row just \"Subtotal\"", rows, members)
	case rows < members:
		return protocol.Errorf(table.BadCSV, "the number of its rows is %d, and you stated %d members; give each a row of its own below the headings, with no ditto marks, and call none just \"Total\"", rows, members)
	}
	return nil
}

// checkCredit settles a doubt about the balances, which can add up to zero however they are cut. With a doubt, no refusal gives the sum away.
func (f Figures) checkCredit(list MemberList, doubt error) error {
	_, credit := protocol.SumBalances(list.Members)
	stated, err := protocol.ParseAmount(f.Credit)
	switch given := strings.TrimSpace(f.Credit) != ""; {
	case !given && doubt != nil:
		return protocol.Errorf(CreditNeeded, "%v, so the file is read only with the total of its balances above zero", doubt)
	case given && err != nil:
		return protocol.Errorf(table.BadCSV, "the total of the balances above zero %v", err)
	case given && stated != credit && doubt != nil:
		return protocol.Errorf(table.BadCSV, "%v, and the balances above zero do not add up to the %s that you stated; write each like 12.50", doubt, stated)
	case given && stated != credit:
		return protocol.Errorf(table.BadCSV, "its balances above zero add up to %s, and not to the %s that you stated", credit, stated)
	}
	return nil
}

// Under returns the list as a ledger with a version of the rules can take it, or says which line it cannot.
func (list MemberList) Under(rules int) (MemberList, error) {
	for i, member := range list.Members {
		if err := protocol.CheckName(member.Name, rules); err != nil {
			return list, table.Refuse(list.lines[i], "%v", err)
		} else if member.Balance != 0 && rules < 2 {
			return list, table.Refuse(list.lines[i], "a balance needs version 2 of the ledger's rules; have the stewards run `tallyline rules change --to 2`")
		}
	}
	if rules < 2 {
		return list.WithoutNumbers(), nil
	}
	return list, nil
}

// HasNumbers reports whether the list brings the members' old numbers.
func (list MemberList) HasNumbers() bool { return list.numbers != "" }

// WithoutNumbers leaves out the column of old numbers.
func (list MemberList) WithoutNumbers() MemberList {
	if list.HasNumbers() {
		list.Members, list.Unused, list.numbers = slices.Clone(list.Members), append([]string{list.numbers}, list.Unused...), ""
		for i := range list.Members {
			list.Members[i].MemberNo = ""
		}
	}
	return list
}

func parseMember(cell func(column string) string) (member protocol.Opening, err error) {
	if member.Name = cell("name"); member.Name == "" {
		return member, errors.New("the name is empty")
	}
	if strings.ContainsRune(member.Name, unicode.ReplacementChar) {
		return member, errors.New("a letter of the name cannot be read; save the file as CSV in UTF-8")
	}
	if err := protocol.CheckName(member.Name, protocol.NewestRules); err != nil {
		return member, err
	}
	if member.Limit, err = protocol.ParseAmount(cell("limit")); err != nil {
		return member, fmt.Errorf("the limit %w", err)
	}
	if member.Balance, err = protocol.ParseSignedAmount(cmp.Or(cell(balanceColumn.Name), "0")); err != nil {
		return member, fmt.Errorf("the balance %w", err)
	}
	member.MemberNo = cell(numberColumn.Name)
	if err := checkOldNumber(member.MemberNo); err != nil {
		return member, err
	}
	if key := cell("recovery"); key != "" {
		if err := member.Recovery.UnmarshalText([]byte(key)); err != nil {
			return member, fmt.Errorf("the recovery key's public key: %w", err)
		}
	}
	for key := range strings.FieldsSeq(cell("devices")) {
		var device protocol.Enrolment
		if err := device.Key.UnmarshalText([]byte(key)); err != nil {
			return member, fmt.Errorf("a device's public key: %w", err)
		}
		if slices.Contains(member.Devices, device) || len(member.Devices) == protocol.MaxDevices {
			return member, fmt.Errorf("an account has up to %d devices, each with a key of its own", protocol.MaxDevices)
		}
		member.Devices = append(member.Devices, device)
	}
	// Whatever else a node would refuse is found now, while the line is known.
	alone := protocol.Order{Action: protocol.Action{Kind: protocol.OpenAccounts, Openings: []protocol.Opening{member}}}
	return member, alone.Check(protocol.Hash{})
}
