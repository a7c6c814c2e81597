package console

import (
	"context"

	"ferrowmere.coop/tallyline/app/steward"
	"ferrowmere.coop/tallyline/client"
	"ferrowmere.coop/tallyline/protocol"
)

const accountsPerPage = 50

func (s Steward) reader() client.Reader { return s.client.Reader(s.key) }

// Overview returns the whole ledger's totals.
func (s Steward) Overview(ctx context.Context, _ None) (*protocol.Overview, error) {
	return s.reader().Overview(ctx)
}

// A Search is for part of a name, or for an account number.
type Search struct {
	Text string             `json:"text"`
	Only protocol.Filter    `json:"only"`
	From protocol.AccountID `json:"from"`
}

// Find returns a page of the accounts that match.
func (s Steward) Find(ctx context.Context, search Search) (protocol.AccountsPage, error) {
	page := protocol.AccountsPage{Accounts: []protocol.AccountView{}}
	query := protocol.Query{Account: max(search.From, protocol.Reserve+1), Search: search.Text, Only: search.Only, Limit: accountsPerPage + 1}
	for account, err := range steward.Find(ctx, s.reader(), query) {
		if err != nil {
			return page, err
		}
		if len(page.Accounts) == accountsPerPage {
			page.Next = account.Account
			break
		}
		page.Accounts = append(page.Accounts, account)
	}
	return page, nil
}

// A Target names an account, and perhaps one of its devices.
type Target struct {
	Account protocol.AccountID `json:"account"`
	Device  protocol.DeviceID  `json:"device"`
}

// A Member is an account with the newest of its history.
type Member struct {
	*protocol.AccountView
	History History `json:"history"`
}

// Member reads one account.
func (s Steward) Member(ctx context.Context, target Target) (member Member, err error) {
	if member.AccountView, err = s.reader().Account(ctx, target.Account); err == nil {
		member.History, err = s.History(ctx, Place{Account: target.Account})
	}
	return member, err
}

// Names says whose some accounts are.
func (s Steward) Names(ctx context.Context, of struct{ Accounts []protocol.AccountID }) (steward.Names, error) {
	return steward.LookUp(ctx, s.reader(), of.Accounts, func() {})
}

// Evidence is a proof of cheating, whose signatures have been checked here.
type Evidence struct {
	*protocol.Proof
	Name     string             `json:"name"`
	Exhibits []protocol.Exhibit `json:"exhibits"`
}

// Evidence returns why a device was barred.
func (s Steward) Evidence(ctx context.Context, target Target) (Evidence, error) {
	proof, err := s.reader().Proof(ctx, target.Device)
	if err != nil {
		return Evidence{}, err
	}
	account, err := s.reader().Account(ctx, proof.Account)
	if err != nil {
		return Evidence{}, err
	}
	exhibits, err := proof.Exhibits(s.ledger(), account)
	return Evidence{proof, account.Name, exhibits}, err
}
